package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.client.FakeRouter.Reply;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** No way to end a transaction skips settling, and each outcome is told as what it is. */
class SettlingTest extends SqlFixture {
    private static final Reply MISFIT = Reply.problem(422, "misfit");

    @Test
    void aCommitIsSettledAfterItIsSavedAndNamesItsTransaction() throws SQLException {
        List<List<String>> savedBySettling = new ArrayList<>();
        router.usual = _ -> {
            savedBySettling.add(main.ids());
            return FakeRouter.OK;
        };
        try (Connection connection = both().getConnection()) {
            connection.setAutoCommit(false);
            insert(connection, 1);
            connection.commit();
            insert(connection, 2);
            connection.rollback();
            database(connection);
            connection.commit();
            insert(connection, 3);
            connection.setAutoCommit(true);
            connection.setAutoCommit(false);
            insert(connection, 4);
        }

        assertThat(savedBySettling).containsExactly(List.of("1"), List.of("1"), List.of("1", "3"));
        List<String> writers = main.texts("SELECT xmin FROM notes ORDER BY id");
        assertThat(router.settles())
                .extracting(settle -> "" + settle.transaction())
                .containsExactly(writers.get(0), "0", writers.get(1));
    }

    @Test
    void aWriteThatReachesAnotherMovingDatasetWaitsForItsCourier() throws SQLException {
        main.execute("""
                CREATE SCHEMA switchbacksql_leave;
                CREATE TABLE awaited (id bigint, isolation text);
                CREATE FUNCTION switchbacksql_leave.await_carried(bigint) RETURNS void LANGUAGE sql
                  AS $$INSERT INTO awaited VALUES ($1, current_setting('transaction_isolation'))$$;
                CREATE FUNCTION reach() RETURNS trigger LANGUAGE plpgsql
                  AS $$BEGIN PERFORM set_config('switchback.reached', 'switchbacksql_leave', true); RETURN NULL; END$$;
                CREATE TRIGGER reach AFTER INSERT ON notes FOR EACH ROW WHEN (NEW.id <> 2) EXECUTE FUNCTION reach()""");
        try (Connection connection = both().getConnection()) {
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            insert(connection, 1);
            insert(connection, 2);
            assertThat(main.texts("SELECT id || isolation FROM awaited"))
                    .isEqualTo(main.texts("SELECT xmin::text || 'read committed' FROM notes WHERE id = 1"));

            main.execute("ALTER TABLE awaited ADD CHECK (false) NOT VALID");
            assertThatThrownBy(() -> insert(connection, 3)).hasFieldOrPropertyWithValue("SQLState", "08007");
            assertThat(FakeShard.texts(connection, "SELECT count(*) FROM notes"))
                    .containsExactly("3");
        }
    }

    @Test
    void aTransactionMayChooseItsIsolationInItsFirstStatement() throws SQLException {
        try (Connection connection = both().getConnection();
                Statement plain = connection.createStatement();
                var prepared = connection.prepareStatement("set transaction read only, isolation level serializable")) {
            connection.setAutoCommit(false);
            plain.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
            assertThat(FakeShard.texts(connection, "SHOW transaction_isolation"))
                    .containsExactly("repeatable read");
            connection.commit();
            prepared.execute();
            assertThat(FakeShard.texts(connection, "SHOW transaction_isolation"))
                    .containsExactly("serializable");
            connection.commit();
            assertThat(FakeShard.texts(connection, "SHOW transaction_isolation"))
                    .containsExactly("read committed");
        }
    }

    @Test
    void aBacklogIsWaitedForBeyondTheTimeForRetries() throws SQLException {
        AtomicInteger asked = new AtomicInteger();
        router.usual = _ -> asked.incrementAndGet() % 15 == 0 ? FakeRouter.OK : Reply.problem(503, "backlog");
        try (Connection connection = both().getConnection()) {
            insert(connection, 1);
        }
        assertThat(asked).hasValue(15);
    }

    @Test
    void outsideAMoveNothingIsSettledAndNoRouterIsNeeded() throws SQLException {
        main.open(null);
        router.close();
        try (Connection connection = both().getConnection()) {
            insert(connection, 1);
        }
        assertThat(main.ids()).containsExactly("1");
    }

    @Test
    void inAutoCommitModeNeitherResultsNorErrorsAreShownUnsettled() throws SQLException {
        try (Connection connection = both().getConnection();
                Statement statement = connection.createStatement()) {
            insert(connection, 1);
            assertState("23505", () -> insert(connection, 1));
            router.usual = _ -> Reply.problem(409, "stale_read");

            assertState("40001", () -> insert(connection, 1));
            assertState("40001", () -> statement.execute("SELECT id FROM notes"));
            assertThat(statement.getResultSet()).isNull();
        }
    }

    @Test
    void inAutoCommitModeAFetchSizeLosesNoRow() throws SQLException {
        try (Connection connection = both().getConnection();
                PreparedStatement statement = connection.prepareStatement("SELECT generate_series(1, 10)")) {
            statement.setFetchSize(2);
            ResultSet rows = statement.executeQuery();
            for (int expected = 1; expected <= 10; expected++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(expected);
            }
        }
    }

    @Test
    void writesAreUndoneOnlyIfEveryLinkSaysSo() throws SQLException {
        main.open(ticket(OLD, 3, 2));
        try (Connection connection = both().getConnection()) {
            router.script.addAll(List.of(MISFIT, MISFIT, MISFIT, FakeRouter.OK));
            assertThatThrownBy(() -> insert(connection, 1))
                    .isInstanceOf(SQLIntegrityConstraintViolationException.class);
            assertState("08007", () -> insert(connection, 2));
        }
        assertThat(router.settles()).extracting(settle -> settle.part().shard()).containsExactlyInAnyOrder(0, 0, 1, 1);
    }

    @Test
    void anOutageLeavesOneWriteUnknownAndRollsTheLaterOnesBack() throws SQLException {
        router.usual = _ -> Reply.problem(503, "mirror_unavailable");
        try (Connection connection = both().getConnection()) {
            assertState("08007", () -> insert(connection, 1));
            assertState("40001", () -> insert(connection, 2));
            assertState("40001", () -> insert(connection, 3));
            assertThat(main.ids()).containsExactly("1");

            router.usual = _ -> FakeRouter.OK;
            await(() -> succeeds(connection, 4));
            router.seen.clear();
            insert(connection, 5);
        }
        assertThat(router.seen).hasSize(1);
        assertThat(main.ids()).containsExactly("1", "4", "5");
    }

    @Test
    void aLostConnectionIsUnknownOnlyDuringTheCommit() throws SQLException {
        main.execute("""
                CREATE FUNCTION die() RETURNS trigger LANGUAGE plpgsql
                  AS 'BEGIN PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(60); RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER die AFTER INSERT ON notes INITIALLY DEFERRED
                  FOR EACH ROW WHEN (NEW.id = 13) EXECUTE FUNCTION die()""");
        try (Connection connection = both().getConnection()) {
            connection.setAutoCommit(false);
            insert(connection, 1);
            main.endSessions();
            assertState("40001", () -> insert(connection, 2));
            assertState("40001", () -> insert(connection, 3));
            assertState("40001", connection::commit);

            insert(connection, 13);
            assertState("08007", connection::commit);
            insert(connection, 4);
            connection.commit();
        }
        assertThat(main.ids()).containsExactly("4");
    }

    @Test
    void aSavepointKeepsTheFenceAndASwallowedErrorFailsTheCommit() throws SQLException {
        try (Connection connection = both().getConnection()) {
            connection.setAutoCommit(false);
            Savepoint first = connection.setSavepoint();
            insert(connection, 1);
            assertState("23505", () -> insert(connection, 1));
            connection.rollback(first);
            assertThat(main.texts("SELECT pg_try_advisory_xact_lock(1)")).containsExactly("f");
            insert(connection, 2);
            connection.commit();

            insert(connection, 3);
            assertState("23505", () -> insert(connection, 2));
            assertState("25P02", connection::commit);
        }
        assertThat(main.ids()).containsExactly("2");
    }

    @Test
    void noObjectLeadsToTheDriversConnectionOutsideATransaction() throws SQLException, IOException {
        try (Connection connection = both().getConnection();
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeQuery("SELECT 1").getStatement().getConnection())
                    .isSameAs(connection);
            assertThat(connection.getMetaData().getConnection()).isSameAs(connection);
            assertThat(connection.unwrap(Connection.class)).isSameAs(connection);
            assertState("25P01", () -> connection.unwrap(PGConnection.class));
            assertState(
                    "0A000", () -> connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE));

            connection.setAutoCommit(false);
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY notes (id) FROM STDIN", new StringReader("1\n"));
            connection.commit();
        }
        assertThat(router.settles().getLast().transaction()).isPositive();
    }

    @Test
    void transactionControlIsRefusedAsSqlButNotAsText() throws SQLException {
        try (Connection connection = both().getConnection();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (String sql : List.of(
                    "COMMIT",
                    " /* a /* b */ ; */ -- c\r\n end",
                    "SELECT ';', E'\\'', $x$ $$ $x$, 1 AS a$b$;Commit AND CHAIN",
                    "SELECT date'2024-01-01', '\\'; ROLLBACK",
                    "PREPARE TRANSACTION 'x'",
                    "BEGIN")) {
                assertState("0A000", () -> statement.execute(sql));
                assertState("0A000", () -> statement.addBatch(sql));
                assertState("0A000", () -> connection.prepareStatement(sql));
            }
            statement.execute("""
                    SELECT '; commit', E'\\'; commit', 1 AS "; commit", CASE WHEN true THEN 1 END; -- ; commit
                    DO $$ BEGIN NULL; END $$; SAVEPOINT a; ROLLBACK WORK TO a""");
        }
    }

    private static boolean succeeds(Connection connection, int id) {
        try {
            return insert(connection, id) == 1;
        } catch (SQLException failure) {
            assertThat(failure.getSQLState()).isEqualTo("40001");
            return false;
        }
    }
}
