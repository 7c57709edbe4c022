package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * While there are two layouts, the generated functions reach the tables through views. The server keeps a view's meaning when a
 * column is renamed or added, and refuses to drop or retype a column that a view names. So no ALTER TABLE makes the mirror fail a
 * write, or cut a value.
 */
public record PinnedViews(Blueprint blueprint) {

    /** After a DROP ... CASCADE has taken one of the views, neither amend nor verify leads on, even if the column is put back. */
    public static Blocker advise(Session session, Names names, Blocker fault) {
        return List.of("schema_changed", "verdict_void").contains(fault.code())
                        && session.isTrue(names.template()
                                .with("pins", DeferredDrops.pinsIn(names.code()))
                                .render("shard/changes#has_lost_a_pin"))
                ? new Blocker(
                        fault.code(),
                        fault.message(),
                        fault.keys(),
                        "run rollback --all: a CASCADE has dropped a view of ours, and that table's writes fail until then")
                : fault;
    }

    /** A statement after which DROP COLUMN ... CASCADE is no longer refused. */
    public static String lettingCascadesThrough(Names names) {
        return withStops(names).render("codegen/blueprint/cascade_stop#lift");
    }

    private static SqlTemplate withStops(Names names) {
        return names.template().with("stops", names.template().render("codegen/blueprint/cascade_stop#stops"));
    }

    /** A condition: a restored dump lets DROP COLUMN ... CASCADE through. */
    public static String cascadeStopIsLost(Names names) {
        return withStops(names)
                .with("eventTriggers", DeferredDrops.eventTriggers())
                .render("codegen/blueprint/cascade_stop#lost");
    }

    public static void mendCascadeStop(Session session, Names names) {
        List<String> stop = session.texts(withStops(names).fill("SELECT inhrelid::regclass FROM (${stops}) s"));
        if (stop.isEmpty()) {
            return;
        }
        SqlTemplate template = names.template()
                .with("eventTriggers", DeferredDrops.eventTriggers())
                .with("lift", lettingCascadesThrough(names))
                .with(
                        "keys",
                        names.template().with("stop", stop.getFirst()).render("codegen/blueprint/cascade_stop#keys"));
        DeferredDrops.attempt(
                session,
                template.render("codegen/blueprint/cascade_stop#mend"),
                "since the restore, DROP COLUMN ... CASCADE is not refused; have the event triggers let our role drop a constraint",
                template.render("codegen/blueprint/cascade_stop#note_tried"));
    }

    /** The statements that make the views. */
    public String views() {
        if (!inUse()) {
            return "";
        }
        SqlTemplate stop = blueprint.template().with("stop", naming("migration ", " uses this column"));
        Blueprint.Migration migration = blueprint.migration();
        Stream<Mapping> mappings = Stream.concat(
                Stream.of(blueprint.old()), Stream.ofNullable(migration).map(Blueprint.Migration::next));
        return Sql.lines(
                        blueprint.tables(),
                        table -> new SqlTemplate()
                                .with("view", table(table))
                                .with("columns", Sql.columns("", namesOf(table)))
                                .with("table", table.name())
                                .render("shard/changes#pin_table"))
                + Sql.lines(
                        blueprint.isOfAGroup() ? List.of() : mappings.toList(),
                        mapping -> "CREATE VIEW " + viewOf(mapping) + " WITH (security_invoker) AS "
                                + RecordForm.of(blueprint).query(mapping) + ";")
                + stop.with("views", Sql.list(blueprint.tables(), this::table))
                        // A framework drops its tables with CASCADE, which would stop the rest of its group.
                        .with(
                                "tables",
                                blueprint.isOfAGroup() ? "(SELECT) nothing" : String.join(", ", blueprint.tableNames()))
                        .with("keys", stop.render("codegen/blueprint/cascade_stop#keys"))
                        .render("codegen/blueprint/cascade_stop#objects");
    }

    /** What to name in a statement that reads or writes the table. */
    public String table(MappedTable table) {
        return inUse() ? view(String.valueOf(blueprint.numberOf(table))) : table.name();
    }

    /** A query that names each of these tables, for a plan that must depend on them. */
    public String scans(List<MappedTable> tables) {
        return Sql.join(" UNION ALL ", tables, table -> "SELECT FROM " + table(table));
    }

    /** The same for a partitioned table, where a scan that is planned away would leave out the partitions. */
    public String scanOfPartitions(MappedTable table) {
        SqlTemplate template = new SqlTemplate().with("table", table(table));
        List<String> deciding = table.identity().stream()
                .filter(table.table().partitionColumns()::contains)
                .toList();
        return "SELECT FROM " + table(table) + " t WHERE true"
                + Sql.join(
                        "",
                        deciding,
                        column -> " AND\n"
                                + template.with("column", Sql.identifier(column))
                                        .render("codegen/record/rewrites#pruned_at_start"));
    }

    /** A query for the layout's records, in their {@link RecordForm}. */
    public String records(Mapping mapping) {
        return (inUse()
                        ? "SELECT * FROM " + viewOf(mapping)
                        : RecordForm.of(blueprint).query(mapping))
                + " WHERE " + seesAllRows(mapping);
    }

    /** A condition for a query that reads the layout's tables. See row_security.sql. */
    public String seesAllRows(Mapping mapping) {
        return code() + ".sees_all_rows(" + Sql.textArray(mapping.tableNames()) + ")";
    }

    /**
     * A trigger's rows, under the names that the columns have now. They go by position, which only a DROP ... CASCADE can shift; that
     * takes the view with it, and this then fails. Partitions may each have another order, so theirs go by name.
     */
    public String rows(MappedTable table, String source) {
        if (!inUse() || table.table().partitioned()) {
            return source;
        }
        List<String> names = namesOf(table);
        return "(SELECT %s FROM %s r(%s) WHERE NULL::%s IS NULL)"
                .formatted(
                        Sql.each(", ", names.size(), i -> "_" + i + " AS " + Sql.identifier(names.get(i))),
                        source,
                        Sql.each(", ", names.size(), i -> "_" + i),
                        table(table));
    }

    /** The same names, to follow the alias of such rows. */
    public String aliases(MappedTable table) {
        return !inUse() || table.table().partitioned() ? "" : "(" + Sql.columns("", namesOf(table)) + ")";
    }

    /** An expression: the key of a row trigger's OLD or NEW. */
    public String keyOf(MappedTable table, String row) {
        return "(SELECT %s FROM %s t)"
                .formatted(blueprint.keys().of("t.", table.key()), rows(table, "(SELECT " + row + ".*)"));
    }

    public static List<String> namesOf(MappedTable table) {
        return Table.names(table.table().columns());
    }

    private String viewOf(Mapping mapping) {
        return view(mapping.equals(blueprint.old()) ? "old" : "new");
    }

    private String view(String of) {
        return naming("wait for contract of ", ", or see amend (" + of + ")");
    }

    /** The server's refusal of an ALTER TABLE quotes such a name, and that is all that we can say there. */
    private String naming(String before, String after) {
        String migration = Stream.of(blueprint.old().layout(), Objects.requireNonNull(blueprint.next()))
                .max(Comparator.comparingLong(layout -> layout.id().value()))
                .orElseThrow()
                .name();
        int room = Sql.LONGEST_NAME_BYTES - before.length() - after.length();
        return code() + "."
                + Sql.identifier(before + migration.substring(0, Math.min(room, migration.length())) + after);
    }

    /** The view of the table with this number, or of the layout "old" or "new", whichever release has made it in that schema. */
    public static Optional<String> find(Session session, String schema, String of) {
        return session
                .texts(
                        new SqlTemplate()
                                .with("pins", DeferredDrops.pinsIn(schema))
                                .fill("SELECT relname FROM (${pins}) p WHERE pinned = ?"),
                        of)
                .stream()
                .map(name -> schema + "." + (name.contains(" ") ? Sql.identifier(name) : name))
                .findFirst();
    }

    private boolean inUse() {
        return blueprint.next() != null;
    }

    private String code() {
        return blueprint.keys().names().code();
    }
}
