package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Conversions;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The types in which our functions hold a record, and in which it travels between stores. Where they differ from the
 * fields that a plan's SQL is shown, it is because those would lose something. Fills in record_form.sql.
 *
 * @param schema where its types are made
 * @param fields as they are shown
 * @param whole the further tables that every layout has whole, whose rows the record holds as they are
 * @param exact false in a move that was designed before there was this form, which keeps the one that its stores agree on
 * @param domains the type under each. Our own types have those, so that only a table runs a domain's checks.
 * @param enums those that are held as text, so that no type of ours keeps the application from dropping one
 */
public record RecordForm(
        String schema,
        List<String> keyFields,
        List<Column> fields,
        List<MappedTable> whole,
        boolean exact,
        Conversions conversions,
        Map<String, String> domains,
        Map<String, String> enums) {

    /** Two stores may spell money differently. Clients see it as their own store does, so only what travels has this setting. */
    public static final String MONEY = "lc_monetary = 'C'";

    /** The order of jsonb's keys. Two stores may have their columns in different orders. */
    private static final Comparator<Column> BY_NAME = Comparator.comparingInt(
                    (Column column) -> column.name().getBytes(StandardCharsets.UTF_8).length)
            .thenComparing(Column::name);

    /** Of a layout that has no other beside it. */
    public static RecordForm alone(String schema, List<String> keyFields, Mapping only) {
        return new RecordForm(
                schema,
                keyFields,
                only.fields(),
                tables(only, only.wholeFields()),
                true,
                Conversions.NONE,
                Map.of(),
                Map.of());
    }

    public static RecordForm of(Blueprint blueprint) {
        Mapping old = blueprint.old();
        Move move = blueprint.move();
        Blueprint.Migration migration = blueprint.migration();
        MoveSchema design = move == null ? null : move.transplant();
        List<MappedTable> whole = tables(
                old,
                design == null
                        ? old.wholeFields()
                        : List.copyOf(design.wholeRows().keySet()));
        Map<String, String> domains = new HashMap<>(old.domains());
        if (migration != null) {
            domains.putAll(migration.next().domains());
        }
        return new RecordForm(
                blueprint.keys().names().code(),
                blueprint.keys().slicing().keyColumns(),
                old.fields(),
                whole.stream()
                        .filter(table -> migration == null || hasWhole(migration.next(), table))
                        .toList(),
                design == null || design.isExact(),
                migration == null
                        ? Conversions.NONE
                        : new Conversions(migration.expansion().replacements()),
                domains,
                blueprint.next() == null && old.adopted() ? old.enums() : Map.of());
    }

    private static boolean hasWhole(Mapping next, MappedTable table) {
        return tables(next, next.wholeFields()).stream()
                .anyMatch(other -> other.field().equals(table.field())
                        && Table.names(other.table().columns()).containsAll(Table.names(columns(table))));
    }

    private static List<MappedTable> tables(Mapping mapping, List<String> fields) {
        return mapping.tables().stream()
                .filter(table -> table.source() == TableSpec.Source.ARRAY && fields.contains(table.field()))
                .toList();
    }

    /** Those of a row in a record, which has the record's key already. */
    public static List<Column> columns(MappedTable table) {
        return table.table().columns().stream()
                .filter(column -> !table.key().contains(column.name()))
                .sorted(BY_NAME)
                .toList();
    }

    /** The table whose rows this field holds as they are. */
    public Optional<MappedTable> tableOf(String field) {
        return whole.stream().filter(table -> table.field().equals(field)).findFirst();
    }

    /** Takes a table of either layout. */
    public boolean holds(MappedTable table) {
        return table.source() == TableSpec.Source.ARRAY
                && tableOf(table.field()).isPresent();
    }

    public String rowType(MappedTable table) {
        return schema + "." + rowTypeName(table);
    }

    /** The same in every generation of the functions, and short enough whatever the table is called. */
    public static String rowTypeName(MappedTable table) {
        byte[] name = table.field().getBytes(StandardCharsets.UTF_8);
        return Sql.identifier("rows_" + UUID.nameUUIDFromBytes(name));
    }

    /** What both stores of a move must agree on. */
    public static Map<String, String> rowDefinitions(Blueprint blueprint) {
        return blueprint.isOfAGroup()
                ? Group.rowDefinitions(blueprint.old())
                : of(blueprint).rowDefinitions();
    }

    /** What both stores must agree on, for each field that holds rows. */
    public Map<String, String> rowDefinitions() {
        return whole.stream()
                .collect(Collectors.toMap(
                        MappedTable::field,
                        table -> Sql.list(columns(table), column -> carried(column, column.definition()))));
    }

    public String rowDefinition(MappedTable table) {
        return Sql.list(columns(table), this::carried);
    }

    public String rowTypes() {
        return Sql.lines(whole, table -> "CREATE TYPE " + rowType(table) + " AS (" + rowDefinition(table) + ");");
    }

    /** The statements that must come before anything that names a record. */
    public String types() {
        return new SqlTemplate()
                .with("code", schema)
                .with("rowTypes", rowTypes())
                .with("shownDefinition", Sql.list(fields, this::definition))
                .with(
                        "showEnums",
                        Sql.join(
                                "",
                                fields,
                                field -> isHeldAsLabel(field)
                                        ? "ALTER TYPE %s.shown ALTER ATTRIBUTE %s TYPE %s;"
                                                .formatted(schema, field.quoted(), field.type())
                                        : ""))
                .render("codegen/blueprint/record_form#types");
    }

    /** The settings of a function that reads or writes records as they travel. */
    public String pinned(SqlTemplate template) {
        return template.get("pinned") + (exact ? " SET " + MONEY : "");
    }

    public String definition() {
        return Sql.list(
                fields,
                field -> tableOf(field.name())
                        .map(table -> field.quoted() + " " + rowType(table) + "[]")
                        .orElseGet(() -> carried(field)));
    }

    /** A query for the layout's records. The server leaves out the work for the jsonb arrays, since nothing reads them. */
    public String query(Mapping mapping) {
        String list = eachField(
                field -> tableOf(field.name())
                        .map(table -> rowsOf(table, mapping))
                        .orElseGet(() -> "r." + field.quoted()
                                + asText(field).map("::"::concat).orElse("")),
                true);
        return "SELECT " + list + " FROM (\n" + mapping.query() + "\n) r";
    }

    /** The fields of the record {@code r} as a plan's SQL sees them, with their names if they are to be selected. */
    public String shown(boolean named) {
        return eachField(
                field -> {
                    String value = "r." + field.quoted();
                    return tableOf(field.name())
                            .map(table -> (fitsJson(table) ? "to_jsonb" : schema + ".as_jsonb") + "(" + value + ")")
                            .orElseGet(() ->
                                    asText(field).isPresent() ? value + "::" + typeOf(field) : stored("r.", field));
                },
                named);
    }

    /** A query over records in this form, named {@code record}, for the rows of a table that it {@link #holds}. */
    public String rows(MappedTable table) {
        List<String> held = Table.names(columns(tableOf(table.field()).orElseThrow()));
        return new SqlTemplate()
                .with("field", Sql.identifier(table.field()))
                .with("columns", Sql.list(table.stored(), column -> {
                    int keyPart = table.key().indexOf(column.name());
                    String value = keyPart >= 0
                            ? "r." + Sql.identifier(keyFields.get(keyPart))
                            : held.contains(column.name())
                                    ? "e." + column.quoted()
                                    : Objects.requireNonNullElse(column.defaultValue(), "NULL");
                    return value + " AS " + column.quoted();
                }))
                .render("codegen/blueprint/record_form#rows_of_field");
    }

    public static boolean fitsJson(MappedTable table) {
        return table.table().columns().stream().allMatch(Column::fitsJson);
    }

    /** In the old table's order and types, which the layout's own may have changed. */
    private String rowsOf(MappedTable old, Mapping mapping) {
        MappedTable own = tables(mapping, List.of(old.field())).getFirst();
        List<Column> order = MappedTable.ownKey(old.table()).stream()
                .map(old.table()::column)
                .toList();
        return new SqlTemplate()
                .with(
                        "columns",
                        Sql.list(
                                columns(old),
                                column -> own.equals(old)
                                        ? "c." + column.quoted()
                                        : conversions.convert(own.name(), column, "c." + column.quoted())))
                .with("rowType", rowType(old))
                .with("table", own.name())
                .with("matches", "(" + Sql.columns("c.", own.key()) + ") = (" + Sql.columns("r.", keyFields) + ")")
                .with(
                        "order",
                        Sql.list(
                                order,
                                column -> "c." + column.quoted()
                                        + (own.equals(old) || old.key().contains(column.name())
                                                ? ""
                                                : "::" + column.type() + column.collate())))
                .render("codegen/blueprint/record_form#rows_of_table");
    }

    private String eachField(Function<Column, String> value, boolean named) {
        return Sql.list(fields, field -> value.apply(field) + (named ? " AS " + field.quoted() : ""));
    }

    /** The type in which our functions hold the column's values. */
    public String typeOf(Column column) {
        return enums.getOrDefault(column.type(), domains.getOrDefault(column.type(), column.type()));
    }

    public boolean isHeldAsLabel(Column column) {
        return enums.containsKey(column.type());
    }

    /** An expression: the column of our row with this prefix, as its table takes it. */
    public String stored(String prefix, Column column) {
        return prefix + column.quoted() + (isHeldAsLabel(column) ? "::" + column.type() : "");
    }

    public String stored(String prefix, List<Column> columns) {
        return Sql.list(columns, column -> stored(prefix, column));
    }

    /** An index's SQL must be shown the real types. This is for the transaction that makes the feed, or the functions beside one. */
    public static void showEnums(Session session, Names names) {
        String function = names.code() + ".show_enums";
        if (session.isTrue("SELECT to_regproc(?) IS NOT NULL", function)) {
            session.execute("SELECT " + function + "()");
        }
    }

    public String definition(Column column) {
        return column.quoted() + " " + typeOf(column) + column.collate();
    }

    /** An expression: the column of the row with this prefix, in that type and under its own name. */
    public String selected(String prefix, Column column) {
        return prefix
                + column.quoted()
                + (!typeOf(column).equals(column.type()) ? "::" + typeOf(column) + " AS " + column.quoted() : "");
    }

    public String carried(Column column) {
        return carried(column, definition(column));
    }

    private String carried(Column column, String otherwise) {
        return asText(column).map(type -> column.quoted() + " " + type).orElse(otherwise);
    }

    /** The output of xml leaves out its declaration, and a cast to text does not. */
    public Optional<String> asText(Column column) {
        return exact && List.of("xml", "xml[]").contains(column.baseType())
                ? Optional.of(column.baseType().replace("xml", "text"))
                : Optional.empty();
    }
}
