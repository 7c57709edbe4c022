package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.LayoutResolver;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.TakenAlong;
import dev.switchback.stores.postgres.codegen.Generator;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.LayoutText;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.codegen.drift.HiddenDependencies;
import dev.switchback.stores.postgres.codegen.mirror.Lags;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Conversions;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.shard.EndingKeys;
import dev.switchback.stores.postgres.shard.ForeignKeyStubs;
import dev.switchback.stores.postgres.shard.Installer;
import dev.switchback.stores.postgres.shard.PlanCheck;
import dev.switchback.stores.postgres.shard.StaleReads;
import dev.switchback.stores.postgres.shard.TableSwapCheck;
import dev.switchback.stores.postgres.shard.UniqueRule;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Runs a plan on a sample of one shard, with the code that the migration would run, in a transaction that is rolled
 * back. The plan's SQL meets small copies of the old tables, so the real ones are only read.
 *
 * @param bytes of the new tables, for the sample
 * @param unstable keys whose rows came out differently the second time
 */
public record Rehearsal(
        int records, double seconds, long bytes, List<String> misfits, List<String> reasons, List<String> unstable) {
    public static final int SAMPLE = 400;
    static final Rehearsal NONE = new Rehearsal(0, 0, 0, List.of(), List.of(), List.of());
    private static final int SAMPLE_UNDER_LOCK = 40;

    /** A rehearsal, and what it learned of the plan. {@code real} is the old layout, where the blueprint has its copies. */
    public record Outcome(
            Rehearsal sample,
            Mapping real,
            Blueprint blueprint,
            Optional<Blocker> dependents,
            String scratchSchema,
            boolean lockedRealTables,
            Remarks remarks) {}

    public static Outcome run(Session session, Inspection.OfPlan request) {
        String id = ScratchTables.freshSchema();
        try {
            return run(session, request, id);
        } catch (ProblemException e) {
            throw Refusals.rewordedWhole(e, text -> text.replace(id + ".", ""));
        }
    }

    private static Outcome run(Session session, Inspection.OfPlan request, String id) {
        Plan plan = request.plan();
        Names real = Names.of(plan.dataset());
        Names names = Names.of(id);
        session.beginSnapshot("", Installed.require(session, real).tables());
        Keys keys = new Keys(
                names,
                request.slicing(),
                Keys.installed(session, real, request.slicing()).columns());
        session.execute(Installer.createState(keys, request.layout().id()));
        Mapping old = LayoutResolver.plain(session, names, request.slicing().keyColumns())
                .resolve(request.layout(), null);
        List<Replacement> replacements =
                Staging.of(session, request.layout(), plan).replacements();
        List<DropTarget> doomed = DropTarget.of(session, request.layout(), plan);
        List<DropTarget> dropped = doomed.stream()
                .filter(each -> !Staging.stagedNames(replacements).containsKey(each.table()))
                .toList();
        Refusals.throwIfAny(
                new TakenAlong(old.tableNames()).inTheWay(session).stream().toList());
        Optional<Blocker> dependents = DropTarget.dependents(session, real, dropped);

        List<UniqueRule> rules = UniqueRule.of(session, request.layout());
        boolean shadowed = ScratchTables.create(session, request.layout(), plan, id);
        if (shadowed) {
            OwnZone.execute(session, real, Sql.lines(old.tables(), table -> fill(session, old, table, id)));
        }
        LayoutId nextId = new LayoutId(request.layout().id().value() + 1);
        // Against the real tables, because their copies have no rights or row security.
        Runnable whenCreated = () ->
                replacements.forEach(new OverwrittenTraits(session, Objects.toString(plan.create(), ""))::requireNone);
        String lock = shadowed ? "" : "LOCK TABLE " + String.join(", ", old.tableNames()) + ";";
        // Tables outside the dataset have no copies, and a foreign key would keep them locked throughout.
        Optional<Expansion> unlocked = shadowed
                ? ForeignKeyStubs.expand(session, names, request.layout(), plan, nextId, whenCreated)
                : Optional.empty();
        session.execute("SET LOCAL lock_timeout = '200ms'");
        Expansion expansion =
                unlocked.orElseGet(() -> Expansion.run(session, request.layout(), plan, nextId, lock, whenCreated));
        requireSafeguards(session, old, doomed, expansion);
        Conversions.requireSettings(session, expansion.replacements(), plan.create());
        Layout next = request.layout().successor(nextId, plan);
        Blueprint alone = Blueprint.single(session, keys, 1, request.layout(), List.of(), List.of());
        Remarks remarks = new Remarks();
        if (!replacements.isEmpty()) {
            // Of the real tables, because their copies have no views, triggers or keys that point at them.
            TableSwapCheck check = TableSwapCheck.of(session, real, replacements, expansion);
            check.require();
            check.tryOut(id);
            remarks = check.remarks();
            new LayoutResolver(session, names, request.slicing().keyColumns(), expansion.doomed(), expansion.heldBack())
                    .resolve(Staging.asAfterContract(session, expansion.replacements(), next, alone.old()), null);
        }
        for (UniqueRule rule : EndingKeys.rulesOfSplit(session, rules, dropped, expansion)) {
            remarks.note(rule.noteOfItsEnd());
        }
        Blueprint blueprint = alone.beside(session, next, expansion, false);
        Rehearsal sample = of(session, blueprint, shadowed ? SAMPLE : SAMPLE_UNDER_LOCK);
        new StaleReads(session, new Lags(session, old, blueprint).all()).requireNone();
        return new Outcome(sample, old, blueprint, dependents, id, !shadowed, remarks);
    }

    private static void requireSafeguards(Session session, Mapping old, List<DropTarget> doomed, Expansion expansion) {
        List<String> ownNames = expansion.newTables().stream()
                .filter(table -> !Staging.stagedNames(expansion.replacements()).containsValue(table))
                .toList();
        Safeguards safeguards = Safeguards.of(session, old, doomed, ownNames);
        Refusals refusals = new Refusals();
        safeguards.rowsStayHidden(refusals);
        safeguards.triggersFireOnce(refusals);
        safeguards.noNewKeyWaitsForCommit(expansion, refusals);
        refusals.throwIfAny();
    }

    /** Checks the blueprint's new layout, and stores the old one's first records in it. */
    static Rehearsal of(Session session, Blueprint blueprint, int sample) {
        PlanCheck.require(session, blueprint);
        try {
            new Generator(blueprint).createFunctions(session);
            new HiddenDependencies(session, blueprint.keys().names())
                    .requireNoneInTheNewLayout(LayoutText.sqlOf(Objects.requireNonNull(blueprint.next())));
            session.execute(blueprint.template().with("sample", sample).render("shard/shard#rehearse"));
            return Json.read(
                    session.texts("SELECT " + blueprint.keys().names().code() + ".rehearse()")
                            .getFirst(),
                    Rehearsal.class);
        } catch (StoreException e) {
            throw Refusals.ofSql("the mapping", e);
        }
    }

    /** LIKE has made the copy's checks valid, also those that old rows may break. */
    private static String fill(Session session, Mapping real, MappedTable table, String schema) {
        List<Table.Column> writable = table.table().writable();
        String shadow = ScratchTables.nameOf(table.table(), schema);
        boolean mayHaveAny =
                session.isTrue(new SqlTemplate().render("shard/shard#has_unvalidated_rules"), table.name());
        List<Attachment> unvalidated = !mayHaveAny
                ? List.of()
                : Replacement.attachments(session, List.of(table.name())).stream()
                        .filter(each ->
                                each.isUnvalidatedCheck() && each.relation().equals(table.name()))
                        .toList();
        return Sql.lines(unvalidated, check -> check.dropConstraintFrom(shadow))
                + new SqlTemplate()
                        .with("shadow", shadow)
                        .with("table", table.name())
                        .with("columns", Sql.columns("", Table.names(writable)))
                        .with("key", Sql.columns("t.", table.key()))
                        .with("root", real.root().name())
                        .with("rootKey", Sql.columns("t.", real.root().key()))
                        .with("sample", SAMPLE)
                        .render("shard/shard#fill_shadow")
                + Sql.lines(unvalidated, check -> SqlText.renamed(check.sql(), Map.of(table.name(), shadow)));
    }
}
