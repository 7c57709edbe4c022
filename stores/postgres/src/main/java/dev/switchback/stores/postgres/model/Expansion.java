package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.AgreedTables;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.DefaultPrivileges;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.ForeignKey;
import dev.switchback.stores.postgres.catalog.TradedNames;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a migration added to a shard, and what it will drop. It is stored there, so that either can be done without the
 * plan.
 *
 * @param recordKeys the key columns of each new table
 * @param addedColumns what {@code from.add} gave the old tables
 * @param heldBack the new tables' foreign keys, which are added after the copy
 * @param unvacuumed new tables whose autovacuum is off until they are built
 * @param strayChecks conditions that find rows which belong to no record, and which contract would drop
 * @param handover absent if no names change hands before contract
 */
public record Expansion(
        LayoutId layout,
        List<CatalogChange.Added> objects,
        Map<String, List<String>> recordKeys,
        List<DropTarget> addedColumns,
        List<ForeignKey> heldBack,
        List<String> unvacuumed,
        List<DropTarget> doomed,
        List<String> strayChecks,
        List<Replacement> replacements,
        @Nullable Handover handover) {

    /** The first release stored no {@code replacements}, and none before shard format 2 a {@code handover}. */
    public Expansion {
        replacements = Objects.requireNonNullElse(replacements, List.of());
    }

    /** When each kind of object can be dropped. Others go first. Functions and types use each other, so they go by age. */
    private static final Map<String, Integer> DROP_ORDER = Map.of(
            "table",
            1,
            "sequence",
            2,
            "aggregate",
            2,
            "function",
            2,
            "procedure",
            2,
            "type",
            2,
            "collation",
            2,
            "extension",
            3,
            "schema",
            4);

    /**
     * Runs the plan's SQL in the session's transaction, which must be REPEATABLE READ.
     *
     * @param lock sent just before that SQL. Holding back a foreign key needs ACCESS EXCLUSIVE on its parent, and working up to that from the weaker lock that creates it would deadlock with the application.
     */
    public static Expansion run(Session session, Layout old, Plan plan, LayoutId layout, String lock) {
        return run(session, old, plan, layout, lock, () -> {});
    }

    /** {@code whenCreated} sees the new tables as the plan's SQL has left them. */
    public static Expansion run(
            Session session, Layout old, Plan plan, LayoutId layout, String lock, Runnable whenCreated) {
        requireNewNames(session, old, plan);
        List<DropTarget> addedColumns = addToOld(session, old, plan, lock);
        List<DropTarget> doomed = DropTarget.of(session, old, plan);
        List<String> strayChecks = strayChecks(session, old, doomed);
        Staging staging = Staging.of(session, old, plan);
        CatalogChange created = create(session, lock, staging.around(plan.create()));
        whenCreated.run();
        staging.dress();
        Heirs.dress(session, old, plan, doomed);
        Refusals refusals = new Refusals();

        List<ForeignKey> heldBack = new ArrayList<>();
        List<String> unvacuumed = new ArrayList<>();
        Map<String, List<String>> recordKeys = new LinkedHashMap<>();
        StringBuilder forTheCopy = new StringBuilder();
        for (TableSpec spec : plan.tables()) {
            Table table = newTable(
                    session,
                    Staging.staged(session, staging.replacements(), spec),
                    old.isOnlyAlteredBy(plan),
                    refusals);
            List<String> key = table.recordKey(spec);
            recordKeys.put(table.name(), key);
            heldBack.addAll(table.foreignKeys());
            forTheCopy.append(Sql.lines(
                    table.foreignKeys(),
                    each -> "ALTER TABLE " + table.name() + " DROP CONSTRAINT " + Sql.identifier(each.name()) + ";"));
            forTheCopy.append(table.indexIfMissing(key));
            // A right on a partition would pass its table's policies, or outlast a REVOKE on the name that it takes.
            if (table.rowSecurity() || old.givesUpName(plan, spec)) {
                forTheCopy.append(DefaultPrivileges.revokeOn(table.partitions().stream()
                        .map(each -> "TABLE " + each.name())
                        .toList()));
            }
            // Autovacuum would start on the fresh rows just as the foreign keys need their lock.
            for (String leaf : table.leaves()) {
                if (!session.isTrue(
                        "SELECT coalesce(reloptions::text, '') LIKE '%autovacuum_enabled%' FROM pg_class WHERE oid = ?::regclass",
                        leaf)) {
                    unvacuumed.add(leaf);
                    forTheCopy.append("ALTER TABLE " + leaf + " SET (autovacuum_enabled = off);");
                }
            }
        }
        refusals.throwIfAny();
        session.execute(forTheCopy.toString());
        return new Expansion(
                layout,
                created.objects(),
                recordKeys,
                addedColumns,
                heldBack,
                unvacuumed,
                doomed,
                strayChecks,
                staging.replacements().stream()
                        .map(each -> Conversions.noted(session, each, plan.create()))
                        .toList(),
                !staging.replacements().isEmpty() && canRunBackwards(doomed) ? Handover.NOT_YET : null);
    }

    /** The layout that waits can have whole tables to itself, but no columns of a shared one. */
    private static boolean canRunBackwards(List<DropTarget> doomed) {
        return doomed.stream().allMatch(each -> each.column() == null);
    }

    /** Runs SQL that may only add objects. */
    public static CatalogChange create(Session session, String lock, @Nullable String sql) {
        CatalogChange created = CatalogChange.of(session, "create", lock, sql);
        Refusals refusals = new Refusals();
        created.touched()
                .forEach(object -> refusals.add(
                        "alters_existing",
                        "create changes " + object + ", which a rollback could not restore",
                        "create may only add new objects"));
        created.columns()
                .forEach(column -> refusals.add(
                        "no_round_trip",
                        "create adds the column " + column.column() + " to " + column.table(),
                        "add it under from.add"));
        refusals.throwIfAny();
        return created;
    }

    /** One of the tables that the plan's SQL has just made. */
    public static Table newTable(Session session, TableSpec spec, Refusals refusals) {
        return newTable(session, spec, false, refusals);
    }

    public static Blocker checkedAtCommit(String constraint) {
        return Blocker.of(
                "unsupported_table",
                "the constraint " + constraint + " is checked at commit, where a misfit would fail a valid write",
                "make it INITIALLY IMMEDIATE");
    }

    /**
     * The foreign keys of one that {@code isATwin} are left to the rehearsal, which knows those of the real table. Its other rules are
     * checked at once while it waits for its name.
     */
    private static Table newTable(Session session, TableSpec spec, boolean isATwin, Refusals refusals) {
        Table table = Table.find(session, spec.name())
                .orElseThrow(() -> ProblemException.refused(
                        "no_such_table", "create does not make the table " + spec.name(), "add its CREATE TABLE"));
        table.deferredConstraints().stream()
                .filter(_ -> !isATwin)
                .map(Expansion::checkedAtCommit)
                .forEach(each -> refusals.add(each.code(), each.message(), each.next()));
        session.texts(new SqlTemplate().render("codegen/capture/partitions#own_rules"), table.name())
                .forEach(rule -> refusals.add(
                        "unsupported_table",
                        "the constraint " + rule + " is a foreign key or is checked at commit",
                        "declare it on " + spec.name() + ", INITIALLY IMMEDIATE"));
        if (session.isTrue("SELECT EXISTS (SELECT FROM " + table.name() + ")")) {
            refusals.add(
                    "no_round_trip",
                    "create fills " + spec.name() + ", which must be empty",
                    "leave that to the backfill");
        }
        return table;
    }

    /** Within one store, a table may also take the name of an old one that is not kept. */
    public static void requireNewNames(Session session, Layout old, Plan plan) {
        requireNewNames(
                session,
                plan.tables().stream()
                        .filter(spec -> !old.givesUpName(plan, spec))
                        .toList());
    }

    public static void requireNewNames(Session session, Plan plan) {
        requireNewNames(session, plan.tables());
    }

    private static void requireNewNames(Session session, List<TableSpec> tables) {
        for (TableSpec spec : tables) {
            if (Table.find(session, spec.name()).isPresent()) {
                throw ProblemException.refused(
                        "table_exists",
                        "the plan's table " + spec.name() + " exists already",
                        "give the new table a new name, or list it under keep");
            }
        }
    }

    public Expansion holdingBack(List<ForeignKey> keys) {
        return new Expansion(
                layout,
                objects,
                recordKeys,
                addedColumns,
                keys,
                unvacuumed,
                doomed,
                strayChecks,
                replacements,
                handover);
    }

    public Expansion after(Handover next) {
        return new Expansion(
                layout,
                objects,
                recordKeys,
                addedColumns,
                heldBack,
                unvacuumed,
                doomed,
                strayChecks,
                replacements,
                next);
    }

    /** Whether the new tables have the names that they share with the old. */
    public boolean swapped() {
        return handover != null && handover.swapped();
    }

    /** As the functions see it while it is {@link #swapped}: a migration from the new tables to those of {@code old}. */
    public Expansion backwards(Session session, Layout old) {
        TradedNames traded = Staging.traded(replacements);
        AgreedTables agreed = AgreedTables.in(session);
        Map<String, List<String>> oldKeys = new LinkedHashMap<>();
        List<ForeignKey> foreignKeys = new ArrayList<>();
        for (TableSpec spec : old.tables()) {
            String name = Table.require(session, spec.name()).name();
            if (doomed.contains(new DropTarget(name, null))) {
                Table table = agreed.of(Table.require(session, traded.of(name)));
                oldKeys.put(table.name(), table.recordKey(spec));
                foreignKeys.addAll(table.foreignKeys());
            }
        }
        List<DropTarget> leading =
                DropTarget.tables(newTables().stream().map(traded::of).toList());
        return new Expansion(
                layout,
                List.of(),
                oldKeys,
                List.of(),
                foreignKeys,
                List.of(),
                leading,
                List.of(),
                replacements,
                handover);
    }

    /** The statement that makes it the shard's. */
    public String store(Names names) {
        return names.template()
                .with("expansion", Sql.literal(Json.text(this)))
                .fill("UPDATE ${state}.state SET expansion = ${expansion};");
    }

    /**
     * These tables, after the others that the held-back keys refer to. Adding or dropping a key locks its parent, and an application
     * that writes the parent first would deadlock with a step that came to it last.
     */
    public List<String> withParents(Session session, List<String> tables) {
        Stream<String> parents = heldBack.stream()
                .map(ForeignKey::parent)
                .distinct()
                .filter(parent -> !tables.contains(parent)
                        && !newTables().contains(parent)
                        && session.isTrue("SELECT has_table_privilege(to_regclass(?), 'UPDATE') IS TRUE", parent));
        return Stream.concat(parents, tables.stream()).toList();
    }

    /** What contract drops with nothing to take its name. */
    public List<DropTarget> dropped() {
        return doomed.stream().filter(each -> !replaces(each.table())).toList();
    }

    public boolean replaces(String oldTable) {
        return replacements.stream().anyMatch(each -> each.table().equals(oldTable));
    }

    public List<String> newTables() {
        return List.copyOf(recordKeys.keySet());
    }

    private static List<DropTarget> addToOld(Session session, Layout old, Plan plan, String lock) {
        if (plan.addToOld() == null) {
            return List.of();
        }
        if (old.record() != null) {
            throw ProblemException.refused(
                    "not_supported",
                    "from.add is not supported on a layout that an earlier migration made",
                    "release the dataset and adopt its tables as they are now");
        }
        List<String> tables = old.tables().stream()
                .map(spec -> Table.require(session, spec.name()).name())
                .toList();
        CatalogChange change = CatalogChange.of(session, "from.add", lock, plan.addToOld());
        Refusals refusals = new Refusals();
        String next = "from.add may only add columns to the dataset's tables, with no default or a constant one";
        change.touched()
                .forEach(object -> refusals.add("alters_existing", "from.add changes or rewrites " + object, next));
        change.objects()
                .forEach(object -> refusals.add(
                        "alters_existing", "from.add creates " + object.type() + " " + object.identity(), next));
        change.columns().stream()
                .filter(column -> !tables.contains(column.table()))
                .forEach(column -> refusals.add("alters_existing", "from.add changes " + column.table(), next));
        for (DropTarget added : change.columns()) {
            Table.Column column = Table.require(session, added.table()).column(Objects.requireNonNull(added.column()));
            if (column.notNull() && column.defaultValue() == null && !column.generated()) {
                refusals.add(
                        "alters_existing",
                        "the NOT NULL column " + column.name() + " would fail the inserts that leave it out",
                        "give it a default");
            }
        }
        refusals.throwIfAny();
        return change.columns();
    }

    private static List<String> strayChecks(Session session, Layout old, List<DropTarget> doomed) {
        List<String> checks = new ArrayList<>();
        for (TableSpec spec : old.tables()) {
            Table table = Table.require(session, spec.name());
            if (doomed.stream().anyMatch(each -> each.table().equals(table.name()))) {
                spec.recordKey().stream()
                        .map(table::column)
                        .filter(column -> !column.notNull())
                        .forEach(column -> checks.add(strayCheck(table, column)));
            }
        }
        return checks;
    }

    public static String strayCheck(Table table, Table.Column keyColumn) {
        return "EXISTS (SELECT FROM " + table.name() + " WHERE " + keyColumn.quoted() + " IS NULL)";
    }

    /** A condition: the old tables hold rows that no record covers. */
    public String strays() {
        return strayChecks.isEmpty() ? "false" : String.join(" OR ", strayChecks);
    }

    /** The statements that drop what {@code create} made, or else put it on the {@link DeferredDrops}. They never cascade. */
    public static String remove(List<CatalogChange.Added> objects) {
        return DeferredDrops.dropObjects(
                drop(objects),
                objects.stream()
                        .sorted(Comparator.comparing(object -> DROP_ORDER.getOrDefault(object.type(), 0)))
                        .toList());
    }

    /** Takes the objects newest first. */
    public static String drop(List<CatalogChange.Added> objects) {
        Map<Integer, List<CatalogChange.Added>> byKind = objects.stream()
                .collect(Collectors.groupingBy(
                        object -> DROP_ORDER.getOrDefault(object.type(), 0), TreeMap::new, Collectors.toList()));
        // Tables may refer to each other, so they go in one statement.
        List<String> statements = byKind.values().stream()
                .flatMap(kind -> kind.getFirst().type().equals("table")
                        ? Stream.of("DROP TABLE IF EXISTS " + Sql.list(kind, CatalogChange.Added::identity))
                        : kind.stream()
                                .map(object -> "DROP " + object.type().replace("composite ", "") + " IF EXISTS "
                                        + object.identity()))
                .toList();
        return "DO "
                + Sql.literal(new SqlTemplate()
                        .with("statements", Sql.textArray(statements))
                        .render("catalog/catalog#drop_in_any_order"))
                + ";";
    }
}
