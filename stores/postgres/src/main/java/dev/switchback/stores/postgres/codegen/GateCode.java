package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;

/** Fills in gate.sql and writers.sql: how SQL enters a store, and what is done about each kind of writer. */
record GateCode(Blueprint blueprint) {
    String functions() {
        Names names = blueprint.keys().names();
        Move move = blueprint.move();
        Scope base = blueprint.scope();
        Scope scope = base.with("dataset", Sql.literal(names.dataset()))
                .with("eventTriggers", Shelf.eventTriggers())
                .with("unadmitted", base.render("codegen/unfenced#unadmitted"))
                .with("recorded", names.setting("recorded"))
                .with("toldOfIndex", names.setting("told_of_index"));
        return String.join(
                "\n",
                scope.render("codegen/gate#functions"),
                scope.render("codegen/writers#functions"),
                move == null
                        ? scope.render("codegen/gate#in_one_database")
                        : scope.render("codegen/gate#in_a_move") + "\n"
                                + scope.with("portOnly", move.design().portOnly())
                                        .render("codegen/writers#in_a_move"));
    }
}
