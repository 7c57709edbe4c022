package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in move_freed.sql. */
record FreedValues(Blueprint blueprint) {
    private static final String TEMPLATES = "move/move_freed#";

    /** Those that need the trigger: all, on a new shard. */
    List<MappedTable> tables() {
        Move move = blueprint.move();
        return move == null || move.isOld() ? List.of() : blueprint.tables();
    }

    String functions(SqlTemplate template) {
        return tables().isEmpty()
                ? ""
                : template.with("hasEntry", template.render(TEMPLATES + "has_entry"))
                                .with("swept", blueprint.keys().names().setting("swept"))
                                .render(TEMPLATES + "functions")
                        + "\n" + Sql.lines(tables(), table -> function(template, table));
    }

    String condition() {
        return blueprint.template().render(TEMPLATES + "condition");
    }

    String call(MappedTable table) {
        return "freeing_" + blueprint.numberOf(table) + "()";
    }

    private String function(SqlTemplate template, MappedTable table) {
        return template.with("function", call(table))
                .with("key", blueprint.keys().of("t.", table.key()))
                .with("oldRow", blueprint.pins().rows(table, "(SELECT OLD.*)"))
                .with("newRow", blueprint.pins().rows(table, "(SELECT NEW.*)"))
                .with("keyColumns", Sql.textArray(table.key()))
                .render(TEMPLATES + "trigger_function");
    }
}
