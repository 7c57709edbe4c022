package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Heartbeat;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.SessionSettings;
import dev.switchback.stores.postgres.jdbc.Turns;
import dev.switchback.stores.postgres.sql.Names;
import java.net.URI;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServerTest {
    private static final String FUNCTION =
            "CREATE FUNCTION answer() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 42; END'";
    private static final String QUERY = "SELECT answer(), (SELECT count(*) FROM held)";

    @Test
    void theServerAsksAfterAnAgentThatHasBeenSilentForAMinute() throws Exception {
        try (Database database = new Database("");
                Server server = new Server(database.url());
                Session session = server.foreground()) {
            assertThat(session.texts("SHOW tcp_keepalives_idle")).containsExactly("60");
        }
    }

    @Test
    void datasetsThatHoldAllTheConnectionsThatTheyMayLeaveAnotherItsOwn() throws Exception {
        List<Session> held = new ArrayList<>();
        try (Database database = new Database("");
                Server server = new Server(database.url())) {
            for (String stalled : List.of("stalled", "stalled_too")) {
                assertThatThrownBy(() -> {
                            while (true) {
                                held.add(server.of(Names.of(stalled)).foreground());
                            }
                        })
                        .isInstanceOf(StoreException.class);
            }

            try (Session session = server.of(Names.of("healthy")).foreground()) {
                assertThat(session.texts("SELECT 1")).containsExactly("1");
            }
            assertThat(held).hasSize(12 + Turns.OWN_CONNECTIONS);
            held.forEach(Session::close);
            server.of(Names.of("stalled")).foreground().close();
        }
    }

    @Test
    void sessionsThatWaitForASilentServerLeaveTheirTurnsToOthers() throws Throwable {
        OwnServers.run(() -> {
            try (Database database = new Database("");
                    Server server = new Server(database.url())) {
                CompletableFuture<Boolean> reply = new CompletableFuture<>();
                List<Thread> waiting = new ArrayList<>();
                // More than the pool has, so the last ones get a turn only from the first.
                while (waiting.size() < 15) {
                    Session session = takeWhenFree(server);
                    waiting.add(Thread.startVirtualThread(() -> {
                        try (session) {
                            var _ = Heartbeat.behind(session, reply::join);
                        }
                    }));
                }
                reply.complete(true);
                for (Thread each : waiting) {
                    each.join();
                }

                List<Session> held =
                        Stream.generate(server::foreground).limit(12).toList();
                assertThatThrownBy(server::foreground).hasMessageContaining("busy");
                held.forEach(Session::close);
            }
        });
    }

    /** A wait for a turn has a limit, which a starved machine could reach before any session has stood aside. */
    private static Session takeWhenFree(Server server) {
        for (int tries = 1; ; tries++) {
            try {
                return server.foreground();
            } catch (StoreException busy) {
                if (tries == 10) {
                    throw busy;
                }
            }
        }
    }

    @Test
    void manyDatasetsTogetherHoldNoMoreThanFortyConnections() throws Throwable {
        OwnServers.run(() -> {
            List<Session> held = new ArrayList<>();
            try (Database database = new Database("");
                    Server server = new Server(database.url())) {
                while (held.size() < 40) {
                    held.add(server.of(Names.of("dataset_" + held.size())).foreground());
                }
                assertThatThrownBy(server.of(Names.of("another"))::foreground).hasMessageContaining("busy");

                held.removeLast().close();
                server.of(Names.of("another")).foreground().close();
            }
        });
    }

    @Test
    void backgroundWorkThatQueuesForAConnectionOutwaitsARequest() throws Exception {
        List<Session> held = new ArrayList<>();
        try (Database database = new Database("");
                Server server = new Server(database.url())) {
            while (held.size() < 16) {
                held.add(server.background());
            }
            CompletableFuture<Session> look =
                    CompletableFuture.supplyAsync(server::background, Thread::startVirtualThread);
            // Two requests in a row give up meanwhile.
            for (int requests = 0; requests < 2; requests++) {
                assertThatThrownBy(() -> {
                            while (true) {
                                held.add(server.foreground());
                            }
                        })
                        .isInstanceOf(StoreException.class);
            }

            held.forEach(Session::close);

            look.join().close();
        }
    }

    @Test
    void onceOneConnectionHasBrokenNoCallIsSentOnAnotherThatIsDead() throws Exception {
        try (Database database = new Database("");
                Cable cable = new Cable(URI.create(database.url()));
                Server server = new Server(cable.url())) {
            try (Session look = server.background()) {
                server.foreground().close();
                cable.close();
                assertThatThrownBy(() -> look.execute("SELECT 1")).isInstanceOf(StoreException.class);
            }

            assertThatThrownBy(() -> {
                        try (Session write = server.foreground()) {
                            write.execute("SELECT 1");
                        }
                    })
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            failure -> assertThat(failure.kind()).isEqualTo(StoreException.Kind.UNREACHABLE));
        }
    }

    @Test
    void aServerThatLogsNobodyInAnswersPingsUntilItIsGone() throws Exception {
        try (Database database = new Database("");
                Cable cable = new Cable(URI.create(database.url()));
                Server server = new Server(cable.url())) {
            server.ping();
            cable.refuseNewConnections();
            assertThatThrownBy(server::background).isInstanceOf(StoreException.class);

            server.ping();

            cable.close();
            assertThatThrownBy(server::ping).isInstanceOf(StoreException.class);
        }
    }

    @Test
    void aCallGetsANewConnectionWhenTheServerHasEndedThePooledOnes() throws Exception {
        try (Database database = new Database("");
                Server server = new Server(database.url())) {
            try (Session look = server.background()) {
                server.foreground().close();
                assertThatThrownBy(() -> look.execute("""
                        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
                        WHERE datname = current_database() AND usename = current_user ORDER BY pid = pg_backend_pid()""")).isInstanceOf(StoreException.class);
            }

            try (Session write = server.foreground()) {
                assertThat(write.number("SELECT 42")).isEqualTo(42);
            }
        }
    }

    @Test
    void aPoolWhoseFirstConnectionBreaksStillWorks() throws Exception {
        try (Database database = new Database("");
                Cable cable = new Cable(URI.create(database.url()));
                Server server = new Server(cable.url())) {
            cable.breakAt.set("SHOW TRANSACTION ISOLATION LEVEL");
            for (int tries = 0; tries < 2; tries++) {
                var _ = catchThrowable(() -> server.background().close());
            }

            try (Session session = server.background()) {
                assertThat(session.number("SELECT 42")).isEqualTo(42);
            }
            assertThat(cable.breakAt).hasNullValue();
        }
    }

    /** PostgreSQL keeps such a statement, with the id of the dropped function, for as long as the session lasts. */
    @Test
    void aStatementPreparedWhileItsFunctionWasReplacedFailsOnlyOnce() throws Exception {
        try (Database database = new Database("CREATE TABLE held (id int);" + FUNCTION);
                Server server = new Server(database.url());
                Connection holder = database.connectApplication()) {
            try (Session session = server.background()) {
                for (int run = 1; run < SessionSettings.RUNS_BEFORE_PREPARING; run++) {
                    session.number(QUERY);
                }
                holder.setAutoCommit(false);
                Database.execute(holder, "LOCK held");
                var prepared = CompletableFuture.supplyAsync(() -> session.number(QUERY));
                while (!prepared.isDone()
                        && database.texts("SELECT pid FROM pg_locks WHERE relation = 'held'::regclass AND NOT granted")
                                .isEmpty()) {
                    Thread.onSpinWait();
                }
                database.alter("DROP FUNCTION answer();" + FUNCTION);
                holder.commit();
                assertThatThrownBy(prepared::get)
                        .hasMessageContaining("cache lookup failed")
                        .cause()
                        .isInstanceOfSatisfying(
                                StoreException.class, e -> assertThat(e.code()).isEqualTo(Errors.CODE_REPLACED));
            }

            try (Session session = server.background()) {
                assertThat(session.number(QUERY)).isEqualTo(42);
            }
        }
    }
}
