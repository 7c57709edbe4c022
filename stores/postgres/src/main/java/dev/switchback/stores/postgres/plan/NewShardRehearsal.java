package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.InUse;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.Preparing;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.BlockFit;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.model.SequenceState.Holder;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.shard.Installer;
import dev.switchback.stores.postgres.shard.UniqueRule;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds the new layout on one new shard and tries it on a sample, in a transaction that is rolled back.
 *
 * @param slicing the old one, towards the new one
 */
record NewShardRehearsal(
        Session session, Inspection.OfPlan request, Slicing slicing, Origin origin, List<SequenceBlock> blocks) {

    /**
     * What the shard needs, and how the sample fared.
     *
     * @param missing the objects that {@code create} carries over
     * @param blueprint of the sample; a group's tables move as they are, and have none
     */
    record Outcome(
            List<String> missing,
            String create,
            String atContract,
            @Nullable Blueprint blueprint,
            Rehearsal sample,
            Remarks remarks) {}

    Outcome rehearse(int release, List<Origin.Sample> samples) {
        String scratch = ScratchTables.freshSchema();
        try {
            return rehearse(release, samples, scratch);
        } catch (ProblemException e) {
            throw Refusals.reworded(e, message -> message.replace(scratch + ".", ""));
        }
    }

    private Outcome rehearse(int release, List<Origin.Sample> samples, String scratch) {
        Plan plan = request.plan();
        session.begin("ISOLATION LEVEL REPEATABLE READ");
        clearAbandonedMove();
        Remarks remarks = new Remarks();
        Preparing preparing = Preparing.of(session, List.of(), "[]");
        preparing
                .againstCutover()
                .forEach(blocker ->
                        remarks.warn(blocker.code(), "cutover will be refused: " + blocker.message(), blocker.next()));
        if (!preparing.allowed()) {
            remarks.note(
                    "max_prepared_transactions is 0 in the new store. Between cutover and contract a transaction needs it if it is"
                            + " SERIALIZABLE and writes, or writes other tables there too.");
        }
        SchemaImporter unpacker = new SchemaImporter(session, release, origin, origin.cargo(), remarks);
        Expansion.requireNewNames(session, plan);
        // The plan's SQL may end in a comment, or without a semicolon.
        String given = Sql.script(List.of(
                unpacker.statements(),
                plan.create() == null ? "" : plan.create().strip() + "\n;"));
        requireRemovable(Expansion.create(session, "", given));

        Refusals refusals = new Refusals();
        Map<String, List<String>> planned = new LinkedHashMap<>();
        for (TableSpec spec : plan.tables()) {
            Table table = Expansion.newTable(session, spec, refusals);
            planned.put(table.name(), table.recordKey(spec));
        }
        Layout next =
                request.layout().successor(new LayoutId(request.layout().id().value() + 1), plan);
        Map<String, List<String>> recordKeys = new LinkedHashMap<>();
        List<String> additions = new ArrayList<>();
        if (next.holdsAGroup()) {
            // The catalog's statistics are those of an empty database.
            session.execute("SET LOCAL enable_seqscan = off");
            requireNoOtherTables(new Group(next), refusals);
            origin.mapping().tableNames().forEach(table -> recordKeys.put(table, List.of()));
        }
        for (TableSpec spec : next.holdsAGroup() ? List.<TableSpec>of() : next.tables()) {
            Table table = Table.find(session, spec.name())
                    .orElseThrow(() -> ProblemException.refused(
                            "no_such_table",
                            "the name " + spec.name() + " would not find its table here",
                            "give our role the same search_path in both stores"));
            recordKeys.put(table.name(), table.recordKey(spec));
            additions.add(table.indexIfMissing(table.recordKey(spec)));
        }

        Definitions definitions = new Definitions(session, List.of(), List.of());
        List<String> tables = List.copyOf(recordKeys.keySet());
        List<Attachment> attachments = tables.stream()
                .flatMap(table -> definitions.attachments(table).stream())
                .filter(each -> each.partOf() == null)
                .toList();
        TriggerGuard triggers =
                TriggerGuard.ofNewStore(definitions, origin.remainder().withViews(tables), attachments, refusals);
        List<SequenceState.Draw> draws = SequenceState.Draw.all(session);
        NewRules rules = new NewRules(slicing, recordKeys, planned.keySet(), blocks, draws);
        if (!planned.isEmpty()) {
            SequenceUses.requireOneDrawer(blocks, origin.sequences(), draws, refusals);
        }
        definitions.restoreSearchPath();
        rules.check(attachments, refusals, remarks);
        List<UniqueRule> uniqueRules = UniqueRule.of(session, next);
        origin.uniqueRules().stream()
                .filter(rule -> rule.isLackedBy(uniqueRules))
                .forEach(rule -> remarks.note(rule.noteOfItsEnd()));
        Safeguards.of(session, origin.mapping(), origin.doomed(), planned.keySet())
                .rowsStayHidden(refusals);
        refusals.throwIfAny();
        additions.add(triggers.guard());

        List<String> atContract = new ArrayList<>(List.of(triggers.restore(), rules.widenSequences()));
        atContract.add(origin.lastRules());
        origin.cargo().afterCopy().forEach(index -> atContract.add(index.after()));
        run(Sql.script(additions)
                + Sql.lines(blocks, block -> block.onNewShard(0))
                + Sql.lines(origin.cargo().afterCopy(), Attachment::sql));
        run("SAVEPOINT contract; CREATE SCHEMA IF NOT EXISTS "
                + Names.of(plan.dataset()).state() + ";" + Sql.script(atContract));
        new BlockFit(session)
                .require(
                        origin.sequences(),
                        blocks,
                        sequence -> Holder.withFed(
                                draws.stream()
                                        .filter(draw -> draw.isPlainlyOf(sequence.name()))
                                        .toList(),
                                Holder.amongKeys(sequence.feeds(), origin.mapping(), recordKeys)));
        run("ROLLBACK TO contract");
        Blueprint blueprint = next.holdsAGroup() ? null : land(samples, next, planned, Names.of(scratch));
        return new Outcome(
                unpacker.missing(),
                Sql.script(List.of(given, Sql.script(additions))),
                Sql.script(atContract),
                blueprint,
                blueprint == null
                        ? Rehearsal.NONE
                        : Rehearsal.of(
                                session,
                                blueprint,
                                samples.stream().mapToInt(Origin.Sample::size).sum()),
                remarks);
    }

    /** They would join the group, though the old store lacks them. */
    private void requireNoOtherTables(Group group, Refusals refusals) {
        group.tableNames(session).stream()
                .filter(table -> !origin.mapping().has(table))
                .forEach(table -> refusals.add(
                        "name_taken",
                        "the group would take in the table " + table + ", which is here already",
                        "drop it, move to an empty database, or list the group's tables by name"));
    }

    /** The sample stands in tables as the old layout, so the checks and the mirror are those of a plan in one database. */
    private Blueprint land(List<Origin.Sample> samples, Layout next, Map<String, List<String>> planned, Names names) {
        Keys keys = new Keys(names, slicing.towards(null), origin.keyColumns());
        SampledRecords standIn = SampledRecords.of(names, slicing.keyColumns(), origin);
        session.execute(Installer.createState(keys, request.layout().id()));
        run(standIn.create());
        session.texts("SELECT set_config(?, 'on', true)", MoveSchema.LANDING);
        for (Origin.Sample sample : samples) {
            add(standIn, sample, names);
        }
        Layout sampled = new Layout(
                request.layout().id(), request.layout().name(), next.store(), standIn.tables(), null, null, Epoch.NONE);
        List<DropTarget> columns =
                origin.doomed().stream().filter(each -> each.column() != null).toList();
        Expansion expansion = new Expansion(
                next.id(), List.of(), planned, List.of(), List.of(), List.of(), columns, List.of(), List.of(), null);
        return Blueprint.single(session, keys, 1, sampled, List.of(), List.of())
                .beside(session, next, expansion, false);
    }

    private void add(SampledRecords standIn, Origin.Sample sample, Names names) {
        try {
            OwnZone.execute(session, names, standIn.add(sample.records()) + ";");
        } catch (StoreException e) {
            throw e.kind() != StoreException.Kind.REJECTED
                    ? e
                    : ProblemException.refused(
                            "unsupported_table",
                            "a record has a value that its own type does not accept, as under a NOT VALID check: "
                                    + e.getMessage(),
                            "correct such values, or drop the check until contract");
        }
    }

    /** The installer will drop what an abandoned move left here, so the rehearsal does too. */
    private void clearAbandonedMove() {
        Names names = Names.of(request.plan().dataset());
        String move = names.move();
        List<String> objects = session.hasRelation(move + ".move")
                ? session.texts("SELECT objects FROM " + move + ".move WHERE NOT is_old")
                : List.of();
        if (!objects.isEmpty()) {
            List<CatalogChange.Added> added = List.of(Json.read(objects.getFirst(), CatalogChange.Added[].class));
            List<CatalogChange.Added> unused = new InUse(session, names).unused(added);
            session.execute("DROP SCHEMA IF EXISTS " + String.join(", ", move, names.code(), names.state())
                    + " CASCADE;" + Expansion.drop(unused));
        } else if (Installed.exists(session, names)) {
            throw ProblemException.refused(
                    "already_adopted",
                    "the schema " + names.state() + " exists, so this database holds a dataset of that name",
                    "release it there first, or use another database");
        }
    }

    /** Removal never cascades, so it fails where a function depends on a table's columns or row type. */
    private void requireRemovable(CatalogChange created) {
        try {
            session.execute("SAVEPOINT removal;" + Expansion.drop(created.objects()) + "ROLLBACK TO removal");
        } catch (StoreException e) {
            throw e.kind() != StoreException.Kind.FAILED
                    ? e
                    : ProblemException.refused(
                            "dependents",
                            "rollback --all could not remove what the move creates: " + e.getMessage(),
                            "give such a function a quoted body, and pass it columns, not whole rows");
        }
    }

    private void run(String statements) {
        try {
            session.execute(statements);
        } catch (StoreException e) {
            throw Refusals.ofSql("create", e);
        }
    }
}
