package dev.switchback.stores.postgres.codegen.serve;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Fills in requested.sql. */
record RequestedRecord(Blueprint blueprint, LayoutCode layouts) {
    /** {@code held} is an expression for the record that a PUT replaces. */
    String statements(String held) {
        Mapping old = blueprint.old();
        List<String> keyFields = blueprint.keys().slicing().keyColumns();
        List<String> wholeFields =
                layouts.form().whole().stream().map(MappedTable::field).toList();
        String lessWholeFields = wholeFields.isEmpty() ? "" : " - " + Sql.textArray(wholeFields);
        SqlTemplate template = blueprint.template().with("fieldNames", Sql.textArray(Table.names(old.fields())));
        return template.with(
                        "isPlainPut",
                        wholeFields.isEmpty() && distinctChecks().isEmpty()
                                ? template.with("mayBeLossy", mayBeLossy())
                                        .render("codegen/serve/requested#is_plain_put")
                                : "false")
                .with("plainBody", readable(template, "_body", lossyFields()))
                .with(
                        "keyAsJson",
                        Sql.each(", ", keyFields.size(), i -> Sql.literal(keyFields.get(i)) + ", k.k" + (i + 1)))
                .with("recordHasKey", blueprint.keys().matches("_record.", keyFields))
                .with("defaults", defaults(keyFields))
                .with("lessWholeFields", lessWholeFields)
                // Only a type that JSON may not tell all of can hide a domain.
                .with(
                        "populate",
                        lossyFields().isEmpty()
                                ? "jsonb_populate_record"
                                : blueprint.template().fill("${code}.populate"))
                .with("findUnchanged", findUnchanged(held))
                .with(
                        "readableBody",
                        readable(
                                blueprint.template(),
                                "_body" + lessWholeFields + (lossyFields().isEmpty() ? "" : " - _unchanged"),
                                lossyFields()))
                .with("exactValues", exactValues())
                .with("requestedRows", Sql.lines(requestedRows(), RequestedRows::statements))
                .with("distinctChecks", distinctChecks())
                .with("patchTargets", patchTargets())
                .render("codegen/serve/requested#requesting");
    }

    private List<RequestedRows> requestedRows() {
        return layouts.form().whole().stream()
                .map(table -> new RequestedRows(blueprint, layouts.form(), table))
                .toList();
    }

    /** The branches of a CASE over the fields that may be objects. The others are left alone, since jsonb may not hold them. */
    private String patchTargets() {
        return Sql.lines(
                lossyFields(),
                field -> "WHEN key = " + Sql.literal(field.name()) + " THEN to_jsonb(_current." + field.quoted() + ")");
    }

    private String defaults(List<String> keyFields) {
        List<String> assignments = new ArrayList<>();
        for (int i = 0; i < blueprint.fields().size(); i++) {
            Field field = blueprint.fields().get(i);
            if (field.defaultValue() != null && !keyFields.contains(field.name())) {
                Column column = blueprint.old().fields().get(i);
                assignments.add(new SqlTemplate()
                        .with("name", Sql.literal(field.name()))
                        .with(
                                "value",
                                OwnZone.evaluated(
                                                blueprint.keys().names(),
                                                field.defaultValue(),
                                                layouts.form().typeOf(column))
                                        + (column.fitsJson()
                                                        || layouts.form()
                                                                .tableOf(field.name())
                                                                .isPresent()
                                                ? ""
                                                : "::text"))
                        .render("codegen/serve/requested#default"));
            }
        }
        return String.join("\n", assignments);
    }

    /** Any other array of a mapped layout is compared when it is read back. */
    private String distinctChecks() {
        Mapping old = blueprint.old();
        return Sql.lines(
                old.adopted()
                        ? old.tables().stream()
                                .filter(table -> table.source() == TableSpec.Source.ARRAY)
                                .toList()
                        : layouts.form().whole(),
                table -> layouts.scopeOf(table)
                        .with("name", Sql.literal(table.field()))
                        .with("identity", Sql.columns("t.", table.identity()))
                        .with("wanted", layouts.rowsOf(table, "_record"))
                        .render("codegen/serve/requested#distinct_elements"));
    }

    /** An expression: these fields of a body, with each hstore among them as its type reads it. */
    static String readable(SqlTemplate template, String fields, List<Column> columns) {
        List<String> hstores = Table.names(columns.stream()
                .filter(column -> column.baseType().matches("(.+\\.)?hstore(\\[])?"))
                .toList());
        return hstores.isEmpty()
                ? fields
                : template.get("code") + ".with_hstore_texts(" + fields + ", " + Sql.textArray(hstores) + ")";
    }

    /** The fields that JSON may not tell all of, but for those that hold a table's rows. */
    private List<Column> lossyFields() {
        return blueprint.old().fields().stream()
                .filter(field -> !field.fitsJson()
                        && layouts.form().tableOf(field.name()).isEmpty())
                .toList();
    }

    private String mayBeLossy() {
        return lossyFields().isEmpty()
                ? "false"
                : Sql.join(
                        " OR ",
                        lossyFields(),
                        field -> "jsonb_typeof(_body -> " + Sql.literal(field.name()) + ") IN "
                                + switch (field.baseType()) {
                                    case "jsonb" -> "('null')";
                                    case "json" -> "('null', 'array', 'object', 'string', 'number')";
                                    default -> "('array', 'object')";
                                });
    }

    private String findUnchanged(String held) {
        if (lossyFields().isEmpty()) {
            return "";
        }
        return blueprint
                .template()
                .with("held", held)
                .with("mayBeLossy", mayBeLossy())
                .with("comparisons", Sql.lines(lossyFields(), field -> render("is_unchanged", field)))
                .render("codegen/serve/requested#find_unchanged");
    }

    /** Statements for what {@code jsonb_populate_record} cannot give. */
    private String exactValues() {
        return Sql.script(lossyFields().stream()
                .flatMap(field -> Stream.of(
                        field.isJson()
                                        && !blueprint
                                                .keys()
                                                .slicing()
                                                .keyColumns()
                                                .contains(field.name())
                                ? render("json_default", field)
                                : "",
                        field.isJson() && isNotNullInRoot(field) ? render("json_null", field) : "",
                        render("keep_unchanged", field)))
                .toList());
    }

    private boolean isNotNullInRoot(Column field) {
        MappedTable root = blueprint.old().root();
        return root.source() == TableSpec.Source.COLUMNS
                && root.table()
                        .exactColumn(field.name())
                        .filter(Column::notNull)
                        .isPresent();
    }

    private String render(String section, Column field) {
        return blueprint
                .template()
                .with("name", Sql.literal(field.name()))
                .with("field", field.quoted())
                .render("codegen/serve/requested#" + section);
    }
}
