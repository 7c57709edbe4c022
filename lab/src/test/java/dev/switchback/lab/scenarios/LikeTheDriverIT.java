package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import java.io.ByteArrayInputStream;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import javax.sql.DataSource;
import javax.sql.rowset.serial.SerialBlob;
import javax.sql.rowset.serial.SerialClob;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.postgresql.ds.PGSimpleDataSource;

/** The same calls are made on a plain server and through the port, and must have the same results. */
class LikeTheDriverIT extends JdbcScenario {
    private static final String STATE = """
            SELECT concat_ws('|', current_setting('search_path'), current_setting('application_name'), current_setting('TimeZone'),
                             current_user, nullif(current_setting('app.tenant', true), ''), current_setting('transaction_isolation'))""";

    private DirectShards plain;

    private interface Step {
        Object on(Connection connection) throws SQLException;
    }

    private interface Action {
        void on(Connection connection) throws SQLException;
    }

    @Override
    String furniture() {
        return "CREATE SCHEMA a; CREATE SCHEMA b; GRANT USAGE ON SCHEMA a, b TO PUBLIC; CREATE TABLE files (id int, content oid)";
    }

    @BeforeEach
    void makeAPlainDatabase() {
        cluster.asSuperuser("main").execute("CREATE DATABASE plain OWNER switchback");
        plain = new DirectShards(List.of(store(Side.OLD).urls().getFirst().replaceFirst("[^/]*$", "plain")));
        plain.execute(NOTES + furniture());
    }

    @AfterEach
    void dropWhatTheNextScenarioWouldFind() {
        cluster.asSuperuser("main").execute("DROP DATABASE plain WITH (FORCE)");
        Stream.of(Side.values()).forEach(side -> store(side).execute("DROP SCHEMA a, b CASCADE"));
    }

    @Case
    void aSchemaThatWasRolledBackCanBeSetAgain() throws SQLException {
        assertThat(alike(
                        doing(connection -> connection.setAutoCommit(false)),
                        query("SELECT 1"),
                        doing(connection -> connection.setSchema("b")),
                        doing(Connection::rollback),
                        Connection::getSchema,
                        doing(connection -> connection.setSchema("b")),
                        query("SELECT current_schema")))
                .endsWith("public", "done", "[b]");
    }

    @Case
    void aFunctionMayHaveAnAtomicBody() throws SQLException {
        String make =
                "CREATE OR REPLACE FUNCTION two() RETURNS int BEGIN ATOMIC SELECT 1; SELECT CASE WHEN true THEN 2 END; END";
        assertThat(alike(execute(make), query("SELECT two()"))).endsWith("[2]");
        alike(execute(make + "; END"), execute("CREATE OR REPLACE PROCEDURE p() BEGIN ATOMIC END; END"));
    }

    @Case
    void aTransactionCanBeDeferrable() throws SQLException {
        Step modes = query("SELECT concat_ws('|', current_setting('transaction_isolation'),"
                + " current_setting('transaction_read_only'), current_setting('transaction_deferrable'))");
        Step deferrable = execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE;");
        Step commit = doing(Connection::commit);
        assertThat(alike(
                        deferrable,
                        modes,
                        doing(connection -> connection.setAutoCommit(false)),
                        deferrable,
                        modes,
                        deferrable,
                        doing(Connection::rollback),
                        deferrable,
                        commit,
                        modes,
                        commit,
                        deferrable,
                        doing(Connection::rollback),
                        modes,
                        commit,
                        execute("set transaction deferrable"),
                        execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"),
                        modes))
                .contains("[serializable|on|on]", "25001")
                .endsWith("[repeatable read|off|on]");
    }

    @Case
    void aTransactionsModesMayComeOneByOne() throws SQLException {
        Step modes = query("SELECT concat_ws('|', current_setting('transaction_isolation'), current_schema,"
                + " current_setting('transaction_read_only'), current_setting('transaction_deferrable'))");
        Step serializable = execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE");
        Step readOnly = execute("SET TRANSACTION READ ONLY");
        Step deferrable = execute("SET TRANSACTION DEFERRABLE");
        Step commit = doing(Connection::commit);
        Step manual = doing(connection -> connection.setAutoCommit(false));

        assertThat(alike(manual, serializable, readOnly, deferrable, modes, commit, modes))
                .endsWith("[serializable|public|on|on]", "done", "[read committed|public|off|off]");
        alike(manual, deferrable, readOnly, serializable, modes);
        alike(manual, serializable, commit, deferrable, modes);
        alike(manual, serializable, doing(Connection::rollback), deferrable, modes);
        alike(serializable, readOnly, manual, deferrable, modes);
        alike(manual, doing(connection -> connection.setSchema("b")), serializable, readOnly, modes);
        alike(manual, serializable, execute("SET TRANSACTION NONSENSE"), deferrable, modes);
        Step[] readOnlyAfterAWrite = {manual, serializable, execute("INSERT INTO notes VALUES (1)"), readOnly, commit};
        if (authority() == Side.OLD) {
            alike(readOnlyAfterAWrite);
            assertThat(ids()).containsExactly("1");
        } else {
            // The seal is a write, and PostgreSQL makes no transaction writable again.
            assertThat(outcomes(wrapped(), readOnlyAfterAWrite)).endsWith("done", "25006");
            assertThat(ids()).isEmpty();
        }
    }

    @Case
    void whatResetAllTookFromASetterStaysGone() throws SQLException {
        alike(
                doing(connection -> connection.setSchema("b")),
                doing(connection -> connection.setClientInfo("ApplicationName", "b")),
                execute("RESET ALL"),
                doing(connection -> handOver()),
                query(STATE));
    }

    @Case
    void settingsComeAndGoWithTheirTransactionsAndFollowEveryHandoff() throws SQLException {
        Map<String, Step> moves = new LinkedHashMap<>();
        for (String name : List.of("a", "b")) {
            moves.put("setSchema " + name, doing(connection -> connection.setSchema(name)));
            moves.put("setClientInfo " + name, doing(connection -> connection.setClientInfo("ApplicationName", name)));
            moves.put("undone setSchema " + name, doing(connection -> {
                if (!connection.getAutoCommit()) {
                    Savepoint before = connection.setSavepoint();
                    connection.setSchema(name);
                    connection.rollback(before);
                }
            }));
        }
        Stream.of(
                        "SET search_path TO b, a",
                        "set schema 'a'",
                        "SELECT 1; /* tenant */ SET SESSION \"app\".tenant = '7'",
                        "SELECT set_config('app.tenant', upper('x'), false)",
                        "SELECT set_config('app.tenant', 'for now', true)",
                        "SET LOCAL app.tenant = 'local'",
                        "SET TIME ZONE 'Asia/Tokyo'",
                        "SET ROLE pg_monitor",
                        "RESET ROLE",
                        "RESET app.tenant",
                        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ")
                .forEach(sql -> moves.put(sql, execute(sql)));
        moves.put("commit", doing(Connection::commit));
        moves.put("rollback", doing(Connection::rollback));
        moves.put("manual", doing(connection -> connection.setAutoCommit(false)));
        moves.put("auto", doing(connection -> connection.setAutoCommit(true)));
        moves.put("getSchema", Connection::getSchema);
        moves.put("state", query(STATE));
        List<String> names = List.copyOf(moves.keySet());

        // Ten seeds from each side.
        for (int seed = authority() == Side.OLD ? 0 : 1; seed < 20; seed += 2) {
            Random random = new Random(seed);
            List<String> done = new ArrayList<>();
            try (Connection expected = source(plain).getConnection();
                    Connection wrapped = wrapped().getConnection()) {
                for (int round = 0; round < 4; round++) {
                    Stream<String> chosen = random.ints(5, 0, names.size()).mapToObj(names::get);
                    Stream<String> ending = Stream.of(random.nextBoolean() ? "commit" : "rollback", "state", "commit");
                    String mode = random.nextBoolean() ? "manual" : "auto";
                    for (String name : Stream.of(Stream.of("state", "commit", mode), chosen, ending)
                            .flatMap(part -> part)
                            .toList()) {
                        done.add(name);
                        assertThat(outcome(moves.get(name), wrapped))
                                .as("seed %d: %s", seed, done)
                                .isEqualTo(outcome(moves.get(name), expected));
                    }
                    handOver();
                    done.add("HANDOFF");
                }
            }
        }
    }

    @Case
    void aLargeObjectMayBeTheFirstThingThatATransactionTouches() throws SQLException {
        byte[] content = {1, 2, 3};
        Step read = connection -> {
            try (Statement statement = connection.createStatement();
                    ResultSet rows = statement.executeQuery("SELECT content FROM files")) {
                rows.next();
                Blob blob = rows.getBlob(1);
                connection.commit();
                return blob.length();
            }
        };
        assertThat(alike(
                        storing(insert -> insert.setBlob(1, new SerialBlob(content))),
                        doing(connection -> connection.setAutoCommit(false)),
                        storing(insert -> insert.setBlob(1, new ByteArrayInputStream(content))),
                        storing(insert -> insert.setObject(1, new SerialBlob(content))),
                        storing(insert -> insert.setClob(1, new SerialClob("abc".toCharArray()))),
                        read,
                        query("SELECT count(*) FROM files WHERE length(lo_get(content)) = 3")))
                .containsExactly("25P01", "done", "done", "done", "done", "3", "[3]");
    }

    @Case
    void aBadSettingIsRefusedAtOnceAndChangesNothing() throws SQLException {
        assertThat(alike(
                        doing(connection -> connection.setTransactionIsolation(Connection.TRANSACTION_NONE)),
                        doing(connection -> connection.setHoldability(7)),
                        doing(connection -> connection.setNetworkTimeout(Runnable::run, -1)),
                        query("SELECT 1")))
                .endsWith("[1]");
    }

    @Case
    void aStatementClosesOnCompletion() throws SQLException {
        assertThat(alike(connection -> {
                    Statement statement = connection.createStatement();
                    statement.closeOnCompletion();
                    statement.executeQuery("SELECT 1").close();
                    return statement.isClosed();
                }))
                .containsExactly("true");
    }

    @Case
    void aRoleOutlastsTheReplayOfTheSessionsUser() throws SQLException {
        DirectShards superuser = cluster.asSuperuser("main");
        String onPort = superuser
                .urls()
                .getFirst()
                .replaceFirst("@.*", port().urls().getFirst().replaceFirst(".*@", "@"));
        assertThat(outcomes(
                        wrapping(source(new DirectShards(List.of(onPort)))),
                        execute("RESET ROLE"),
                        execute("SET SESSION AUTHORIZATION pg_monitor"),
                        execute("SET ROLE pg_read_all_stats"),
                        doing(connection -> handOver()),
                        query("SELECT session_user || '|' || current_user")))
                .endsWith("[pg_monitor|pg_read_all_stats]");
    }

    @Case
    void readOnlyBindsALoneStatementOnlyIfTheDriverIsToldSo() throws SQLException {
        for (var mode : Map.of("transaction", "done", "always", "25006").entrySet()) {
            Step[] steps = {
                doing(connection -> connection.setReadOnly(true)),
                execute("INSERT INTO notes VALUES (1)"),
                query("SELECT 1"),
                execute("DELETE FROM notes"),
                doing(connection -> connection.setAutoCommit(false)),
                execute("INSERT INTO notes VALUES (3)")
            };
            List<PGSimpleDataSource> sources = List.of(source(port()), source(plain));
            sources.forEach(source -> source.setReadOnlyMode(mode.getKey()));
            plain.execute("DELETE FROM notes");

            assertThat(outcomes(wrapping(sources.getFirst()), steps))
                    .isEqualTo(outcomes(sources.getLast(), steps))
                    .containsExactly("done", mode.getValue(), "[1]", mode.getValue(), "done", "25006");
        }
    }

    @Case
    void anyFirstStatementMaySetTheTransactionsMode() throws SQLException {
        assertThat(alike(
                        execute("SET default_transaction_read_only = on"),
                        doing(connection -> connection.setAutoCommit(false)),
                        execute("SET TRANSACTION READ WRITE"),
                        execute("SET LOCAL transaction_isolation = 'repeatable read'"),
                        execute("INSERT INTO notes VALUES (1)"),
                        doing(Connection::commit)))
                .containsOnly("done");
    }

    @Case
    void aStatementWhoseResultChangesTypeIsPreparedAgain() throws SQLException {
        assertThat(alike(connection -> {
                    try (PreparedStatement read = connection.prepareStatement("SELECT id FROM files")) {
                        for (String type : List.of("bigint", "integer")) {
                            for (int i = 0; i < 8; i++) {
                                read.executeQuery().close();
                            }
                            texts(connection, "ALTER TABLE files ALTER id TYPE " + type);
                        }
                        return read.executeQuery().next();
                    }
                }))
                .containsExactly("false");
    }

    @Case
    void aLockMayComeBeforeTheSnapshot() throws SQLException {
        assertThat(alike(
                        doing(connection -> connection.setAutoCommit(false)),
                        execute("/* strictly */ SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"),
                        execute("SET LOCAL lock_timeout = '1min'"),
                        execute("LOCK TABLE files IN SHARE MODE"),
                        doing(connection -> Stream.of(port(), plain)
                                .forEach(other -> other.execute("INSERT INTO notes SELECT count(*) FROM notes"))),
                        query("SELECT count(*) > 0 FROM notes"),
                        doing(Connection::commit)))
                .contains("[t]");
    }

    @Case
    void aSwallowedErrorCommitsNothingAndASavepointMendsOne() throws SQLException {
        alike(
                doing(connection -> connection.setAutoCommit(false)),
                execute("SAVEPOINT first"),
                execute("INSERT INTO notes VALUES (1)"),
                execute("INSERT INTO notes VALUES (1)"),
                execute("ROLLBACK TO first"),
                execute("INSERT INTO notes VALUES (2)"),
                doing(Connection::commit),
                execute("INSERT INTO notes VALUES (3)"),
                execute("INSERT INTO notes VALUES (2)"),
                doing(Connection::commit));
        assertThat(ids()).containsExactly("2");
    }

    @Case
    void aCommitBehindABackslashCountsWhereThatIsAnEscape() throws SQLException {
        alike(
                execute("INSERT INTO notes SELECT length('\\' || '; commit; --')"),
                execute("SET standard_conforming_strings = off"),
                execute("BEGIN; INSERT INTO notes SELECT length('\\''); COMMIT; --'"));
        assertThat(ids()).containsExactly("1", "13");
    }

    @Case
    void aFetchSizeLosesNoRow() throws SQLException {
        Step rows = connection -> {
            try (PreparedStatement statement = connection.prepareStatement("SELECT generate_series(1, 10)")) {
                statement.setFetchSize(2);
                int sum = 0;
                for (ResultSet row = statement.executeQuery(); row.next(); ) {
                    sum += row.getInt(1);
                }
                return sum;
            }
        };
        assertThat(alike(rows, doing(connection -> connection.setAutoCommit(false)), rows))
                .containsExactly("55", "done", "55");
    }

    private List<String> alike(Step... steps) throws SQLException {
        plain.execute("DELETE FROM notes; DELETE FROM files");
        port().execute("DELETE FROM files");
        List<String> outcomes = outcomes(wrapped(), steps);
        assertThat(outcomes).isEqualTo(outcomes(source(plain), steps));
        return outcomes;
    }

    private static List<String> outcomes(DataSource source, Step... steps) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Stream.of(steps).map(step -> outcome(step, connection)).toList();
        }
    }

    private static String outcome(Step step, Connection connection) {
        try {
            return String.valueOf(step.on(connection));
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }

    private static Step doing(Action action) {
        return connection -> {
            action.on(connection);
            return "done";
        };
    }

    private static Step query(String sql) {
        return connection -> texts(connection, sql);
    }

    private static Step execute(String sql) {
        return doing(connection -> {
            try (Statement statement = connection.createStatement()) {
                statement.execute(sql);
            }
        });
    }

    private interface Binding {
        void on(PreparedStatement insert) throws SQLException;
    }

    private static Step storing(Binding binding) {
        return doing(connection -> {
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO files VALUES (1, ?)")) {
                binding.on(insert);
                insert.executeUpdate();
                connection.commit();
            }
        });
    }
}
