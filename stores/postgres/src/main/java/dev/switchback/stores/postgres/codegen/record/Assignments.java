package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;

/** The SET list of an UPDATE that names every column, and yet stores no large value again that stays as it is. */
public final class Assignments {
    /** Those whose values are too small to be kept apart from their row, or all but always. */
    private static final Set<String> SMALL_TYPES = Set.of(
            "smallint",
            "integer",
            "bigint",
            "numeric",
            "real",
            "double precision",
            "boolean",
            "uuid",
            "date",
            "interval",
            "timestamp with time zone",
            "timestamp without time zone");

    private Assignments() {}

    /** Gives the row {@code t} the values with this prefix. */
    public static String of(RecordForm form, List<Column> columns, String prefix) {
        return Sql.list(columns, column -> column.quoted() + " = " + value(form, column, form.stored(prefix, column)));
    }

    private static String value(RecordForm form, Column column, String given) {
        if (SMALL_TYPES.contains(column.baseType()) || form.isHeldAsLabel(column)) {
            return given;
        }
        return new SqlTemplate()
                .with("held", "t." + column.quoted())
                .with("type", form.typeOf(column))
                .with("collate", column.collate())
                .with("given", given)
                .render("codegen/record/store#" + (column.equalsExactly() ? "held_if_equal" : "held_if_identical"));
    }
}
