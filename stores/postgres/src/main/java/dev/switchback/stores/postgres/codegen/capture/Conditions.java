package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.Triggers;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in conditions.sql. */
record Conditions(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/capture/conditions#";

    /** A statement that makes them, unless they are there. */
    String functions() {
        SqlTemplate template = blueprint.keys().names().template();
        String functions = template.render(TEMPLATES + "shared") + "\n"
                + Sql.lines(
                        blueprint.isOfAGroup() ? List.of() : blueprint.tables(),
                        table -> scopeOf(table).render(TEMPLATES + "of_table"));
        // They go inside a block that has the usual quote.
        return template.with("functions", Sql.literal(functions.replace("$switchback$", "$switchback_condition$")))
                .render(TEMPLATES + "unless_there");
    }

    /** The row triggers for the writes that fire none of the table's statement triggers. */
    String unseenTriggers(MappedTable table, String function) {
        SqlTemplate scope = scopeOf(table);
        String asking = scope.fill("${code}.passes_statement_triggers(${tableName})");
        if (blueprint.isOfAGroup()) {
            return Triggers.create(
                    scope, "switchback_unseen", "AFTER INSERT OR UPDATE OR DELETE", Triggers.ROW, asking, function);
        }
        String knowing = scope.fill("${code}.is_unseen_${n}(${tableName})");
        return Triggers.create(scope, "switchback_unseen", "AFTER INSERT OR UPDATE", Triggers.ROW, knowing, function)
                + Triggers.create(scope, "switchback_unseen_delete", "AFTER DELETE", Triggers.ROW, asking, function);
    }

    private SqlTemplate scopeOf(MappedTable table) {
        return blueprint
                .keys()
                .names()
                .template()
                .with("table", table.name())
                .with("tableName", Sql.literal(table.name()))
                .with("n", blueprint.numberOf(table));
    }
}
