package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Connections;
import dev.switchback.stores.postgres.jdbc.PrimarySearch;
import dev.switchback.stores.postgres.jdbc.Scout;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.SessionSettings;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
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

            try (Scout scout = new Scout(promoted::connectApplication, connections)) {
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

            try (Scout scout = new Scout(counted, connections)) {
                scout.watch();
                secondLogin.await();
            }

            assertThat(waiting.isClosed()).isFalse();
        }
    }

    @Test
    @Timeout(120)
    void aHostThatTakesConnectionsAndSaysNothingKeepsNobodyFromTheNext() throws SQLException, IOException {
        try (Database database = new Database("");
                Cable paused = new Cable(URI.create(database.url()))) {
            paused.pulled = true;
            URI successor = URI.create(database.url());
            URI first = URI.create(paused.url());
            String both = "%s:%d,%1$s:%d".formatted(first.getHost(), first.getPort(), successor.getPort());

            try (Server server = new Server(paused.url().replace(first.getHost() + ":" + first.getPort(), both))) {
                assertThatNoException().isThrownBy(() -> look(server));
            }
        }
    }

    @Test
    @Timeout(120)
    void aStandbyIsAskedAgainWhileItsPrimaryIsSilent() throws SQLException {
        CompletableFuture<Connection> never = new CompletableFuture<>();
        AtomicInteger asked = new AtomicInteger();
        try (Database database = new Database("");
                Connection promoted = database.connectApplication()) {
            Connection found = PrimarySearch.among(List.of("silent", "standby"), host -> {
                if (host.equals("standby") && asked.incrementAndGet() < 3) {
                    throw new SQLException("not a primary");
                }
                return host.equals("standby") ? promoted : never.join();
            });

            assertThat(found).isSameAs(promoted);
        } finally {
            never.cancel(false);
        }
    }

    @Test
    void aSearchFailsOnceEveryHostHasRefused() {
        assertThatThrownBy(() -> PrimarySearch.among(List.of("down", "not promoted"), host -> {
                    throw new SQLException(host);
                }))
                .hasMessage("not promoted");
    }

    private static void look(Server server) {
        try (Session session = server.brief()) {
            session.execute("SELECT 1");
        }
    }
}
