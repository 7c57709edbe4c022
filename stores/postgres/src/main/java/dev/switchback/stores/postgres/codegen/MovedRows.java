package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in moved_rows.sql, which captures the rows that move between a table's partitions. */
record MovedRows(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/moved_rows#";

    /** What the row triggers hear of a move. */
    static final List<TriggerEvent> EVENTS = List.of(TriggerEvent.DELETE, TriggerEvent.INSERT);

    String functions() {
        return blueprint.tables().stream().anyMatch(table -> table.table().partitioned())
                ? template().render(TEMPLATES + "functions")
                : "";
    }

    /** The statement triggers that {@link #byRow} relies on. */
    String following(MappedTable table) {
        String notStoring = new TrustCode(blueprint.keys().names()).notStoring();
        return ofPartitioned(
                table,
                Sql.join(
                        "",
                        List.of("before", "after"),
                        when -> TriggerCode.trigger(
                                template().with("table", table.name()),
                                "switchback_updating_" + when,
                                when + " UPDATE",
                                TriggerCode.STATEMENT,
                                notStoring,
                                "follow_update()")));
    }

    /** A trigger that calls the function for each row that leaves a partition, or for each that arrives. */
    String byRow(MappedTable table, String prefix, TriggerEvent event, String function) {
        SqlTemplate template = template().with("table", table.name()).with("tableName", Sql.literal(table.name()));
        return ofPartitioned(
                table,
                TriggerCode.trigger(
                        template,
                        prefix + "moved_" + event.word(),
                        "AFTER " + event,
                        TriggerCode.ROW,
                        template.render(TEMPLATES + (event == TriggerEvent.DELETE ? "leaves" : "arrives")),
                        function + "()"));
    }

    private String ofPartitioned(MappedTable table, String triggers) {
        return table.table().partitioned()
                ? template().with("triggers", Sql.literal(triggers)).render(TEMPLATES + "if_known") + "\n"
                : "";
    }

    private SqlTemplate template() {
        return blueprint.template().with("updating", blueprint.keys().names().setting("updating"));
    }
}
