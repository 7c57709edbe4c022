package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Connections;
import dev.switchback.stores.postgres.jdbc.Scout;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.SessionSettings;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Work with no time limit ends when its server is gone, though nothing closes its connection. */
class VanishedHostTest {

    @Test
    @Timeout(120)
    void looksThatGetNoAnswerFreeAChunk() throws SQLException, IOException {
        try (Database database = new Database("");
                Cable cable = new Cable(URI.create(database.url()));
                Server server = new Server(cable.url());
                Session chunk = server.background()) {
            cable.pulled = true;
            CompletableFuture<Void> stuck =
                    CompletableFuture.runAsync(() -> chunk.execute("SELECT 1"), Thread::startVirtualThread);

            while (!stuck.isDone() && !Thread.interrupted()) {
                assertThatThrownBy(() -> look(server)).isInstanceOf(StoreException.class);
            }

            assertThat(stuck).isCompletedExceptionally();
        }
    }

    @Test
    void aConnectionToAnotherRunBreaksOnlyThoseToTheEarlierOne() throws SQLException {
        Connections connections = new Connections();
        try (Database primary = new Database("");
                Database promoted = Database.newStore();
                Connection first = primary.connectApplication();
                Connection second = primary.connectApplication();
                Connection later = promoted.connectApplication()) {
            connections.opened(first, new Session(first, SessionSettings.of(first)));
            connections.opened(second, new Session(second, SessionSettings.of(second)));
            assertThat(first.isClosed()).isFalse();

            connections.opened(later, new Session(later, SessionSettings.of(later)));

            assertThat(first.isClosed() && second.isClosed()).isTrue();
            assertThat(later.isClosed()).isFalse();
        }
    }

    @Test
    @Timeout(120)
    void aCallEndsOnceTheAddressLeadsToAnotherServerThoughNobodyAsksForIt() throws SQLException {
        try (Database primary = new Database("");
                Database promoted = Database.newStore();
                Connection waiting = primary.connectApplication()) {
            Connections connections = new Connections();
            connections.opened(waiting, new Session(waiting, SessionSettings.of(waiting)));

            try (Scout scout = new Scout(promoted::connectApplication, connections, false)) {
                scout.watch();

                assertThatThrownBy(() -> waiting.createStatement().execute("SELECT pg_sleep(100)"))
                        .isInstanceOf(SQLException.class);
            }
        }
    }

    @Test
    @Timeout(120)
    void aServerThatIsOnlyQuietKeepsItsConnections() throws SQLException, InterruptedException {
        try (Database primary = new Database("");
                Connection waiting = primary.connectApplication()) {
            Connections connections = new Connections();
            connections.opened(waiting, new Session(waiting, SessionSettings.of(waiting)));
            CountDownLatch secondLogin = new CountDownLatch(2);
            Scout.Login counted = () -> {
                secondLogin.countDown();
                return primary.connectApplication();
            };

            try (Scout scout = new Scout(counted, connections, false)) {
                scout.watch();
                secondLogin.await();
            }

            assertThat(waiting.isClosed()).isFalse();
        }
    }

    private static void look(Server server) {
        try (Session session = server.brief()) {
            session.execute("SELECT 1");
        }
    }
}
