package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** Logical replication between two databases, which need {@link OwnServers}. */
final class Replica {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private Replica() {}

    /** Publishes as {@code everything}, and subscribes as {@code follower}. Returns once the first copy is in. */
    static void subscribe(Database subscriber, Database publisher, String published) throws Exception {
        publisher.alterAsSuperuser("CREATE PUBLICATION everything FOR " + published);
        publisher.alterAsSuperuser(
                "ALTER ROLE " + publisher.texts("SELECT current_user").getFirst() + " REPLICATION");
        subscriber.alterAsSuperuser("ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'");
        subscriber.alterAsSuperuser("SELECT pg_reload_conf()");
        subscriber.alterAsSuperuser(
                "CREATE SUBSCRIPTION follower CONNECTION '" + publisher.url() + "' PUBLICATION everything");
        await(subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel", "t");
    }

    static void await(Database database, String query, String answer) throws SQLException, InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!database.texts(query).equals(List.of(answer)) && deadline - System.nanoTime() > 0) {
            Thread.sleep(10);
        }
        assertThat(database.texts(query)).as(query).containsExactly(answer);
    }
}
