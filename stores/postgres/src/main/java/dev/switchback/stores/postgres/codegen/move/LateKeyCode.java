package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.model.LateKey;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** Fills in move_keys.sql. */
public record LateKeyCode(Blueprint blueprint) {

    String functions(Move move) {
        List<LateKey> keys = move.isOld() ? List.of() : LateKey.of(move.transplant());
        return blueprint
                .template()
                .with("lateKeys", Sql.literal(Json.text(keys)))
                .render("move/move_keys#functions");
    }

    /** The tables must be locked. */
    public String onActivation() {
        Move move = blueprint.move();
        return move == null || move.isOld()
                ? ""
                : "\n"
                        + blueprint
                                .template()
                                .with(
                                        "earlierOrder",
                                        Sql.literal(blueprint.keys().names().oldCode() + ".key_order"))
                                .render("move/move_keys#on_activation");
    }
}
