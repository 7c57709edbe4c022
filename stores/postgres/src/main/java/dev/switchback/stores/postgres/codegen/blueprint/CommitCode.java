package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in the templates of the commit after a move's cutover: move_seal.sql, move_slots.sql and move_decisions.sql. */
public final class CommitCode {
    private static final String GUARD = "switchback_unsealed_";

    /** How long a sealed transaction may wait for a small landing. That may itself wait 3 s for another move. */
    private static final int HOLD_MILLIS = 4_000;

    private CommitCode() {}

    public static SqlTemplate addTo(SqlTemplate template, Names names) {
        return template.with("held", names.setting("held"))
                .with("heldLink", names.setting("held_link"))
                .with("dataset", Sql.literal(names.dataset()))
                .with("lone", names.setting("lone"))
                .with("onlyItsRow", names.setting("only_its_row"))
                .with("packed", names.setting("packed"))
                .with("sealedIn", names.setting("sealed_in"))
                .with("gapsName", Sql.literal(names.move() + ".gaps"))
                .with("placesName", Sql.literal(names.move() + ".places"))
                .with("preparedPrefix", Sql.literal("switchback:" + names.dataset() + ":"))
                .with("anyGuard", Sql.literal(GUARD))
                .with("guard", Sql.literal(GUARD + (names.dataset().hashCode() & Integer.MAX_VALUE)))
                .with("notedWriters", names.setting("noted_writers"))
                .with("mayBecome", template.render("move/move_preparing#may_become"))
                .with("holdMillis", HOLD_MILLIS)
                .with("runOfServer", template.render("move/move_slots#run_of_server"));
    }

    public static String functions(SqlTemplate template) {
        return String.join(
                "\n",
                template.render("move/move_decisions#functions"),
                template.render("move/move_slots#functions"),
                template.render("move/move_preparing#functions"),
                template.render("move/move_catalogs#functions"),
                template.render("move/move_seal#functions"),
                template.render("move/move_ceilings#seal"),
                template.render("move/move_guests#functions"),
                template.render("move/move_reads#functions"));
    }
}
