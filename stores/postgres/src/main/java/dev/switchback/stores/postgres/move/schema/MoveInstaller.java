package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.Generator;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.capture.TextlessValues;
import dev.switchback.stores.postgres.jdbc.Heartbeat;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.KeptAmendment;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.StoredSchema;
import dev.switchback.stores.postgres.move.copy.PostgresLoads;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.shard.Installer;
import dev.switchback.stores.postgres.shard.LostSequences;
import dev.switchback.stores.postgres.shard.MoveEnding;
import dev.switchback.stores.postgres.shard.WayBack;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a server the structures of a move. Any of its links' workers may do so, and only the first has any effect. */
public record MoveInstaller(DatasetShard datasetShard, Move move, LockAttempt attempt) {

    public void install(DatasetOrders orders) {
        if (move.isOld()) {
            adoptIfBare(orders);
            datasetShard
                    .installed()
                    .filter(Installed::moving)
                    .ifPresent(installed -> leaveEarlierMove(installed, orders.layout()));
            datasetShard.installed().ifPresent(installed -> leaveEarlierSplit(installed, orders));
            datasetShard
                    .installed()
                    .filter(installed -> !installed.moving())
                    .ifPresent(installed -> installOld(installed, orders.layout(), () -> true));
        } else {
            new PostgresLeftovers(
                            datasetShard,
                            moving -> moving.isLeftOverBefore(move.layout().id()),
                            true)
                    .remove(attempt);
            installNew();
        }
    }

    /** Only where that takes a single transaction, which is undone unless it {@code mayCommit}. */
    public void installOldIfReady(DatasetOrders orders, BooleanSupplier mayCommit) {
        datasetShard
                .installed()
                .filter(installed -> !installed.moving()
                        && installed.expansion() == null
                        && !orders.layout().holdsAGroup())
                .ifPresent(installed -> installOld(installed, orders.layout(), mayCommit));
    }

    public String armTriggers(DatasetOrders orders) {
        Installed installed = datasetShard.installed().orElseThrow();
        SqlTemplate template = datasetShard.names().template();
        datasetShard.step(installed.tables(), LockMode.WRITERS, session -> {
            if (session.isTrue(template.render("shard/shard#disarmed")) && datasetShard.beginFrom(installed, session)) {
                Blueprint blueprint = Blueprint.ofMove(
                        session,
                        move,
                        Keys.installed(session, datasetShard.names(), datasetShard.slicing()),
                        installed,
                        orders.layout());
                session.commit(datasetShard.lock(installed.tables(), LockMode.WRITERS, attempt)
                        + new Generator(blueprint).triggers());
            }
        });
        try (Session session = datasetShard.server().background()) {
            if (move.isOld()) {
                PostgresLoads.renewMarksOfOldStore(session, datasetShard.names());
            }
            String fingerprint =
                    session.texts(template.fill("SELECT ${code}.fingerprint()")).getFirst();
            if (session.isTrue(template.fill("SELECT EXISTS (SELECT FROM ${move}.fences WHERE authority)"))) {
                // One may have come before the triggers or past them, and no comparison would find it.
                TextlessValues.requireNone(session, installed.tables());
            }
            return fingerprint;
        }
    }

    /** A detached store is no source to fill it from, and at contract it is no longer needed. */
    private void adoptIfBare(DatasetOrders orders) {
        if (Objects.requireNonNull(orders.migration()).stage() != MigrationOrders.Stage.MIRRORING) {
            return;
        }
        List<String> names = orders.layout().holdsAGroup()
                ? List.copyOf(move.transplant().wholeRows().keySet())
                : orders.layout().tables().stream().map(TableSpec::name).toList();
        SqlTemplate template = datasetShard.names().template();
        String hasRows;
        try (Session session = datasetShard.server().brief()) {
            if (!session.isTrue(template.with("tables", Sql.textArray(names)).render("move/move_refill#is_bare"))) {
                return;
            }
            hasRows = Sql.join(
                    " OR ",
                    names,
                    name -> template.with("table", Table.require(session, name).name())
                            .render("move/move_refill#has_rows"));
            if (session.isTrue("SELECT " + hasRows)) {
                return;
            }
        }
        new Installer(datasetShard, () -> List.of(datasetShard), WayBack.unused(datasetShard), orders, attempt)
                .adopt(blueprint -> {
                    if (!isKnown(blueprint.old().fields())) {
                        throw ProblemException.refused(
                                "schema_changed",
                                "the empty tables do not have the fields of the plan",
                                "make them as they were");
                    }
                    return "\n" + template.with("hasRows", hasRows).render("move/move_refill#unadmit");
                });
    }

    /** It is then as a disk from before this move, and its fences stay closed until the readmit. */
    private void leaveEarlierMove(Installed installed, Layout old) {
        Optional<Moving> earlier;
        try (Session session = datasetShard.server().brief()) {
            earlier = Moving.read(session, datasetShard.names()).filter(moving -> moving.isOfAnEarlierMoveThan(move));
        }
        if (earlier.isPresent() && !installed.layout().equals(old.id())) {
            throw Installer.restoredFromBefore(installed, old);
        }
        earlier.ifPresent(moving -> MoveEnding.leave(datasetShard, installed, moving, old, attempt));
    }

    private void leaveEarlierSplit(Installed installed, DatasetOrders orders) {
        Expansion expansion = installed.expansion();
        if (expansion != null
                && expansion.layout().value() < move.layout().id().value()
                && installed.layout().equals(orders.layout().id())) {
            new Installer(datasetShard, () -> List.of(datasetShard), WayBack.unused(datasetShard), orders, attempt)
                    .leaveEarlierMigration(installed, expansion);
        }
    }

    private void installOld(Installed installed, Layout old, BooleanSupplier mayCommit) {
        if (installed.epoch().value() >= move.layout().id().value()) {
            // The move has ended, and these orders are late.
            return;
        }
        if (!installed.layout().equals(old.id()) || installed.expansion() != null) {
            throw Installer.restoredFromBefore(installed, old);
        }
        if (old.holdsAGroup()) {
            new RowIndexes(datasetShard, move).build();
            new LostSequences(datasetShard, move).make(0);
        }
        CodeSwap code = new CodeSwap(datasetShard.names());
        // A constraint trigger gets its guard by being dropped, which waits for readers too.
        LockMode mode = move.transplant().guardOld().contains("DROP TRIGGER") ? LockMode.EVERYONE : LockMode.WRITERS;
        List<String> locked = Stream.concat(
                        datasetShard.gates().stream(), move.transplant().withSequences(installed.tables()).stream())
                .toList();
        datasetShard.stepFrom(installed, locked, mode, session -> {
            Keys keys = Keys.installed(session, datasetShard.names(), datasetShard.slicing());
            Blueprint blueprint = Blueprint.ofMove(session, move, keys, installed, old);
            if (!isKnown(blueprint.old().fields())
                    || (move.amendment() == null
                            && !RecordForm.rowDefinitions(blueprint)
                                    .equals(move.transplant().wholeRows()))) {
                throw ProblemException.refused(
                        "schema_changed",
                        installed.admitted()
                                ? "the record's fields have changed since the plan was inspected"
                                : "the record's fields are not those of the plan; if the shard was restored from before a change to its tables, make that change again",
                        "start it afresh");
            }

            createState(session, keys, List.of(), strays(blueprint));
            code.prepare(session, blueprint);
            String changedTriggers = PlannedDefinitions.agreeOn(
                    session, datasetShard.names(), move.transplant().definitions());
            if (!Heartbeat.during(session, mayCommit::getAsBoolean)) {
                return;
            }
            SpentCode spent = new SpentCode(datasetShard.names());
            datasetShard.keepFromAltering(session, installed.tables(), attempt);
            session.execute(code.describe(blueprint));
            datasetShard.commitSwapAtGate(
                    session,
                    installed.tables(),
                    move.transplant().sequenceNames(),
                    mode,
                    attempt,
                    move.transplant().guardOld() + "\n" + changedTriggers
                            + code.arm(blueprint)
                            + code.seal()
                            + datasetShard.names().template().render("move/move_fences#take_over_fences")
                            + spent.setAside(session)
                            + "\n" + datasetShard.names().template().render("shard/shard#unlog_writers"));
            spent.empty(session);
        });
    }

    /** A disk from before the move has the fields that were planned, and then takes in the amendment as any shard does. */
    private boolean isKnown(List<Table.Column> fields) {
        return Stream.of(MoveSchema.of(move.design().structures()), move.transplant())
                .anyMatch(known -> definitions(known.record()).equals(definitions(fields)));
    }

    private void installNew() {
        MoveSchema transplant = move.transplant();
        SqlTemplate template = datasetShard.names().template();
        try (Session session = datasetShard.server().background()) {
            session.begin("ISOLATION LEVEL REPEATABLE READ");
            if (!session.isTrue(template.fill("SELECT pg_try_advisory_xact_lock(${buildLock})"))) {
                throw new StoreException(
                        StoreException.Kind.CONTENDED, "contended", "another link is creating the tables", null);
            }
            if (Installed.exists(session, datasetShard.names())) {
                return;
            }
            List<CatalogChange.Added> created = LostPartitions.of(session, Alteration.of(move.amendment()))
                    .leaveOutOf(() -> CatalogChange.of(
                            session,
                            "the new store's tables",
                            "",
                            transplant.create() + "\n;"
                                    + transplant.createOnShard().get(move.shard())));
            Keys keys = new Keys(datasetShard.names(), datasetShard.slicing(), transplant.keyColumns());
            session.execute(Installer.createState(keys, move.layout().id())
                    + datasetShard.server().mark());
            createState(session, keys, created, "false");
            Blueprint blueprint = Blueprint.transplanted(session, keys, 1, move.layout(), transplant)
                    .in(move);
            new Generator(blueprint).createFunctions(session);
            CodeSwap code = new CodeSwap(datasetShard.names());
            session.commit(code.activate(blueprint) + firstStamp().statements(datasetShard.names())
                    + KeptAmendment.statement(move, datasetShard.names()) + code.seal() + "\n"
                    + template.render("shard/shard#unlog_boot") + "\n" + template.render("shard/shard#unlog_writers"));
        }
    }

    /** The design has the amended columns but not the amended definitions, so a shard that lacks any is amended like the others. */
    private CodeVersion firstStamp() {
        return Alteration.of(move.amendment()).redefinitions().isEmpty()
                ? CodeVersion.of(move.amendment(), true)
                : new CodeVersion(CodeVersion.FORMAT, CodeVersion.numberOf(move.amendment()) - 1, false, false);
    }

    private void createState(Session session, Keys keys, List<CatalogChange.Added> objects, String strays) {
        session.execute(keys.template()
                .with("links", Sql.list(move.ownLinks(), String::valueOf))
                .with("buckets", move.links().bucketsPerShard())
                .render("schema/move_1"));
        session.texts(
                keys.template()
                        .fill(
                                "INSERT INTO ${move}.move (format, is_old, layout, structures, objects, strays) VALUES (?, ?, ?, ?, ?::jsonb, ?) RETURNING format"),
                StoredSchema.FIRST_FORMAT,
                move.isOld(),
                move.layout().id().value(),
                move.design().structures(),
                Json.text(objects),
                strays);
    }

    /** Every row of a group is a record, also one that is known by null values. */
    private static String strays(Blueprint blueprint) {
        return blueprint.tables().stream()
                .filter(_ -> !blueprint.isOfAGroup())
                .flatMap(table -> table.key().stream()
                        .map(table.table()::column)
                        .filter(column -> !column.notNull())
                        .map(column -> " OR " + Expansion.strayCheck(table.table(), column)))
                .collect(Collectors.joining("", "false", ""));
    }

    private static List<String> definitions(List<Table.Column> fields) {
        return fields.stream().map(Table.Column::definition).toList();
    }
}
