package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.Triggers;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in moved_rows.sql, which captures the rows that move between a table's partitions. */
public record MovedRows(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/capture/moved_rows#";

    /** What the row triggers hear of a move. */
    static final List<TriggerEvent> EVENTS = List.of(TriggerEvent.DELETE, TriggerEvent.INSERT);

    public String functions() {
        boolean partitioned =
                blueprint.tables().stream().anyMatch(table -> table.table().partitioned());
        return template().render(TEMPLATES + "ends_a_move")
                + (partitioned ? "\n" + template().render(TEMPLATES + "functions") : "");
    }

    /** The statement triggers that {@link #byRow} relies on. */
    String following(MappedTable table) {
        return ofPartitioned(
                table,
                "follow_update",
                Sql.join(
                        "",
                        List.of("before", "after"),
                        when -> Triggers.create(
                                template().with("table", table.name()),
                                "switchback_updating_" + when,
                                when + " UPDATE",
                                Triggers.STATEMENT,
                                template().get("notStoring"),
                                "follow_update()")));
    }

    /** A trigger that calls the function for each row that leaves a partition, or for each that arrives. */
    String byRow(MappedTable table, String prefix, TriggerEvent event, String function) {
        return ofPartitioned(table, "follow_update", rowTrigger(table, prefix, "", event, function));
    }

    /** The triggers that call the function for the moves which {@link #byRow}'s were not told of. */
    String ofStrays(MappedTable table, String function) {
        return ofPartitioned(
                table,
                "is_stray",
                Sql.join("", EVENTS, event -> rowTrigger(table, "switchback_", "stray_", event, function)));
    }

    private String rowTrigger(MappedTable table, String prefix, String kind, TriggerEvent event, String function) {
        SqlTemplate template = template().with("table", table.name()).with("tableName", Sql.literal(table.name()));
        return Triggers.create(
                template,
                prefix + "moved_" + kind + event.word(),
                "AFTER " + event,
                Triggers.ROW,
                template.render(TEMPLATES + kind + (event == TriggerEvent.DELETE ? "leaves" : "arrives")),
                function + "()");
    }

    private String ofPartitioned(MappedTable table, String neededFunction, String triggers) {
        return table.table().partitioned()
                ? template()
                                .with("needed", neededFunction)
                                .with("triggers", Sql.literal(triggers))
                                .render(TEMPLATES + "if_known")
                        + "\n"
                : "";
    }

    private SqlTemplate template() {
        return blueprint
                .template()
                .with("updating", blueprint.keys().names().setting("updating"))
                .with("notStoring", new TrustCode(blueprint.keys().names()).notStoring());
    }
}
