package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.QueryDescriber;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.blueprint.Triggers;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills the old-only columns of a row that is inserted into a kept root as the new layout has it. */
public record FillCode(Blueprint blueprint) {
    public String function(Session session, LayoutCode layouts) {
        Blueprint.Migration migration = blueprint.migration();
        return migration == null || filledColumns().isEmpty() ? "" : fill(session, layouts, migration.next());
    }

    String trigger() {
        if (filledColumns().isEmpty()) {
            return "";
        }
        SqlTemplate template = blueprint.template();
        String noneGiven = "(" + template.render("codegen/capture/written#gave_old_only") + ") IS NOT TRUE";
        return Triggers.create(
                template.with("table", blueprint.old().root().name()),
                "switchback_fill",
                "BEFORE INSERT",
                Triggers.ROW,
                "(" + leavesOut("NEW.") + " OR " + noneGiven + ") AND "
                        + new TrustCode(blueprint.keys().names()).notStoring(),
                "fill()");
    }

    /** A condition: the column holds something other than what an insert that left it out would give. */
    public static String isNotDefault(String prefix, Column column) {
        String value = column.defaultValue() == null || column.defaultValue().contains("nextval(")
                ? "NULL"
                : column.defaultValue();
        return "%s::text IS DISTINCT FROM (%s)::%s::text"
                .formatted(
                        prefix + column.quoted(),
                        value,
                        column.baseType().equals("numeric") ? column.type() : column.baseType());
    }

    /** A condition: the row {@code t} holds something of its own in a column that only the old layout has. */
    static String givesOldOnly(Blueprint blueprint, MappedTable table) {
        return Sql.join(" OR ", blueprint.oldOnlyColumns(table), column -> isNotDefault("t.", column));
    }

    private String leavesOut(String prefix) {
        return Sql.join(" OR ", filledColumns(), column -> prefix + column.quoted() + " IS NULL");
    }

    private String fill(Session session, LayoutCode layouts, Mapping next) {
        SqlTemplate template = blueprint.template();
        MappedTable root = blueprint.old().root();
        String schema = root.table().schema();
        String query =
                new QueryDescriber(session, blueprint.keys().names(), "record", next.query()).unqualified(schema);
        PinnedViews pins = blueprint.pins();
        String row = pins.rows(root, "(SELECT NEW.*)");
        List<MappedTable> read = next.tables().stream()
                .filter(table -> table.table().schema().equals(schema))
                .toList();
        return template.with(
                        "tables",
                        Sql.list(
                                read,
                                table -> "%s AS NOT MATERIALIZED (SELECT %s FROM %s t)"
                                        .formatted(
                                                Sql.identifier(table.table().shortName()),
                                                Sql.columns("", PinnedViews.namesOf(table)),
                                                table.name().equals(root.name()) ? row : pins.table(table))))
                .with("path", SearchPath.followedBy(session, schema))
                .with("loadOne", layouts.loadOneShown(query))
                .with("key", pins.keyOf(root, "NEW"))
                .with("givesOldOnly", "(SELECT %s FROM %s t)".formatted(givesOldOnly(blueprint, root), row))
                .with("leavesOut", "SELECT %s FROM %s t".formatted(leavesOut("t."), row))
                .with(
                        "assignments",
                        Sql.lines(
                                filledColumns(),
                                column -> template.with("column", column.quoted())
                                        .with("columnName", Sql.literal(column.name()))
                                        .with("place", root.table().columns().indexOf(column) + 1)
                                        .with("row", row)
                                        .render("codegen/capture/triggers#fill_column")))
                .render("codegen/capture/triggers#fill");
    }

    /** The kept root's old-only columns that an insert must give. */
    public List<Column> filledColumns() {
        MappedTable root = blueprint.old().root();
        return blueprint.isDropped(root) || root.source() != TableSpec.Source.COLUMNS
                ? List.of()
                : blueprint.oldOnlyColumns(root).stream()
                        .filter(column -> column.notNull() && column.defaultValue() == null)
                        .toList();
    }
}
