package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** Fills in keyless.sql, for the tables of a move's new store whose record key may be null. */
record Keyless(Blueprint blueprint) {

    String function() {
        return tables().isEmpty() ? "" : blueprint.scope().render("codegen/keyless#function");
    }

    String triggers() {
        return Sql.lines(
                tables(),
                table -> blueprint
                        .scope()
                        .with("table", table.name())
                        .with("key", Sql.columns("NEW.", table.key()))
                        .render("codegen/keyless#trigger"));
    }

    private List<MappedTable> tables() {
        Move move = blueprint.move();
        return move == null || move.isOld()
                ? List.of()
                : blueprint.tables().stream()
                        .filter(table -> !table.key().stream()
                                .allMatch(part -> table.table().column(part).notNull()))
                        .toList();
    }
}
