package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.QueryDescriber;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.drift.Carry;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.mirror.Lags;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Alteration.AddedColumn;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.KeptAmendment;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.PlanCheck;
import dev.switchback.stores.postgres.shard.Regeneration;
import dev.switchback.stores.postgres.shard.StaleReads;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out an amendment, and tries it on the first shard of each store in a transaction that is rolled back. */
public record Amender(Inspector inspector, Inspection.OfAmendment request) {
    private static final String TAKEN_BACK = "the stores had an amendment that the controllers' backup lacked";

    /** What one shard of a migration within its store calls for, as if there were no other. */
    public static Inspection.Amended ofOneShard(DatasetShard shard, DatasetOrders orders) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        StoreSpec alone = new StoreSpec(
                orders.store().name(), List.of(orders.store().shards().get(shard.index())));
        return new Amender(
                        new Inspector((_, _) -> shard.server()),
                        new Inspection.OfAmendment(
                                alone,
                                orders.slicing(),
                                orders.layout(),
                                migration.layout(),
                                migration.plan(),
                                false,
                                null,
                                migration.amendment(),
                                null))
                .inspect();
    }

    public Inspection.Amended inspect() {
        return lostAmendment()
                .map(lost -> new Amender(inspector, request.after(lost)).workOut(List.of(TAKEN_BACK)))
                .orElseGet(() -> workOut(List.of()));
    }

    /** The latest that a move's stores have and the controllers lack. */
    private Optional<Amendment> lostAmendment() {
        MoveOrders move = request.move();
        if (move == null) {
            return Optional.empty();
        }
        return Stream.of(request.store(), move.store())
                .flatMap(
                        store -> inspector.onEveryShard(store, (session, _) -> lostAmendmentIn(session, move)).stream())
                .flatMap(Optional::stream)
                .max(Comparator.comparingInt(Amendment::number));
    }

    private Optional<Amendment> lostAmendmentIn(Session session, MoveOrders move) {
        return CodeVersion.readIn(move.design(), session, names())
                .aheadOf(request.earlier())
                .map(ahead -> KeptAmendment.toTakeBack(session, names(), request.next(), request.earlier())
                        .orElseThrow(() -> new ProblemException(Problem.refused(List.of(ahead)))));
    }

    private Inspection.Amended workOut(List<String> alreadyFound) {
        AlterationSurvey survey = AlterationSurvey.of(inspector, request);
        Alteration alteration = survey.alteration();
        MoveOrders move = request.move();
        // A group maps nothing, so there is nothing more to try.
        boolean maps = !request.old().holdsAGroup();
        if (move != null && !maps) {
            MoveSchema design = MoveSchema.of(move.design().structures());
            alteration = alteration.withRecord(design.record(), design.fields());
        } else if (move != null) {
            Blueprint rehearsed = rehearse(true, request.next(), alteration, this::checkOldStore);
            alteration = alteration.withRecord(rehearsed.old().fields(), rehearsed.fields());
        }
        Layout next = withAddedColumns(alteration);
        Blocker noCanary = move == null ? null : checkBehaviour(move, next, alteration);
        if (maps) {
            rehearse(
                    move == null,
                    next,
                    alteration,
                    move == null
                            ? this::checkInOneDatabase
                            : (session, blueprint) -> checkNewStore(session, blueprint, survey));
        }
        return new Inspection.Amended(
                next,
                Json.text(alteration),
                Stream.concat(alreadyFound.stream(), survey.changes().stream()).toList(),
                CodeVersion.numberOf(request.earlier()),
                noCanary);
    }

    private @Nullable Blocker checkBehaviour(MoveOrders move, Layout next, Alteration alteration) {
        AmendedBehaviour behaviour = new AmendedBehaviour(
                request.slicing(),
                move.design(),
                alteration.redefinitions().stream()
                        .filter(each -> each.amendment() > CodeVersion.numberOf(request.earlier()))
                        .toList());
        return !behaviour.bringsCode()
                ? null
                : Stream.of(
                                inspector.onEveryShard(
                                        request.store(), (session, _) -> behaviour.check(session, request.old())),
                                inspector.onEveryShard(move.store(), (session, _) -> behaviour.check(session, next)))
                        .flatMap(List::stream)
                        .flatMap(List::stream)
                        .findFirst()
                        .orElse(null);
    }

    /** Runs the check on the amended tables. */
    private <T> T rehearse(boolean isOld, Layout next, Alteration alteration, BiFunction<Session, Blueprint, T> check) {
        Amendment amendment = new Amendment(CodeVersion.numberOf(request.earlier()) + 1, Json.text(alteration));
        MoveOrders orders = request.move();
        Move move = orders == null ? null : new Move(request.slicing(), isOld, 0, next, orders.design(), amendment);
        Slicing own = orders == null || isOld
                ? request.slicing().towards(null)
                : orders.design().slicing();
        StoreSpec store = orders == null || isOld ? request.store() : orders.store();
        DatasetShard datasetShard = new DatasetShard(inspector.servers().apply(store, 0), names(), own, 0);
        Regeneration refit = new Regeneration(datasetShard, request.old(), next, move, amendment);
        return inspector.onShard(store, 0, (session, _) -> {
            // One snapshot keeps writers' changes out of the comparisons.
            session.beginSnapshot("", Installed.require(session, names()).tables())
                    .execute("SET LOCAL lock_timeout = '500ms'");
            try {
                session.execute(
                        alteration.typesIn(isOld) + Sql.lines(refit.missingColumns(session), AddedColumn::statement));
                Blueprint blueprint = refit.blueprint(session, Installed.require(session, names()));
                return check.apply(session, blueprint);
            } catch (StoreException e) {
                throw Refusals.ofSql("the amended layout", e);
            }
        });
    }

    private Blueprint checkInOneDatabase(Session session, Blueprint blueprint) {
        try {
            PlanCheck.require(session, blueprint);
        } catch (ProblemException e) {
            throw new ProblemException(Problem.refused(e.problem().blockers().stream()
                    .map(each -> Blocker.of(each.code(), each.message(), AlterationSurvey.MAP_IT))
                    .toList()));
        }
        new StaleReads(session, new Lags(session, blueprint.old(), blueprint).all()).requireNone();
        Carry carry = new Carry(blueprint, new Changes(session, names()).found());
        requireSameRecords(
                session,
                blueprint,
                Objects.requireNonNull(blueprint.migration()).next(),
                "new");
        requireNone(
                session,
                carry.withSampledKeys(Rehearsal.SAMPLE)
                        .with("sample", Rehearsal.SAMPLE)
                        .render("codegen/drift/amend#unequal_records"),
                "would differ between the layouts");
        return blueprint;
    }

    private Blueprint checkOldStore(Session session, Blueprint blueprint) {
        Refusals refusals = new Refusals();
        PlanCheck.oldColumnsAreInTheRecord(blueprint.old(), (_, _) -> true, refusals);
        refusals.throwIfAny();
        return blueprint;
    }

    private Blueprint checkNewStore(Session session, Blueprint blueprint, AlterationSurvey survey) {
        Refusals refusals = new Refusals();
        List<String> given = fieldsOfNew(session, blueprint);
        Table.names(blueprint.old().fields()).stream()
                .filter(field -> !given.contains(field))
                .forEach(field -> refusals.add(
                        "no_round_trip",
                        "record does not give " + field + ", so the new layout would drop it",
                        AlterationSurvey.MAP_IT));
        survey.alteration()
                .columnsIn(false)
                .filter(added -> blueprint.tables().stream()
                        .noneMatch(table -> table.name().equals(added.table())
                                && table.storedNames().contains(added.column().name())))
                .forEach(added -> refusals.add(
                        "no_round_trip",
                        "only the new layout would keep " + added.table() + "."
                                + added.column().name() + ", so a rollback would lose it",
                        AlterationSurvey.MAP_IT));
        refusals.throwIfAny();
        requireSameRecords(session, blueprint, blueprint.old(), "old");
        return blueprint;
    }

    /** The new layout may be serving reads, so an amendment may only add to what it says. */
    private void requireSameRecords(Session session, Blueprint blueprint, Mapping amended, String side) {
        CodeSwap code = new CodeSwap(names());
        code.prepare(session, blueprint);
        List<String> key = request.slicing().keyColumns();
        requireNone(
                session,
                names().template()
                        .with(
                                "before",
                                PinnedViews.find(session, code.names().oldCode(), side)
                                        .orElseThrow())
                        .with("after", blueprint.pins().records(amended))
                        .with("key", Sql.columns("o.", key))
                        .with("newKey", Sql.columns("n.", key))
                        .with("sample", Rehearsal.SAMPLE)
                        .render("codegen/drift/amend#altered_records"),
                "would be read differently from now on");
    }

    private static void requireNone(Session session, String keysQuery, String fault) {
        List<String> keys = session.plainQuery(keysQuery, row -> row.getString(1));
        if (!keys.isEmpty()) {
            throw ProblemException.refused(
                    "no_round_trip",
                    "the records " + String.join(", ", keys) + " " + fault,
                    "an amendment may only add to the records; a column at its default must mean the same in both layouts");
        }
    }

    /** The plan's own query, with the columns that a kept root table has gained and that it does not select. */
    private Layout withAddedColumns(Alteration alteration) {
        Layout next = request.next();
        String record = next.record();
        TableSpec spec = request.old().tables().getFirst();
        if (record == null || request.old().record() != null || !request.plan().keeps(spec)) {
            return next;
        }
        Table root = inspector.onShard(request.store(), 0, (session, _) -> Table.require(session, spec.name()));
        List<String> given = rehearse(request.move() == null, next, alteration, this::fieldsOfNew);
        List<String> unselected = alteration
                .columnsIn(true)
                .filter(each -> each.table().equals(root.name()))
                .map(each -> each.column().name())
                .filter(column -> !given.contains(column))
                .toList();
        if (unselected.isEmpty()) {
            return next;
        }
        String widened = new SqlTemplate()
                .with("columns", Sql.columns("t.", unselected))
                .with("record", record)
                .with("table", root.name())
                .with("key", Sql.columns("t.", root.recordKey(spec)))
                .with("keyFields", Sql.columns("r.", request.slicing().keyColumns()))
                .render("codegen/drift/amend#with_columns");
        return new Layout(
                next.id(), next.name(), next.store(), next.tables(), widened, next.normalize(), next.firstEpoch());
    }

    private List<String> fieldsOfNew(Session session, Blueprint blueprint) {
        Blueprint.Migration migration = blueprint.migration();
        return Table.names(new QueryDescriber(
                        session,
                        names(),
                        "record",
                        (migration == null || blueprint.swapped() ? blueprint.old() : migration.next()).query())
                .columns());
    }

    private Names names() {
        return Names.of(request.plan().dataset());
    }
}
