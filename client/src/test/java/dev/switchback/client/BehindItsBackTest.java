package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Array;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PGobject;

/** What an application does where the wrapper's own calls do not show it. */
class BehindItsBackTest extends SqlFixture {
    @Test
    void aCopyManagerOfAnEarlierTransactionTakesPartInLaterOnes() throws SQLException, IOException {
        try (Connection connection = both().getConnection()) {
            connection.setAutoCommit(false);
            CopyManager manager = connection.unwrap(PGConnection.class).getCopyAPI();
            connection.commit();

            copy(manager, "1");
            connection.rollback();
            copy(manager, "2");
            insert(connection, 3);
            connection.getSchema();
            connection.rollback();
            connection.getSchema();
            copy(manager, "4");
            connection.commit();
            assertThat(router.settles().getLast().transaction()).isPositive();

            assertState("23505", () -> copy(manager, "4"));
            assertState("25P02", () -> insert(connection, 5));
            connection.rollback();
            cutOver();
            insert(connection, 6);
            assertThatThrownBy(() -> copy(manager, "7")).isInstanceOf(SQLException.class);
            connection.commit();
        }
        assertThat(main.ids()).containsExactly("4");
        assertThat(leave.ids()).containsExactly("6");
    }

    @Test
    void itObeysWhatIsSetBetweenTransactions() throws SQLException, IOException {
        main.execute(
                "CREATE SCHEMA acme; CREATE TABLE acme.notes (id int); ALTER FUNCTION switchbacksql_notes.begin SET search_path = public");
        try (Connection connection = both().getConnection()) {
            connection.setAutoCommit(false);
            CopyManager manager = connection.unwrap(PGConnection.class).getCopyAPI();
            connection.commit();

            connection.setSchema("acme");
            copy(manager, "1");
            connection.commit();
            connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            StringWriter level = new StringWriter();
            manager.copyOut("COPY (SELECT current_setting('transaction_isolation')) TO STDOUT", level);
            assertThat(level.toString()).isEqualTo("serializable\n");
        }
        assertThat(main.texts("TABLE acme.notes")).containsExactly("1");
    }

    private static void copy(CopyManager manager, String id) throws SQLException, IOException {
        manager.copyIn("COPY notes (id) FROM STDIN", new StringReader(id));
    }

    @Test
    void parametersKeepTheValuesThatTheyWereSetWith() throws SQLException {
        try (Connection connection = both().getConnection();
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO notes VALUES (?::jsonb::int + (?::int[])[1][1])")) {
            PGobject json = new PGobject();
            json.setType("jsonb");
            int[][] grid = {{0}};
            for (int row = 1; row <= 2; row++) {
                json.setValue(row + "0");
                grid[0][0] = row;
                insert.setObject(1, json);
                insert.setObject(2, grid);
                insert.addBatch();
            }
            json.setValue("90");
            grid[0][0] = 9;
            cutOver();

            insert.executeBatch();
            assertState("23505", insert::executeUpdate);
        }
        assertThat(leave.ids()).containsExactly("11", "22");
    }

    @Test
    void aFreedArrayIsKeptAndAnObjectThatCannotBeMustBeSetAgain() throws SQLException {
        try (Connection connection = both().getConnection();
                PreparedStatement counted = connection.prepareStatement("INSERT INTO notes VALUES (?)");
                PreparedStatement freed = connection.prepareStatement("INSERT INTO notes SELECT unnest(?)")) {
            AtomicInteger id = new AtomicInteger(1);
            counted.setObject(1, id, Types.INTEGER);
            id.set(2);
            Array ids = connection.createArrayOf("int4", new Integer[] {3});
            freed.setArray(1, ids);
            ids.free();
            cutOver();

            assertState("40001", counted::executeUpdate);
            freed.executeUpdate();
        }
        assertThat(leave.ids()).containsExactly("3");
    }

    @Test
    void aLockThatShouldComeBeforeTheSnapshotIsRefused() throws SQLException {
        try (Connection connection = both().getConnection()) {
            connection.setAutoCommit(false);
            update(connection, "LOCK notes");
            connection.commit();

            update(connection, "/* strictly */ SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
            update(connection, "SET LOCAL lock_timeout = '1s'");
            assertState("0A000", () -> update(connection, "LOCK TABLE notes IN SHARE MODE"));
            assertState("25P02", () -> insert(connection, 1));
            connection.rollback();

            connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            insert(connection, 2);
            update(connection, "LOCK notes");
            connection.commit();
        }
        assertThat(main.ids()).containsExactly("2");
    }

    @Test
    void aCommitBehindABackslashIsRefusedWhereThatIsAnEscape() throws SQLException {
        try (Connection connection = both().getConnection()) {
            update(connection, "INSERT INTO notes SELECT length('\\' || '; commit; --')");
            update(connection, "SET standard_conforming_strings = off");
            assertState("0A000", () -> update(connection, "INSERT INTO notes SELECT length('\\''); COMMIT; --'"));
        }
        assertThat(main.ids()).containsExactly("13");
    }

    @Test
    void threadsThatShareAConnectionLoseNoWrite() throws Exception {
        main.open(null);
        try (Connection connection = both().getConnection()) {
            List<Future<Integer>> threads = Stream.of(1000, 2000, 3000)
                    .map(first -> inBackground(() -> {
                        for (int id = first; id < first + 200; id++) {
                            insert(connection, id);
                        }
                        return first;
                    }))
                    .toList();
            for (Future<Integer> thread : threads) {
                thread.get();
            }
        }
        assertThat(main.ids()).hasSize(600);
    }

    @Test
    void anotherThreadMayFollowAStatementAndEndIt() throws Exception {
        for (boolean byConnection : List.of(false, true)) {
            try (Connection connection = both().getConnection();
                    PreparedStatement slow = connection.prepareStatement("DO $$ BEGIN INSERT INTO notes VALUES ("
                            + (byConnection ? 1 : 2) + "); RAISE NOTICE 'half'; PERFORM pg_sleep(20); END $$")) {
                Future<Boolean> running = inBackground(slow::execute);
                await(() -> main.hasSessionWaitingFor("PgSleep"));
                while (slow.getWarnings() == null) {
                    Thread.onSpinWait();
                }

                (byConnection ? connection : slow).close();

                assertThatThrownBy(running::get).hasCauseInstanceOf(SQLException.class);
            }
        }
        assertThat(main.ids()).isEmpty();
    }

    @Test
    void anOutParameterOutlastsAFailureAndAHandoff() throws SQLException {
        Stream.of(main, leave)
                .forEach(shard -> shard.execute("CREATE FUNCTION share(days int) RETURNS int RETURN 100 / days"));
        try (Connection connection = both().getConnection();
                CallableStatement call = connection.prepareCall("{? = call share(?)}")) {
            call.registerOutParameter(1, Types.INTEGER);
            call.setInt(2, 0);
            assertState("22012", call::execute);
            call.setInt(2, 4);
            cutOver();

            call.execute();

            assertThat(call.getInt(1)).isEqualTo(25);
        }
    }

    @Test
    void underAnIndexOnlyAWriterSettles() throws SQLException {
        main.open(new SqlTicket(OLD, 0, ticket(OLD, 3, 1).parts(), false, true));
        try (Connection connection = both().getConnection()) {
            database(connection);
            insert(connection, 1);
        }
        assertThat(router.settles()).singleElement().matches(SettleRequest::concernsWrites);
    }
}
