package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Optional;

/**
 * Fills in respellings.sql, for the columns whose new type keeps each value but spells it in its own way: json that becomes jsonb, and a numeric with another
 * scale. That is what the change of type asks for, so the round trip compares their values.
 */
public record Respellings(Blueprint blueprint, RecordForm form) {
    public String function() {
        boolean any = blueprint.old().tables().stream()
                .anyMatch(table -> table.table().columns().stream().anyMatch(column -> isRespelled(table, column)));
        return blueprint
                .template()
                .with("sameValues", any ? valuesOf("(_a).") + " = " + valuesOf("(_b).") : "false")
                .render("codegen/record/respellings#function");
    }

    /** A value of the old table's column, without the spelling that its new type does not keep. */
    public String comparable(MappedTable table, Column column, String value) {
        return !isRespelled(table, column)
                ? value
                : (column.isJson() ? "(%s)::jsonb" : "trim_scale(%s)").formatted(value);
    }

    private String valuesOf(String record) {
        MappedTable root = blueprint.old().root();
        return "ROW(%s)::text"
                .formatted(Sql.list(
                        form.fields(),
                        field -> form.tableOf(field.name())
                                .map(table -> "ARRAY(SELECT ROW(%s)::text FROM unnest(%s) e)"
                                        .formatted(
                                                Sql.list(
                                                        RecordForm.columns(table),
                                                        column -> valueOf(table, column, "e.")),
                                                record + field.quoted()))
                                .orElseGet(() -> valueOf(root, field, record))));
    }

    private String valueOf(MappedTable table, Column column, String prefix) {
        String held = prefix + column.quoted();
        return isRespelled(table, column) ? valueOf(column, held) : held;
    }

    private static String valueOf(Column column, String held) {
        return column.isJson() ? held + "::jsonb" : "trim_scale(" + held + ")";
    }

    /** While the names are swapped, the old table's own spelling is no difference. A condition on the rows {@code w} and {@code h}. */
    Optional<String> differsWhileWaiting(MappedTable table, Column column) {
        return blueprint.swapped() && !blueprint.old().has(table.name()) && isRespelled(table, column)
                ? Optional.of(valueOf(column, "w." + column.quoted()) + " IS DISTINCT FROM "
                        + valueOf(column, "h." + column.quoted()))
                : Optional.empty();
    }

    /** A key's spelling is its record's name, so that must stay. */
    private boolean isRespelled(MappedTable table, Column column) {
        Blueprint.Migration migration = blueprint.migration();
        if (migration == null
                || migration.expansion().replacements().isEmpty()
                || table.identity().contains(column.name())) {
            return false;
        }
        String twin =
                Staging.traded(migration.expansion().replacements()).names().get(table.name());
        return blueprint.tables().stream()
                .filter(other -> other.name().equals(twin))
                .flatMap(next -> next.table().exactColumn(column.name()).stream())
                .anyMatch(next -> column.baseType().equals("json")
                        ? next.baseType().equals("jsonb")
                        : column.baseType().equals("numeric") && !next.type().equals(column.type()));
    }
}
