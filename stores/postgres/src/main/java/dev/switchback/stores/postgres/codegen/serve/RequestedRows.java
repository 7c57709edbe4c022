package dev.switchback.stores.postgres.codegen.serve;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** The SQL that makes a further table's rows, in the record's own form, from the array in a routed write's body. */
record RequestedRows(Blueprint blueprint, RecordForm form, MappedTable table) {

    String statements() {
        List<Column> columns = RecordForm.columns(table);
        SqlTemplate template = named().with("rowType", form.rowType(table))
                .with("definition", form.rowDefinition(table))
                .with("columns", Sql.columns("c.", Table.names(columns)));
        return withElementChecks(template, form, table, "k.", blueprint.keys().parts())
                .with("values", Sql.list(columns, this::value))
                .with("parsed", columns.isEmpty() ? "(SELECT) x" : parsed(template))
                .render("codegen/blueprint/record_form#requested_rows");
    }

    /** Adds what it takes to refuse an element with an unknown field, or with a key other than the one in these variables. */
    static SqlTemplate withElementChecks(
            SqlTemplate template, RecordForm form, MappedTable table, String prefix, List<String> key) {
        return template.with(
                        "columnNames", Sql.textArray(Table.names(table.table().columns())))
                .with("keyDefinition", definitions(form, table, table.key()))
                .with(
                        "sameKey",
                        Sql.each(
                                " AND ",
                                key.size(),
                                i -> "coalesce(x.%s = %s%s, true)"
                                        .formatted(
                                                Sql.identifier(table.key().get(i)),
                                                prefix,
                                                Sql.identifier(key.get(i)))));
    }

    private String parsed(SqlTemplate template) {
        if (RecordForm.fitsJson(table)) {
            return template.render("codegen/blueprint/record_form#parsed");
        }
        List<String> own =
                table.identity().subList(table.key().size(), table.identity().size());
        return template.with("ownKeyDefinition", definitions(form, table, table.identity()))
                .with(
                        "readableElement",
                        RequestedRecord.readable(template, "e.element - same.names", RecordForm.columns(table)))
                .with("table", blueprint.pins().table(table))
                .with(
                        "matches",
                        blueprint.keys().matches("c.", table.key())
                                + Sql.join("", own, name -> " AND c.%s = own.%1$s".formatted(Sql.identifier(name))))
                .render("codegen/blueprint/record_form#parsed_over_held");
    }

    private String value(Column column) {
        // Where SQL's null cannot be meant, JSON's is.
        String given = column.isJson() && column.notNull()
                ? "coalesce(x." + column.quoted() + ", 'null')"
                : "x." + column.quoted();
        String absent = column.defaultValue() == null
                ? ""
                : " ELSE " + OwnZone.evaluated(blueprint.keys().names(), column.defaultValue(), form.typeOf(column))
                        + form.asText(column).map("::"::concat).orElse("");
        return "CASE WHEN e.element ? " + Sql.literal(column.name()) + " THEN " + given + absent + " END";
    }

    private static String definitions(RecordForm form, MappedTable table, List<String> columns) {
        return Sql.list(columns, name -> form.definition(table.table().column(name)));
    }

    private SqlTemplate named() {
        String field = table.field();
        return blueprint.template().with("field", Sql.identifier(field)).with("name", Sql.literal(field));
    }
}
