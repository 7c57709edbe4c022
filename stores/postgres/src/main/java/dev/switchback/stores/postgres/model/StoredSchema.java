package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * A schema whose tables outlast the generated functions. The resources in {@code schema/} define it, format by format.
 * A new schema is made at the first format and brought up like an old one, so the two cannot differ. The steps run in
 * the transaction that makes the functions which need them.
 *
 * @param formatTable its one row says which format the schema has
 * @param upgrades the steps to each format after the first
 */
public record StoredSchema(String name, String formatTable, List<List<String>> upgrades) {
    public static final int FIRST_FORMAT = 1;

    private static final List<String> TO_SHARD_2 = List.of(
            // One step a line, in the order in which they run.
            "shard_2_gathered", "shard_2_direct_writers", "shard_2_unvalidated");

    private static final List<String> TO_SHARD_3 = List.of("shard_3_told_types");

    private static final List<String> TO_SHARD_4 = List.of(
            // One step a line, in the order in which they run.
            "shard_4_type_numbers");

    private static final List<String> TO_MOVE_2 = List.of(
            // One step a line, in the order in which they run.
            "move_2_gathered",
            "move_2_commits",
            "move_2_cuts",
            "move_2_reaches",
            "move_2_added",
            "move_2_deposits",
            "move_2_loans",
            "move_2_refreshes",
            "move_2_run");

    private static final List<String> TO_MOVE_3 = List.of(
            // One step a line, in the order in which they run.
            "move_3_dropped",
            "move_3_riders",
            "move_3_pass",
            "move_3_alone",
            "move_3_blocks",
            "move_3_newcomers",
            "move_3_partitions");

    private static final List<String> TO_MOVE_4 = List.of(
            // One step a line, in the order in which they run.
            "move_4_listeners", "move_4_drawing", "move_4_slots");

    private static final List<String> TO_MOVE_5 = List.of(
            // One step a line, in the order in which they run.
            "move_5_marks", "move_5_closings");

    public static StoredSchema ofShard(Names names) {
        return new StoredSchema(names.state(), "state", List.of(TO_SHARD_2, TO_SHARD_3, TO_SHARD_4));
    }

    public static StoredSchema ofMove(Names names) {
        return new StoredSchema(names.move(), "move", List.of(TO_MOVE_2, TO_MOVE_3, TO_MOVE_4, TO_MOVE_5));
    }

    public int currentFormat() {
        return FIRST_FORMAT + upgrades.size();
    }

    /** Fails on a format from a later release. */
    public int format(Session session) {
        long format = session.number("SELECT format FROM " + name + "." + formatTable);
        requireKnown(format);
        return (int) format;
    }

    public void requireKnown(long format) {
        Installed.requireFormat("the schema " + name, format, FIRST_FORMAT, currentFormat());
    }

    /** Traffic goes on until the transaction's last statements, so a step must lock no table that it uses. */
    public void upgrade(Session session, SqlTemplate template) {
        int format = format(session);
        if (format < currentFormat()) {
            List<String> steps = upgrades.stream()
                    .skip(format - FIRST_FORMAT)
                    .flatMap(List::stream)
                    .toList();
            session.execute(Sql.lines(steps, step -> template.render("schema/" + step)) + "\nUPDATE " + name + "."
                    + formatTable + " SET format = " + currentFormat());
        }
    }
}
