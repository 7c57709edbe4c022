package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;

/**
 * What a move's new store needs to prepare the transactions that it cannot merely hold open.
 *
 * @param allowed by the server's settings
 * @param agent the agents' role
 * @param otherTables some of the database's, outside the dataset
 * @param serializable the roles that have written at that level
 * @param ungranted the writers that may have to prepare, and whose role the agents cannot take
 */
public record Preparing(
        boolean allowed, String agent, List<String> otherTables, List<String> serializable, List<String> ungranted) {
    public static final String CODE = "cannot_prepare";
    public static final String SET_IT =
            "set max_prepared_transactions to max_connections on the new store's servers and"
                    + " their standbys, and restart them";

    /** The writers are JSON, from the old store. */
    public static Preparing of(Session newStore, List<String> tables, String writers) {
        SqlTemplate template = new SqlTemplate();
        String needs = template.with("mayBecome", template.render("move/move_preparing#may_become"))
                .render("move/move_preparing#needs");
        return newStore.records(needs, Preparing.class, tables.toArray(String[]::new), writers)
                .getFirst();
    }

    public List<Blocker> againstCutover() {
        List<Blocker> blockers = new ArrayList<>();
        if (!allowed && !otherTables.isEmpty()) {
            blockers.add(Blocker.of(
                    CODE,
                    "the new store has other tables, such as " + String.join(", ", otherTables)
                            + ", and could not prepare a transaction that writes those and the dataset",
                    SET_IT));
        }
        if (!allowed && !serializable.isEmpty()) {
            blockers.add(Blocker.of(
                    CODE,
                    "the new store could not prepare the SERIALIZABLE writes of " + String.join(", ", serializable),
                    SET_IT));
        }
        if (!ungranted.isEmpty()) {
            String roles = String.join(", ", ungranted);
            blockers.add(Blocker.of(
                    CODE,
                    "the agents could not finish a prepared transaction of " + roles + " whose router has died",
                    "run in the new store: GRANT " + roles + " TO " + agent));
        }
        return blockers;
    }
}
