package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** The subscriptions that write a dataset's tables. Their writes are captured, but they cannot follow a table to its new layout. */
public final class Subscriptions {
    private Subscriptions() {}

    public record Feeding(String table, String subscription) {
        public String words() {
            return "the subscription " + subscription + " writes " + table;
        }
    }

    public static List<Feeding> feeding(Session session, List<String> tables) {
        return tables.isEmpty()
                ? List.of()
                : session.records(feedingQuery("?::text[]"), Feeding.class, (Object) tables.toArray(String[]::new));
    }

    static String feedingQuery(String tables) {
        return new SqlTemplate().with("tables", tables).render("catalog/subscriptions#feeding");
    }

    /** For a move, which takes all of the dataset's tables. */
    public static List<Blocker> inTheWay(Session session, Names names) {
        return inTheWay(
                session,
                session.texts(
                        names.template()
                                .fill(
                                        "SELECT unnest(tables) FROM ${state}.state WHERE EXISTS (SELECT FROM pg_subscription_rel)")));
    }

    /** For the tables that a migration takes away, or takes columns from. */
    public static List<Blocker> inTheWay(Session session, List<String> tables) {
        return feeding(session, tables).stream()
                .map(each -> Blocker.of(
                        "subscribed",
                        each.words() + ", and cannot follow it to the new layout",
                        "once it has caught up, DROP SUBSCRIPTION " + each.subscription()
                                + ", or take the table out of its publication and refresh it"))
                .toList();
    }
}
