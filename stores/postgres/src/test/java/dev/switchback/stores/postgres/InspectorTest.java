package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class InspectorTest {
    @Test
    void aCheckOutlastsATransactionThatEndsAndNamesOneThatDoesNot() throws SQLException {
        try (Database database = new Database("CREATE TABLE boxes (id integer)");
                Server server = new Server(database.url());
                Session holder = server.foreground()) {
            Inspector inspector = new Inspector((_, _) -> server);
            StoreSpec store = new StoreSpec("main", List.of(database.url()));
            holder.execute("BEGIN; SELECT FROM boxes");

            assertThatThrownBy(() -> inspector.onShard(store, 0, (session, _) -> lock(session)))
                    .hasMessageContaining("main-0: a long transaction holds a table");

            AtomicInteger tries = new AtomicInteger();
            boolean locked = inspector.onShard(store, 0, (session, _) -> {
                if (tries.incrementAndGet() == 2) {
                    holder.execute("COMMIT");
                }
                return lock(session);
            });
            assertThat(locked).isTrue();
        }
    }

    @Test
    void aCheckWhoseSessionIsEndedBeginsAgain() throws SQLException {
        try (Database database = new Database("");
                Server server = new Server(database.url())) {
            AtomicInteger tries = new AtomicInteger();
            long answer = new Inspector((_, _) -> server)
                    .onShard(new StoreSpec("main", List.of(database.url())), 0, (session, _) -> {
                        session.begin("");
                        if (tries.incrementAndGet() == 1) {
                            session.execute("SELECT pg_terminate_backend(pg_backend_pid())");
                        }
                        return session.number("SELECT 7");
                    });
            assertThat(answer).isEqualTo(7);
        }
    }

    private static boolean lock(Session session) {
        session.begin("").execute("LOCK TABLE boxes NOWAIT");
        return true;
    }
}
