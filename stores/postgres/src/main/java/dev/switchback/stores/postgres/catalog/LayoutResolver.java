package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.catalog.Table.ForeignKey;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a layout's tables in the catalog, and writes the queries that an adopted table needs none given for.
 *
 * @param doomed columns that a migration will drop, which its new layout does not store
 * @param heldBack foreign keys that are not in the catalog until the copy ends
 */
public record LayoutResolver(
        Session session, Names names, List<String> keyFields, List<DropTarget> doomed, List<ForeignKey> heldBack) {

    public static LayoutResolver plain(Session session, Names names, List<String> keyFields) {
        return new LayoutResolver(session, names, keyFields, List.of(), List.of());
    }

    private record Found(TableSpec spec, Table table, List<String> key) {}

    /** {@code record} gives the record's fields where they are another layout's; otherwise this layout defines them. */
    public Mapping resolve(Layout layout, @Nullable List<Column> record) {
        if (layout.holdsAGroup()) {
            return new Group(layout).resolve(this);
        }
        AgreedTables agreed = AgreedTables.in(session);
        List<Found> found =
                layout.tables().stream().map(spec -> find(spec, agreed)).toList();
        Keys.useOwnOperators(
                session, names, found.stream().map(each -> each.table().name()).toList());
        Found root = found.stream()
                .filter(each -> each.spec().source() != TableSpec.Source.ARRAY
                        && each.table().isUniqueOn(each.key()))
                .findFirst()
                .or(() -> found.stream()
                        .filter(each -> MappedTable.hasOneRowPerRecord(
                                each.table(), each.spec().source(), each.key()))
                        .findFirst())
                .orElseThrow(() -> ProblemException.refused(
                        "no_key",
                        "no table of the layout has exactly one row for each record",
                        found.getFirst().table().partitioned()
                                ? "put every column of the primary key of "
                                        + found.getFirst().table().shortName()
                                        + " in its record_key; a new table may leave out its partition columns if it has no rows query"
                                : "give " + found.getFirst().table().shortName() + " a primary key on its record_key"));
        List<Found> whole = leftOut(layout, found, root, agreed);
        String query = agreed.queryOf(layout).orElseGet(() -> recordQuery(layout, whole, root));
        List<Column> fields = fieldsOf(query, agreed);
        List<MappedTable> tables = found.stream()
                .map(each -> map(each, record == null ? fields : record))
                .toList();
        MappedTable mappedRoot = tables.get(found.indexOf(root));
        return new Mapping(
                layout,
                parentsFirst(mappedRoot, tables),
                mappedRoot,
                query,
                fields,
                whole.stream().map(each -> each.table().shortName()).toList(),
                domains(Stream.of(
                                fields.stream(),
                                Stream.ofNullable(record).flatMap(List::stream),
                                tables.stream().flatMap(each -> each.table().columns().stream()))
                        .flatMap(columns -> columns)),
                enums(tables));
    }

    Map<String, String> domains(Stream<Column> columns) {
        Object types = columns.map(Column::type).distinct().toArray(String[]::new);
        return pairs("catalog/catalog#domains", types);
    }

    private Map<String, String> enums(List<MappedTable> tables) {
        String[] types = tables.stream()
                .flatMap(each -> each.table().columns().stream())
                .filter(column -> !column.fitsJson())
                .map(Column::type)
                .distinct()
                .toArray(String[]::new);
        return types.length == 0
                ? Map.of()
                : pairs(
                        "catalog/catalog#enums",
                        types,
                        tables.stream().map(MappedTable::name).toArray(String[]::new));
    }

    private Map<String, String> pairs(String template, Object... parameters) {
        return session
                .query(
                        new SqlTemplate().render(template),
                        row -> Map.entry(row.getString(1), row.getString(2)),
                        parameters)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private List<Column> fieldsOf(String query, AgreedTables agreed) {
        return agreed.traded()
                .asking(session, query, now -> new QueryDescriber(session, names, "record", now).columns());
    }

    private Found find(TableSpec spec, AgreedTables agreed) {
        Table table = agreed.of(Table.require(session, spec.name())).without(doomed);
        Table.Flaw flaw = table.unsupported();
        if (flaw != null) {
            throw ProblemException.refused("unsupported_table", table.shortName() + " " + flaw.why(), flaw.next());
        }
        if (spec.recordKey().size() != keyFields.size()) {
            throw ProblemException.refused(
                    "bad_record_key",
                    "the record_key of " + spec.name() + " has "
                            + spec.recordKey().size() + " columns",
                    "name one for each of " + keyFields);
        }
        return new Found(spec, table, table.recordKey(spec));
    }

    /** A plan's query need not spell out the array of a table that it keeps whole. */
    private List<Found> leftOut(Layout layout, List<Found> tables, Found root, AgreedTables agreed) {
        String given = layout.record();
        if (given == null) {
            tables.stream().filter(each -> !each.equals(root)).forEach(child -> requireFreeField(root, child));
        }
        List<String> present = given == null ? List.of() : Table.names(fieldsOf(given, agreed));
        if (given != null && !present.containsAll(keyFields)) {
            throw ProblemException.refused(
                    "no_round_trip", "record does not give the key " + keyFields, "select it under those names");
        }
        return tables.stream()
                .filter(each -> each.spec().source() == TableSpec.Source.ARRAY
                        && doomed.stream()
                                .noneMatch(column ->
                                        column.table().equals(each.table().name()))
                        && !present.contains(each.table().shortName()))
                .toList();
    }

    private String recordQuery(Layout layout, List<Found> whole, Found root) {
        String given = layout.record();
        String base = given != null
                ? given
                : "SELECT " + Sql.columns("", Table.names(root.table().columns())) + " FROM "
                        + root.table().name();
        String arrays = whole.stream()
                .map(each -> ",\n" + arrayOfRows(each) + " AS "
                        + Sql.identifier(each.table().shortName()))
                .collect(Collectors.joining());
        return arrays.isEmpty() ? base : "SELECT r.*" + arrays + " FROM (\n" + base + "\n) r";
    }

    private static void requireFreeField(Found root, Found child) {
        String field = child.table().shortName();
        if (root.table().exactColumn(field).isPresent()) {
            throw ProblemException.refused(
                    "unsupported_table",
                    "the table " + field + " and the column " + root.table().shortName() + "." + field
                            + " would be one field of the record",
                    "rename one of them, or leave the table out of the dataset");
        }
    }

    private String arrayOfRows(Found child) {
        List<String> shown = Table.names(child.table().columns()).stream()
                .filter(name -> !child.key().contains(name))
                .toList();
        return new SqlTemplate()
                .with("table", child.table().name())
                .with("columns", Sql.columns("c.", shown))
                .with("order", Sql.columns("c.", MappedTable.ownKey(child.table())))
                .with("matches", "(" + Sql.columns("c.", child.key()) + ") = (" + Sql.columns("r.", keyFields) + ")")
                .render("codegen/record/layout#array_of_rows");
    }

    private MappedTable map(Found found, List<Column> record) {
        List<Column> writable = found.table().writable();
        String rows = switch (found.spec().source()) {
            case QUERY -> Objects.requireNonNull(found.spec().rows());
            case COLUMNS ->
                "SELECT "
                        + Sql.columns(
                                "",
                                Table.names(record).stream()
                                        .filter(Table.names(writable)::contains)
                                        .toList()) + " FROM record";
            case ARRAY -> rowsOfArray(found, writable);
            case GROUP -> throw new IllegalArgumentException("a group maps nothing");
        };
        List<String> given = Table.names(QueryDescriber.overRecord(
                        session, names, "rows of " + found.spec().name(), record, rows)
                .columns());
        MappedTable mapped = new MappedTable(
                found.table(),
                found.spec().source(),
                found.key(),
                writable.stream()
                        .filter(column -> given.contains(column.name()))
                        .toList(),
                rows);
        if (!mapped.storedNames().containsAll(mapped.identity())) {
            throw ProblemException.refused(
                    "no_round_trip",
                    "the rows of " + found.spec().name() + " do not give its key " + mapped.identity(),
                    "select those columns by name; none of them can be generated or dropped");
        }
        return mapped;
    }

    private String rowsOfArray(Found child, List<Column> writable) {
        return new SqlTemplate()
                .with("field", Sql.identifier(child.table().shortName()))
                .with("definition", Sql.list(writable, column -> column.quoted() + " " + column.type()))
                .with("columns", Sql.list(writable, column -> valueInElement(child, column) + " AS " + column.quoted()))
                .render("codegen/record/layout#rows_of_array");
    }

    private String valueInElement(Found child, Column column) {
        int keyPart = child.key().indexOf(column.name());
        if (keyPart >= 0) {
            return "r." + Sql.identifier(keyFields.get(keyPart));
        }
        String name = Sql.literal(column.name());
        // Where SQL's null cannot be meant, JSON's is.
        String given = column.isJson() && column.notNull()
                ? "(e.element -> " + name + ")::" + column.type()
                : "x." + column.quoted();
        return column.defaultValue() == null
                ? given
                : "CASE WHEN e.element ? %s THEN %s ELSE (%s)::%s END"
                        .formatted(name, given, column.defaultValue(), column.type());
    }

    private List<MappedTable> parentsFirst(MappedTable root, List<MappedTable> tables) {
        List<MappedTable> left = new ArrayList<>(tables);
        left.remove(root);
        left.addFirst(root);
        List<MappedTable> ordered = new ArrayList<>();
        while (!left.isEmpty()) {
            MappedTable next = left.stream()
                    .filter(table -> left.stream().noneMatch(other -> !other.equals(table) && refersTo(table, other)))
                    .findFirst()
                    .orElse(left.getFirst());
            left.remove(next);
            ordered.add(next);
        }
        return ordered;
    }

    private boolean refersTo(MappedTable child, MappedTable parent) {
        return Stream.concat(child.table().foreignKeys().stream(), heldBack.stream())
                .anyMatch(
                        key -> key.table().equals(child.name()) && key.parent().equals(parent.name()));
    }
}
