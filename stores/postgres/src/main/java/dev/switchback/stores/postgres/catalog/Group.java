package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A dataset whose records are the rows of many tables. A record's key is its table's name and a {@link RowKey}, so
 * keys and records have the same types whatever the tables are.
 */
public record Group(Layout layout) {
    public static final List<Column> KEY = List.of(
            field(Slicing.OF_A_GROUP.keyColumns().getFirst(), "text", "pg_catalog.\"C\""),
            field(Slicing.OF_A_GROUP.keyColumns().getLast(), "jsonb", null));

    private static final List<Column> RECORD = List.of(KEY.getFirst(), KEY.getLast(), field("rows", "text", null));

    private record Row(String columns, RowKey.Choice key) {}

    private static Column field(String name, String type, @Nullable String collation) {
        return new Column(name, type, type, collation, true, true, false, false, false, null);
    }

    /** A query for the names of the tables that its file stands for now. */
    public String query() {
        List<TableSpec> specs = layout.tables();
        List<String> schemas =
                specs.stream().flatMap(spec -> spec.wholeSchema().stream()).toList();
        List<String> named = specs.stream()
                .filter(spec -> !spec.standsForMany())
                .map(TableSpec::name)
                .toList();
        return new SqlTemplate()
                .with("everything", specs.contains(TableSpec.EVERY_TABLE))
                .with("schemas", Sql.textArray(schemas))
                .with("named", Sql.textArray(named))
                .render("catalog/group#tables");
    }

    public List<String> tableNames(Session session) {
        return session.plainQuery(query(), row -> row.getString(1));
    }

    /** Names every table that a move could not take. Until then such a table is left alone. */
    public void requireMovable(Session session) {
        Refusals refusals = new Refusals();
        layout.tables().stream()
                .filter(spec -> !spec.standsForMany())
                .forEach(spec -> refuseFlaw(Table.require(session, spec.name()), refusals));
        refusals.throwIfAny();
        Table.findAll(session, tableNames(session)).forEach(table -> refuseFlaw(table, refusals));
        refusals.throwIfAny();
    }

    /** Reads each table whose key has a type that may not print exactly. From {@code start} on, such a write is refused. */
    public static void refuseUnreadableKeys(Session session, Names names, Mapping group, Refusals refusals) {
        for (MappedTable table : group.tables()) {
            for (Column column : new RowKey(names, table).doubtfulColumns()) {
                String query = new SqlTemplate()
                        .with("table", table.name())
                        .with("type", column.baseType())
                        .with("readsBack", RowKey.readsBack(column))
                        .render("catalog/group#has_unreadable_key");
                if (session.plainQuery(query, row -> row.getBoolean(1)).getFirst()) {
                    refusals.add(
                            "unsupported_table",
                            "a key of " + table.name()
                                    + " reads back from its text as another value, so its row cannot move",
                            "run UPDATE %1$s SET %2$s = %2$s::text::%3$s, or give the table another primary key"
                                    .formatted(table.name(), column.quoted(), column.baseType()));
                }
            }
        }
    }

    /** A move finds a table's rows by the key that it had at {@code start}. */
    public static void refuseLostKeys(Mapping group, Map<String, String> definitions, Refusals refusals) {
        for (MappedTable table : group.tables()) {
            RowKey.Choice key = Json.read(
                            definitions.getOrDefault(table.name(), rowDefinition(table, List.of())), Row.class)
                    .key();
            if (!key.shared()
                    && table.table().indexes().stream()
                            .noneMatch(index ->
                                    index.key() && Set.copyOf(key.columns()).equals(Set.copyOf(index.columns())))) {
                refusals.add(
                        "cannot_amend",
                        "the move tells the rows of " + table.name() + " apart by (" + String.join(", ", key.columns())
                                + "), which is no longer unique and NOT NULL",
                        "keep a unique index on those columns until contract, or run rollback --all and start again");
            }
        }
    }

    private static void refuseFlaw(Table table, Refusals refusals) {
        Table.Flaw flaw = flawOf(table);
        if (flaw != null) {
            refusals.add("unsupported_table", table.shortName() + " " + flaw.why(), flaw.next());
        }
    }

    private static Table.@Nullable Flaw flawOf(Table table) {
        return table.unsupported() == null && table.writable().isEmpty()
                ? new Table.Flaw("has no column that can be written", "give it one, or drop it")
                : table.unsupported();
    }

    /** The group as it is now. */
    Mapping resolve(LayoutResolver resolver) {
        Session session = resolver.session();
        List<Table> movable = Table.findAll(session, tableNames(session)).stream()
                .filter(table -> flawOf(table) == null)
                .toList();
        return mappingOf(resolver, movable, RowKey::choose);
    }

    /** The group as a move's {@link #rowDefinitions} have it, whatever tables and keys have come since. */
    public Mapping resolve(Session session, Names names, Map<String, String> definitions) {
        List<DropTarget> unseen = AgreedTables.in(session).unseen();
        List<Table> found = Table.findAll(session, definitions.keySet()).stream()
                .map(table -> table.without(unseen))
                .toList();
        if (found.size() < definitions.size()) {
            Set<String> missing = new TreeSet<>(definitions.keySet());
            found.forEach(table -> missing.remove(table.name()));
            throw ProblemException.refused(
                    "schema_changed",
                    "the moving group's " + String.join(", ", missing) + " is not here",
                    "make it again as it was, or run rollback --all");
        }
        return mappingOf(
                LayoutResolver.plain(session, names, Slicing.OF_A_GROUP.keyColumns()),
                found,
                table -> Json.read(Objects.requireNonNull(definitions.get(table.name())), Row.class)
                        .key());
    }

    private Mapping mappingOf(LayoutResolver resolver, List<Table> found, Function<Table, RowKey.Choice> keyOf) {
        if (found.isEmpty()) {
            throw ProblemException.refused("no_such_table", "the group has no table", "create its tables first");
        }
        List<MappedTable> tables = found.stream()
                .map(table -> {
                    RowKey.Choice key = keyOf.apply(table);
                    return new MappedTable(
                            table, TableSpec.Source.GROUP, key.columns(), table.writable(), "", key.shared());
                })
                .toList();
        Keys.useOwnOperators(
                resolver.session(),
                resolver.names(),
                found.stream().map(Table::name).toList());
        return new Mapping(
                layout,
                tables,
                tables.getFirst(),
                "",
                RECORD,
                List.of(),
                resolver.domains(found.stream().flatMap(table -> table.columns().stream())),
                Map.of());
    }

    /** What both stores of a move must agree on, for each table. */
    public static Map<String, String> rowDefinitions(Mapping group) {
        return group.tables().stream()
                .collect(Collectors.toMap(MappedTable::name, table -> rowDefinition(table, List.of())));
    }

    public static String rowDefinition(MappedTable table, List<String> withoutColumns) {
        List<Column> columns = table.stored().stream()
                .filter(column -> !withoutColumns.contains(column.name()))
                .toList();
        return Json.text(
                new Row(Sql.list(columns, Column::definition), new RowKey.Choice(table.key(), table.sharesKeys())));
    }
}
