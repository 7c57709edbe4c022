package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.protocol.data.SettleRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** Each way in which the authority can leave a store, and where the next transaction then runs. */
class FollowingTest extends SqlFixture {
    @Test
    void aHandoffIsWaitedOutWhateverTheRoutesSay() throws Exception {
        try (Connection connection = both().getConnection()) {
            insert(connection, 1);
            main.close();
            Future<Integer> write = inBackground(() -> insert(connection, 2));
            await(() -> main.refusals() > 2 && leave.refusals() > 2);
            leave.open(ticket(NEW, 4, 1));
            write.get();
        }
        assertThat(leave.ids()).containsExactly("2");
        assertThat(router.settles()).extracting(SettleRequest::layout).containsExactly(OLD, NEW);
    }

    @Test
    void aConnectionTakesItsSettingsStatementsAndBatchesAlong() throws SQLException {
        try (Connection connection = both().getConnection();
                Statement reader = connection.createStatement();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO notes VALUES (?, ?)")) {
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            ResultSet readBefore = reader.executeQuery("SELECT current_database()");
            byte[] reused = new byte[1];
            for (int id = 1; id <= 2; id++) {
                reused[0] = (byte) id;
                insert.setInt(1, id);
                insert.setBytes(2, reused);
                insert.addBatch();
            }
            cutOver();

            assertThat(insert.executeBatch()).hasSize(2);
            insert.setInt(1, 3);
            insert.executeUpdate();
            assertThat(readBefore.next()).isTrue();
            assertThat(readBefore.getString(1)).isEqualTo(main.name);
            assertThat(FakeShard.texts(connection, "SHOW transaction_isolation"))
                    .containsExactly("repeatable read");
            connection.setReadOnly(true);
            connection.setAutoCommit(false);
            assertState("25006", () -> insert(connection, 4));
        }
        assertThat(leave.texts("SELECT body FROM notes ORDER BY id")).containsExactly("\\x01", "\\x02", "\\x02");
        await(() -> !main.hasSessionWaitingFor("ClientRead") && !leave.hasSessionWaitingFor("ClientRead"));
    }

    @Test
    void aStreamThatTheOldStoresDriverHasReadMustBeSetAgain() throws SQLException {
        try (Connection connection = both().getConnection();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO notes VALUES (1, ?)")) {
            insert.setBinaryStream(1, new ByteArrayInputStream(new byte[] {7}));
            cutOver();
            assertState("40001", insert::executeUpdate);

            insert.setBinaryStream(1, new ByteArrayInputStream(new byte[] {7}));
            insert.executeUpdate();
        }
        assertThat(leave.texts("SELECT body FROM notes")).containsExactly("\\x07");
    }

    @Test
    void poolsAboveAndBelowSurviveACutoverAndARestart() throws SQLException {
        try (HikariDataSource below = pool(main.source());
                HikariDataSource above = pool(builder()
                        .store("main", List.of(below))
                        .store("leave", List.of(leave.source()))
                        .build())) {
            for (Runnable event : List.<Runnable>of(() -> {}, main::endSessions, this::cutOver)) {
                event.run();
                try (Connection connection = above.getConnection()) {
                    insert(connection, router.seen.size());
                }
            }
            await(() -> below.getHikariPoolMXBean().getActiveConnections() == 0);
        }
        assertThat(main.ids()).containsExactly("0", "1");
        assertThat(leave.ids()).containsExactly("2");
    }

    @Test
    void aServiceWithOneStoreIsToldWhenItIsNotTheAuthority() throws SQLException {
        try (Connection service = builder()
                        .store("leave", List.of(leave.source()))
                        .build()
                        .getConnection();
                Connection monolith =
                        builder().store("main", List.of(main.source())).build().getConnection()) {
            assertThatThrownBy(() -> insert(service, 1)).isInstanceOf(NotAuthorityException.class);
            insert(monolith, 2);
            cutOver();
            insert(service, 3);
            assertThatThrownBy(() -> insert(monolith, 4)).isInstanceOf(NotAuthorityException.class);
            main.execute("DROP SCHEMA switchbacksql_notes CASCADE");
            assertThatThrownBy(() -> insert(monolith, 5)).isInstanceOf(NotAuthorityException.class);
        }
        assertThat(main.ids()).containsExactly("2");
        assertThat(leave.ids()).containsExactly("3");
    }

    @Test
    void aServerThatHasLostOurSchemaIsPassedOver() throws SQLException {
        main.execute("DROP SCHEMA switchbacksql_notes CASCADE");
        leave.open(null);
        try (Connection connection = both().getConnection()) {
            assertThat(database(connection)).isEqualTo(leave.name);
        }
    }

    @Test
    void aDetachedStoreThatStillGivesTicketsIsLeftForGood() throws Exception {
        cutOver();
        try (Connection connection = both().getConnection()) {
            router.usual = _ -> {
                route(OLD, 5, 1);
                return FakeRouter.Reply.problem(504, "outcome_unknown");
            };
            assertState("08007", () -> insert(connection, 1));
            router.usual = _ -> FakeRouter.OK;

            Future<Integer> write = inBackground(() -> insert(connection, 2));
            await(() -> main.refusals() > 3 || write.isDone());
            main.open(null);
            write.get();
        }
        assertThat(leave.ids()).containsExactly("1");
        assertThat(main.ids()).containsExactly("2");
    }

    @Test
    void aStoreThatHangsInATransactionOrAtItsBeginningIsLeftOnceItIsDetached() throws Exception {
        cutOver();
        SwitchbackDataSource source = both();
        try (Connection inside = source.getConnection();
                Connection beginning = source.getConnection()) {
            Future<Integer> stuck = inBackground(() -> update(inside, "DO 'BEGIN PERFORM pg_sleep(600); END'"));
            await(() -> leave.hasSessionWaitingFor("PgSleep"));
            leave.execute("CREATE OR REPLACE FUNCTION switchbacksql_notes.begin(value text) RETURNS text"
                    + " LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(1)::text'");
            Future<String> waiting = inBackground(() -> database(beginning));
            await(() -> leave.hasSessionWaitingFor("advisory"));
            main.open(null);
            route(OLD, 5, 1);

            assertThat(waiting.get()).isEqualTo(main.name);
            assertThatThrownBy(stuck::get).cause().isInstanceOf(java.sql.SQLTransactionRollbackException.class);
            assertThat(database(inside)).isEqualTo(main.name);
        }
        leave.endSessions();
    }

    @Test
    void aStoreThatTakesNoConnectionIsLeftOnceItIsDetached() throws Exception {
        cutOver();
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            PGSimpleDataSource hung = new PGSimpleDataSource();
            hung.setUrl("jdbc:postgresql://localhost:" + silent.getLocalPort() + "/x?sslmode=disable");
            SwitchbackDataSource source = builder()
                    .store("main", List.of(main.source()))
                    .store("leave", List.of(hung))
                    .build();
            try (Connection connection = source.getConnection()) {
                Future<String> waiting = inBackground(() -> database(connection));
                try (var _ = silent.accept()) {
                    main.open(null);
                    route(OLD, 5, 1);
                    assertThat(waiting.get()).isEqualTo(main.name);
                }
            }
        }
    }

    @Test
    void soIsOneWhosePoolIsAskedOnTheCallersThread() throws Exception {
        cutOver();
        try (HikariDataSource exhausted = new HikariDataSource() {}) {
            exhausted.setDataSource(leave.source());
            exhausted.setMaximumPoolSize(1);
            exhausted.setConnectionTimeout(0);
            SwitchbackDataSource source = builder()
                    .store("main", List.of(main.source()))
                    .store("leave", List.of(exhausted))
                    .build();
            try (var _ = exhausted.getConnection();
                    Connection connection = source.getConnection()) {
                Future<String> waiting = inBackground(() -> database(connection) + Thread.interrupted());
                await(() -> exhausted.getHikariPoolMXBean().getThreadsAwaitingConnection() > 0);
                main.open(null);
                route(OLD, 5, 1);
                assertThat(waiting.get()).isEqualTo(main.name + false);
            }
        }
    }

    @Test
    void closingDoesNotWaitForAPoolToResetAConnectionToAStoreThatHangs() throws Exception {
        try (HikariDataSource below = pool(main.source())) {
            Connection connection =
                    builder().store("main", List.of(below)).build().getConnection();
            connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            String backend =
                    FakeShard.texts(connection, "SELECT pg_backend_pid()").getFirst();
            signal("-STOP", backend);
            try {
                inBackground(() -> {
                            connection.close();
                            return null;
                        })
                        .get();
            } finally {
                signal("-CONT", backend);
            }
            try (Connection next = below.getConnection()) {
                assertThat(next.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
            }
        }
    }

    @Test
    void aPlacementValueFindsItsShardInAWiderStore() throws SQLException {
        FakeShard odd = new FakeShard();
        route(OLD, 3, 2);
        SwitchbackDataSource source = builder()
                .store("main", List.of(main.source()))
                .store("leave", List.of(leave.source(), odd.source()))
                .build();
        try (Connection seven = source.getConnection(7);
                Connection eight = source.forKey(8L).getConnection();
                Connection all = source.getConnection();
                Connection bad = source.getConnection("seven")) {
            assertThat(database(seven)).isEqualTo(main.name);
            main.close();
            leave.open(null);
            odd.open(null);
            route(NEW, 4, 2);

            assertThat(database(seven)).isEqualTo(odd.name);
            assertThat(database(eight)).isEqualTo(leave.name);
            assertState("08004", () -> database(all));
            assertState("22023", () -> database(bad));
        }
    }

    @Test
    void storesThatStayClosedAreNamed() throws SQLException {
        main.close();
        SwitchbackDataSource source = builder()
                .store("main", List.of(main.source()))
                .store("leave", List.of(leave.source()))
                .patience(Duration.ofMillis(200))
                .build();
        try (Connection connection = source.getConnection()) {
            assertThatThrownBy(() -> insert(connection, 1))
                    .isInstanceOf(java.sql.SQLTransientConnectionException.class)
                    .hasMessageContainingAll("main:", "leave:");
        }
    }

    private static void signal(String signal, String pid) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", signal, pid).start().waitFor()).isZero();
    }

    private static HikariDataSource pool(javax.sql.DataSource source) {
        HikariDataSource pool = new HikariDataSource();
        pool.setDataSource(source);
        pool.setMaximumPoolSize(1);
        return pool;
    }
}
