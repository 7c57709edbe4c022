package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in the templates of the commit after a move's cutover: move_seal.sql, move_slots.sql, move_bystanders.sql and move_decisions.sql. */
public final class CommitCode {
    private static final String GUARD = "switchback_unsealed_";

    /** How long a sealed transaction may wait for a small landing. That may itself wait 3 s for another move. */
    private static final int HOLD_MILLIS = 4_000;

    /** As move_4_slots.sql makes them. */
    private static final int MOST_SLOTS = 256;

    /** Up to so many are quicker to read than to rule out. */
    private static final int FEW_SLOTS = 8;

    private static final int SLOTS_OF_A_LONE_LINK = 64;
    private static final int LEAST_SLOTS_OF_A_LINK = 16;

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
                .with("wantedAt", Sql.literal(names.code() + ".wanted_at"))
                .with("wholeBelow", Sql.literal(names.code() + ".whole_below"))
                .with("placesName", Sql.literal(names.move() + ".places"))
                .with("preparedPrefix", Sql.literal("switchback:" + names.dataset() + ":"))
                .with("anyGuard", Sql.literal(GUARD))
                .with("guard", Sql.literal(GUARD + (names.dataset().hashCode() & Integer.MAX_VALUE)))
                .with("notedWriters", names.setting("noted_writers"))
                .with("mayBecome", template.render("move/move_preparing#may_become"))
                .with("holdMillis", HOLD_MILLIS)
                .with("runOfServer", template.render("move/move_slots#run_of_server"));
    }

    public static String functions(SqlTemplate given, Blueprint blueprint, List<Integer> links) {
        int placement = blueprint.keys().slicing().column();
        SqlTemplate template = given.with("mostSlots", MOST_SLOTS)
                .with("fewSlots", FEW_SLOTS)
                .with("mostPermits", SLOTS_OF_A_LONE_LINK)
                .with("slotsOfALink", Math.max(LEAST_SLOTS_OF_A_LINK, SLOTS_OF_A_LONE_LINK / links.size()))
                .with("onlyLink", links.size() == 1 ? links.getFirst().toString() : "NULL")
                .with("isOurAdvisoryLock", given.render("move/move_bystanders#is_our_advisory_lock"))
                // A group has no routed writes, and so lacks the function that asks about them.
                .with("runsUsersCode", blueprint.isOfAGroup() ? "true" : given.fill("${code}.runs_users_code()"))
                .with("isApplications", given.render("move/move_bystanders#is_applications"))
                .with(
                        "placementColumns",
                        blueprint.isOfAGroup()
                                ? "(NULL::regclass, '')"
                                : Sql.list(
                                        blueprint.tables(),
                                        table -> "(to_regclass(%s), %s)"
                                                .formatted(
                                                        Sql.literal(table.name()),
                                                        Sql.literal(table.key().get(placement)))));
        return String.join(
                "\n",
                template.render("move/move_decisions#functions"),
                template.render("move/move_slots#functions"),
                template.render("move/move_bystanders#functions"),
                template.render("move/move_preparing#functions"),
                template.render("move/move_catalogs#functions"),
                template.render("move/move_seal#functions"),
                template.render("move/move_ceilings#seal"),
                template.render("move/move_guests#functions"),
                template.render("move/move_reads#functions"));
    }
}
