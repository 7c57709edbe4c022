package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.lab.data.DirectShards;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/** What a connection takes along at a handoff. What it cannot take ends it, and is never lost in silence. */
class FollowingIT extends JdbcScenario {
    private static final String ENDED_AT_A_HANDOFF = "57P01";

    /** The statement, a question for afterwards, and its answer. */
    private static final String SETTINGS_THAT_FOLLOW = """
            SELECT become('pg_monitor')                     | SELECT current_user                  | pg_monitor
            SELECT act_for('acme')                          | SELECT current_setting('app.tenant') | acme
            SELECT "set-tenant"()                           | SELECT current_setting('app.tenant') | acme
            SELECT act_by_set()                             | SELECT current_setting('my.tenant')  | acme
            SELECT "set_config"('own.one', 'a', false)      | SELECT current_setting('own.one')    | a
            SELECT set_config(/**/ 'own.größe', 'b', false) | SELECT current_setting('own.größe')  | b
            SET SESSION a.b.c.d.e.f = 'deep'                | SHOW a.b.c.d.e.f                     | deep
            SELECT go_east()                                | SHOW TimeZone                        | Asia/Tokyo
            SELECT enter()                                  | SHOW search_path                     | acme
            DO $$ BEGIN SET app.tenant = 'acme'; END $$     | SELECT current_setting('app.tenant') | acme
            DO $$ BEGIN SET work_mem = '9MB'; END $$        | SHOW work_mem                        | 9MB
            SELECT pg_advisory_lock(43), pg_advisory_unlock_all()     | SELECT 1                   | 1
            SELECT set_config(concat('app.', 'tenant'), 'x', true)    | SELECT 1                   | 1""";

    private static final List<String> WHAT_CANNOT_FOLLOW = List.of(
            "SELECT pg_advisory_lock(42)",
            "LISTEN news",
            "SELECT claim(7)",
            "CREATE TEMP TABLE notes (id int)",
            "SELECT keep_tenant()",
            "SELECT keep_by_set('tenant')",
            "SELECT keep_by_dollars('tenant')",
            "SELECT set_config('app.' || 'tenant', concat('7', true), false)",
            "SELECT \"set_config\"('own.' || 'one', 'x', false)",
            "DO $$ BEGIN PERFORM set_config('app.' || 'tenant', 'x', false); END $$");

    @Override
    String furniture() {
        return """
                CREATE SEQUENCE ids;
                CREATE FUNCTION share(days int) RETURNS int RETURN 100 / days;
                CREATE FUNCTION become(who text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET ROLE %I', who); END $$;
                CREATE FUNCTION go_east() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET TIME ZONE 'Asia/Tokyo'; END $$;
                CREATE FUNCTION act_for(who text) RETURNS text RETURN set_config('app.tenant', coalesce(who, current_setting('app.usual', true)), false);
                CREATE FUNCTION "set-tenant"() RETURNS text RETURN set_config('app.tenant', 'acme', false);
                CREATE FUNCTION enter() RETURNS text RETURN set_config('search_path', 'acme', false);
                CREATE FUNCTION claim(job int) RETURNS boolean RETURN pg_try_advisory_lock(job);
                CREATE FUNCTION keep(name text) RETURNS text RETURN set_config('app.' || name, 'x', false);
                CREATE FUNCTION keep_tenant() RETURNS text LANGUAGE sql AS $$ SELECT keep('tenant') $$;
                CREATE FUNCTION act_by_set() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE $q$SET my.tenant = 'acme'$q$; END $$;
                CREATE FUNCTION keep_by_dollars(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format($q$SET my.%I = 1$q$, name); END $$;
                CREATE FUNCTION keep_by_set(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET app.%I = 1', name); END $$""";
    }

    @Case
    void aSettingThatTheSqlDoesNotShowFollowsAHandoff() throws SQLException {
        Map<List<String>, Connection> sessions = withSettings();
        handOver();

        each(sessions, (row, connection) -> {
            try (connection) {
                assertThat(one(connection, row.get(1))).as(row.get(0)).isEqualTo(row.get(2));
                expectOnTheAuthority(connection);
            }
        });
    }

    @Case
    void aLostSessionComesBackWithItsSettingsOrNotAtAll() throws SQLException {
        each(withSettings(), (row, connection) -> {
            try (connection) {
                loseSession(connection);
                String answer;
                try {
                    answer = one(connection, row.get(1));
                } catch (SQLException ended) {
                    assertThat(connection.isValid(0))
                            .as("%s got %s", row.get(0), ended)
                            .isFalse();
                    return;
                }
                assertThat(answer).as(row.get(0)).isEqualTo(row.get(2));
            }
        });
    }

    @Case
    void whatCannotFollowEndsTheSession() throws SQLException {
        Map<String, Connection> sessions = new LinkedHashMap<>();
        for (String sql : WHAT_CANNOT_FOLLOW) {
            sessions.put(sql, prepared(sql));
        }
        handOver();

        each(sessions, (sql, connection) -> {
            try (connection) {
                connection.setAutoCommit(false);
                assertThatThrownBy(() -> insert(connection, 1), "%s", sql)
                        .hasFieldOrPropertyWithValue("SQLState", ENDED_AT_A_HANDOFF);
            }
        });
    }

    @Case
    void soDoesALockThatALostSessionHeld() throws SQLException {
        try (Connection connection = prepared("SELECT claim(7)")) {
            loseSession(connection);
            assertThatThrownBy(() -> insert(connection, 1)).isInstanceOf(SQLException.class);
        }
        assertThat(ids()).isEmpty();
    }

    @Case
    void aTransactionWhoseSessionIsLostCommitsNothing() throws SQLException {
        try (Connection connection = wrapped().getConnection()) {
            connection.setAutoCommit(false);
            insert(connection, 1);
            loseSession(connection);
            assertThatThrownBy(() -> insert(connection, 2)).isInstanceOf(SQLException.class);
            assertThatThrownBy(connection::commit).isInstanceOf(SQLException.class);
        }
        assertThat(ids()).isEmpty();
    }

    @Case
    void aTemporaryTableThatWasDroppedEndsNoSession() throws SQLException {
        try (Connection connection = prepared("CREATE TEMP TABLE scratch (id int); DROP TABLE scratch")) {
            handOver();
            expectOnTheAuthority(connection);
        }
    }

    @Case
    void settingsFollowWithTheDriversSimpleQueriesToo() throws SQLException {
        PGSimpleDataSource simple = source(port());
        simple.setPreferQueryMode(PreferQueryMode.SIMPLE);
        try (Connection connection = wrapping(simple).getConnection()) {
            texts(connection, "SET work_mem = '9MB'");
            texts(connection, "SELECT act_for('acme')");
            handOver();
            assertThat(one(connection, "SELECT current_setting('work_mem') || current_setting('app.tenant')"))
                    .isEqualTo("9MBacme");
        }
    }

    @Case
    void anotherSessionsIdIsNotGivenAfterAHandoff() throws SQLException {
        try (Connection connection = prepared("SELECT nextval('ids')")) {
            handOver();
            assertState("55000", () -> one(connection, "SELECT lastval()"));
        }
    }

    @Case
    void aConnectionTakesItsSettingsStatementsAndBatchesAlong() throws SQLException {
        try (Connection connection = wrapped().getConnection();
                Statement reader = connection.createStatement();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO notes VALUES (?, ?)")) {
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            ResultSet readBefore = reader.executeQuery("SELECT 'before'");
            insert.setBytes(2, new byte[] {1});
            // Often enough for the driver to prepare it on the server.
            for (int id = 1; id <= 8; id++) {
                insert.setInt(1, id);
                insert.executeUpdate();
            }
            for (int id = 9; id <= 10; id++) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            handOver();

            assertThat(insert.executeBatch()).hasSize(2);
            insert.setInt(1, 11);
            insert.setBinaryStream(2, new ByteArrayInputStream(new byte[] {7}));
            handOver();
            insert.executeUpdate();
            assertThat(readBefore.next()).isTrue();
            assertThat(one(connection, "SHOW transaction_isolation")).isEqualTo("repeatable read");
            connection.setReadOnly(true);
            connection.setAutoCommit(false);
            assertState("25006", () -> insert(connection, 12));
        }
        assertThat(textsIn(Side.OLD, "SELECT body FROM notes WHERE id > 9 ORDER BY id"))
                .containsExactly("\\x01", "\\x07");
    }

    @Case
    void poolsAboveAndBelowSurviveAHandoff() throws SQLException {
        try (HikariDataSource below = port().pool(0, 1);
                HikariDataSource above = new HikariDataSource()) {
            below.setConnectionInitSql("SET app.tenant = 'acme'");
            above.setDataSource(wrapping(below));
            above.setMaximumPoolSize(1);
            for (int id = 1; id <= 2; id++) {
                try (Connection connection = above.getConnection()) {
                    insert(connection, id);
                    assertThat(one(connection, "SHOW app.tenant")).isEqualTo("acme");
                }
                handOver();
            }
        }
        assertThat(ids()).containsExactly("1", "2");
    }

    @Case
    void aCopyManagerOfAnEarlierTransactionTakesPartInLaterOnes() throws SQLException, IOException {
        try (Connection connection = wrapped().getConnection()) {
            connection.setAutoCommit(false);
            CopyManager manager = connection.unwrap(PGConnection.class).getCopyAPI();
            connection.commit();

            copy(manager, "1");
            insert(connection, 2);
            connection.rollback();
            copy(manager, "3");
            connection.commit();
            assertState("23505", () -> copy(manager, "3"));
            assertState("25P02", () -> insert(connection, 4));
            connection.rollback();
            handOver();
            copy(manager, "5");
            connection.commit();
        }
        assertThat(ids()).containsExactly("3", "5");
    }

    @Case
    void threadsThatShareAConnectionLoseNoWrite() throws SQLException {
        try (Connection connection = wrapped().getConnection()) {
            List<CompletableFuture<Void>> threads = Stream.of(1000, 2000, 3000)
                    .map(first -> inBackground(() -> {
                        for (int id = first; id < first + 50; id++) {
                            new SqlSession(connection).run("INSERT INTO notes VALUES (" + id + ")");
                        }
                    }))
                    .toList();
            handOver();
            threads.forEach(CompletableFuture::join);
        }
        assertThat(ids()).hasSize(150);
    }

    @Case
    void anotherThreadMayEndAStatement() throws SQLException {
        try (Connection connection = wrapped().getConnection();
                Statement slow = connection.createStatement()) {
            CompletableFuture<Void> running = inBackground(() -> assertState(
                    "57014",
                    () -> slow.execute("DO $$ BEGIN INSERT INTO notes VALUES (1); PERFORM pg_sleep(600); END $$")));
            DirectShards server = store(authority());
            await(
                    "it sleeps",
                    () -> server.sum(
                                    "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'DO %' AND wait_event = 'PgSleep'")
                            > 0);

            slow.cancel();

            running.join();
            insert(connection, 2);
        }
        assertThat(ids()).containsExactly("2");
    }

    @Case
    void aSettingWhoseNameIsAParameterFollowsAHandoff() throws SQLException {
        try (Connection connection = wrapped().getConnection();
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
            handOver();

            assertThat(
                            texts(
                                    connection,
                                    "SELECT current_setting('app.' || name, true) FROM unnest('{tenant,user,team}'::text[]) name"))
                    .containsExactly("ACME", "ACME", "ACME");
        }
    }

    @Case
    void anOutParameterOutlastsAFailureAndAHandoff() throws SQLException {
        try (Connection connection = wrapped().getConnection();
                CallableStatement call = connection.prepareCall("{? = call share(?)}")) {
            call.registerOutParameter(1, Types.INTEGER);
            call.setInt(2, 0);
            assertState("22012", call::execute);
            call.setInt(2, 4);
            handOver();

            call.execute();

            assertThat(call.getInt(1)).isEqualTo(25);
        }
    }

    private interface Check<T> {
        void on(T key, Connection connection) throws SQLException;
    }

    /** Tells of all that fail. */
    private static <T> void each(Map<T, Connection> sessions, Check<T> check) {
        assertThat(sessions.entrySet()).allSatisfy(session -> check.on(session.getKey(), session.getValue()));
    }

    private Map<List<String>, Connection> withSettings() throws SQLException {
        Map<List<String>, Connection> sessions = new LinkedHashMap<>();
        for (String line : SETTINGS_THAT_FOLLOW.lines().toList()) {
            List<String> row = List.of(line.split(" +\\| ", -1));
            sessions.put(row, prepared(row.get(0)));
        }
        return sessions;
    }

    /** A connection that has run the statement. */
    private Connection prepared(String sql) throws SQLException {
        Connection connection = closedAtTheEnd(wrapped().getConnection());
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.execute();
        }
        return connection;
    }

    private void expectOnTheAuthority(Connection connection) throws SQLException {
        assertThat(one(connection, "SHOW cluster_name")).isEqualTo(authority().server);
    }

    private static void copy(CopyManager manager, String id) throws SQLException, IOException {
        manager.copyIn("COPY notes (id) FROM STDIN", new StringReader(id));
    }
}
