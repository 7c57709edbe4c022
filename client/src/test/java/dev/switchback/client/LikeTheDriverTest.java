package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** The same calls are made on the plain driver and on the wrapper, and must have the same results. */
class LikeTheDriverTest extends SqlFixture {
    private static final String STATE = """
            SELECT concat_ws('|', current_setting('search_path'), current_setting('application_name'), current_setting('TimeZone'),
                             current_user, nullif(current_setting('app.tenant', true), ''), current_setting('transaction_isolation'))""";

    private static final String SETTERS = """
            CREATE FUNCTION log_in(text) RETURNS text RETURN set_config('app.tenant', $1, false) || set_config('app.now', '', true);
            CREATE FUNCTION pick_team() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN SET SESSION app.team TO 'red'; SET search_path = b, public; END $$""";

    private final FakeShard plain = new FakeShard();
    private long epoch = 3;

    private interface Step {
        Object on(Connection connection) throws SQLException;
    }

    private interface Action {
        void on(Connection connection) throws SQLException;
    }

    @BeforeEach
    void furnish() {
        // The begin function must not depend on the settings under test.
        Stream.of(main, leave, plain).forEach(shard -> shard.execute("""
                CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE files (id int, content oid);
                GRANT USAGE ON SCHEMA switchbacksql_notes TO PUBLIC;
                ALTER FUNCTION switchbacksql_notes.begin SECURITY DEFINER SET search_path = public"""));
    }

    @Test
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

    @Test
    void aFunctionMayHaveAnAtomicBody() throws SQLException {
        String make =
                "CREATE OR REPLACE FUNCTION two() RETURNS int BEGIN ATOMIC SELECT 1; SELECT CASE WHEN true THEN 2 END; END";
        assertThat(alike(execute(make), query("SELECT two()"))).endsWith("[2]");
        assertThat(outcomes(both(), execute(make + "; END"), execute("CREATE PROCEDURE p() BEGIN ATOMIC END; END")))
                .containsOnly("0A000");
    }

    @Test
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

    @Test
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
        alike(manual, serializable, execute("INSERT INTO notes VALUES (1)"), readOnly, commit);
        assertThat(main.ids()).containsExactly("1");
    }

    @Test
    void whatResetAllTookFromASetterStaysGone() throws SQLException {
        alike(
                doing(connection -> connection.setSchema("b")),
                doing(connection -> connection.setClientInfo("ApplicationName", "b")),
                execute("RESET ALL"),
                doing(connection -> handOver()),
                query(STATE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRoleOutlastsTheReplayOfTheSessionsUser(boolean sessionIsLost) throws SQLException {
        Runnable leaveSession = sessionIsLost ? main::endSessions : this::handOver;
        assertThat(alike(
                        execute("RESET ROLE"),
                        execute("SET SESSION AUTHORIZATION pg_monitor"),
                        execute("SET ROLE pg_read_all_stats"),
                        doing(connection -> leaveSession.run()),
                        query("SELECT session_user || '|' || current_user")))
                .endsWith("[pg_monitor|pg_read_all_stats]");
    }

    @ParameterizedTest
    @CsvSource({"transaction, done", "always, 25006"})
    void readOnlyBindsALoneStatementOnlyIfTheDriverIsToldSo(String mode, String outcome) throws SQLException {
        Step[] steps = {
            doing(connection -> connection.setReadOnly(true)),
            execute("INSERT INTO files VALUES (1)"),
            query("SELECT 1"),
            execute("INSERT INTO files VALUES (2)"),
            doing(connection -> connection.setAutoCommit(false)),
            execute("INSERT INTO files VALUES (3)")
        };
        List<PGSimpleDataSource> sources = List.of(main.source(), plain.source());
        sources.forEach(source -> source.setReadOnlyMode(mode));

        assertThat(outcomes(builder().store("main", sources.subList(0, 1)).build(), steps))
                .isEqualTo(outcomes(sources.getLast(), steps))
                .containsExactly("done", outcome, "[1]", outcome, "done", "25006");
    }

    @Test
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

        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            List<String> done = new ArrayList<>();
            try (Connection expected = plain.source().getConnection();
                    Connection wrapped = both().getConnection()) {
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

    @Test
    void anErrorThatMakesAPoolDropTheConnectionIsNotCalledRetryable() throws SQLException {
        String unsupported = "SELECT count(*) FROM notes FOR UPDATE";
        main.execute("""
                CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE feature_not_supported; END';
                CREATE CONSTRAINT TRIGGER refuse AFTER INSERT ON notes INITIALLY DEFERRED
                  FOR EACH ROW WHEN (NEW.id = 13) EXECUTE FUNCTION refuse()""");
        try (HikariDataSource below = new HikariDataSource()) {
            below.setDataSource(main.source());
            try (Connection connection =
                    builder().store("main", List.of(below)).build().getConnection()) {
                assertState("0A000", () -> FakeShard.texts(connection, unsupported));
                assertState("0A000", () -> insert(connection, 13));
                connection.setAutoCommit(false);
                insert(connection, 1);
                assertState("0A000", () -> FakeShard.texts(connection, unsupported));
                assertState("25P02", () -> insert(connection, 2));
                assertState("25P02", connection::commit);
                insert(connection, 3);
                connection.commit();
            }
        }
        assertThat(main.ids()).containsExactly("3");
    }

    @Test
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

    @Test
    void aBadSettingIsRefusedAtOnceAndChangesNothing() throws SQLException {
        assertThat(alike(
                        doing(connection -> connection.setTransactionIsolation(Connection.TRANSACTION_NONE)),
                        doing(connection -> connection.setHoldability(7)),
                        doing(connection -> connection.setNetworkTimeout(Runnable::run, -1)),
                        query("SELECT 1")))
                .endsWith("[1]");
    }

    @Test
    void aStatementClosesOnCompletion() throws SQLException {
        assertThat(alike(connection -> {
                    Statement statement = connection.createStatement();
                    statement.closeOnCompletion();
                    statement.executeQuery("SELECT 1").close();
                    return statement.isClosed();
                }))
                .containsExactly("true");
    }

    @Test
    void aConnectionThatCannotTakeItsLockAlongFailsAsALostOneDoes() throws SQLException {
        try (Connection holder = both().getConnection();
                Connection listener = both().getConnection();
                Connection done = both().getConnection()) {
            FakeShard.texts(holder, "SELECT pg_advisory_lock(42)");
            update(listener, "LISTEN news");
            FakeShard.texts(done, "SELECT pg_try_advisory_lock(43)");
            FakeShard.texts(done, "SELECT pg_advisory_unlock_all()");
            insert(holder, 1);
            cutOver();

            assertState("08003", () -> insert(holder, 2));
            assertState("08003", () -> insert(listener, 3));
            insert(done, 4);
            assertThat(holder.isClosed()).isTrue();
        }
        assertThat(leave.ids()).containsExactly("4");
    }

    @Test
    void aSettingWhoseNameIsAParameterFollowsAHandoff() throws SQLException {
        try (Connection connection = both().getConnection();
                PreparedStatement set = connection.prepareStatement(
                        "SELECT '{}'::jsonb ?? '?', /* ? */ ?, set_config(?::text, upper(?), false)")) {
            set.setString(1, "port");
            set.setString(2, "app.tenant");
            set.setString(3, "acme");
            set.execute();
            for (String name : List.of("app.user", "app.team")) {
                set.setString(2, name);
                set.addBatch();
            }
            set.executeBatch();
            cutOver();

            assertThat(
                            FakeShard.texts(
                                    connection,
                                    "SELECT current_setting('app.' || name, true) FROM unnest('{tenant,user,team}'::text[]) name"))
                    .containsExactly("ACME", "ACME", "ACME");
        }
    }

    @Test
    void aSettingWhoseNameIsComputedIsNotLostInSilence() throws SQLException {
        try (Connection lasting = both().getConnection();
                Connection local = both().getConnection()) {
            FakeShard.texts(lasting, "SELECT set_config('app.' || 'tenant', concat('7', true), false)");
            FakeShard.texts(local, "SELECT set_config('app.' || 'tenant', concat('7', false), true)");
            insert(lasting, 1);
            cutOver();

            assertState("08003", () -> insert(lasting, 2));
            insert(local, 3);
        }
        assertThat(leave.ids()).containsExactly("3");
    }

    @Test
    void whatAFunctionHasSetFollowsAHandoff() throws SQLException {
        Stream.of(main, leave).forEach(shard -> shard.execute(SETTERS));
        try (Connection connection = both().getConnection()) {
            FakeShard.texts(connection, "SELECT log_in('acme'), pick_team()");
            cutOver();

            assertThat(
                            FakeShard.texts(
                                    connection,
                                    "SELECT concat_ws(' ', current_setting('app.tenant'), current_setting('app.team'), current_schema)"))
                    .containsExactly("acme red b");
        }
    }

    @Test
    void aLostSessionClosesTheConnectionOnlyIfAFunctionCouldHaveSetSomething() throws SQLException {
        main.execute("""
                CREATE FUNCTION briefly(id int) RETURNS void LANGUAGE plpgsql AS $$
                BEGIN PERFORM set_config('app.user', abs(id)::text, true); SET LOCAL app.step = 1; END $$""");
        try (Connection connection = both().getConnection()) {
            insert(connection, 1);
            main.endSessions();
            insert(connection, 2);

            main.execute(SETTERS);
            FakeShard.texts(connection, "SELECT log_in('acme')");
            main.endSessions();
            assertState("08003", () -> insert(connection, 3));
        }
        assertThat(main.ids()).containsExactly("1", "2");
    }

    private void handOver() {
        boolean toNew = ++epoch % 2 == 0;
        (toNew ? main : leave).close();
        (toNew ? leave : main).open(ticket(toNew ? NEW : OLD, epoch, 1));
        route(toNew ? NEW : OLD, epoch, 1);
    }

    private List<String> alike(Step... steps) throws SQLException {
        List<String> outcomes = outcomes(both(), steps);
        assertThat(outcomes).isEqualTo(outcomes(plain.source(), steps));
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
        return connection -> FakeShard.texts(connection, sql);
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
