package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/** What a connection takes from the pools below it, carries between them, and leaves in them. Each pool has one session. */
class PooledSessionsTest extends SqlFixture {
    private final HikariDataSource oldPool = pool(main);
    private final HikariDataSource newPool = pool(leave);
    private final DataSource wrapped = builder()
            .patience(Duration.ofSeconds(20))
            .store("main", List.of(oldPool))
            .store("leave", List.of(newPool))
            .build();

    @BeforeEach
    void furnish() {
        Stream.of(main, leave).forEach(shard -> shard.execute("""
                CREATE SCHEMA acme; CREATE SEQUENCE ids; GRANT USAGE ON SCHEMA switchbacksql_notes TO PUBLIC;
                ALTER FUNCTION switchbacksql_notes.begin SECURITY DEFINER SET search_path = public;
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
                CREATE FUNCTION keep_by_set(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET app.%I = 1', name); END $$"""));
    }

    @AfterEach
    void closePools() {
        oldPool.close();
        newPool.close();
    }

    @Test
    void aConnectionStartsWithItsPoolsAutoCommit() throws SQLException {
        oldPool.setAutoCommit(false);
        try (Connection connection = wrapped.getConnection()) {
            insert(connection, 1);
            connection.rollback();
            insert(connection, 2);
            connection.commit();
            insert(connection, 3);
        }
        try (Connection connection = wrapped.getConnection()) {
            assertThat(connection.getAutoCommit()).isFalse();
            connection.setAutoCommit(true);
            insert(connection, 4);
        }
        assertThat(main.ids()).containsExactly("2", "4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatIsSetBackJustBeforeClosingReachesThePool(boolean autoCommit) throws SQLException {
        try (Connection connection = wrapped.getConnection()) {
            connection.setAutoCommit(autoCommit);
            connection.setSchema("acme");
            assertThat(one(connection, "SELECT current_schema")).isEqualTo("acme");
            if (!autoCommit) {
                connection.commit();
            }
            connection.setSchema("public");
        }
        assertThat(one(oldPool, "SELECT current_schema")).isEqualTo("public");
    }

    @Test
    void resetAllSparesWhatTheStoreHasNotedOfTheTransaction() throws SQLException {
        try (Connection connection = wrapped.getConnection()) {
            connection.setAutoCommit(false);
            update(connection, "SET app.tenant = 'acme'; SET LOCAL switchback.reached = 'other'");
            update(connection, "SET LOCAL switchback.kept = 'switchback.link'; SET LOCAL switchback.link = 3");

            update(connection, "RESET ALL; SET LOCAL app.user_name = 'ann'");
            update(connection, "RESET ALL");

            assertThat(FakeShard.texts(connection, """
                            SELECT current_setting(name)
                            FROM unnest('{app.tenant, app.user_name, switchback.reached, switchback.link}'::text[]) name""")).containsExactly("", "", "other", "3");
        }
    }

    @Test
    void aSessionThatIsLeftAtAHandoffIsNotLentAgain() throws SQLException {
        try (Connection connection = wrapped.getConnection()) {
            update(connection, "SET ROLE pg_monitor; SET app.tenant = 'acme'");
            cutOver();
            update(connection, "RESET ROLE; RESET app.tenant");
        }
        assertThat(one(oldPool, "SELECT concat(current_user, current_setting('app.tenant', true))"))
                .isEqualTo("postgres");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT become('pg_monitor')                     | SELECT current_user                  | pg_monitor
            SELECT act_for('acme')                          | SELECT current_setting('app.tenant') | acme
            SELECT "set-tenant"()                           | SELECT current_setting('app.tenant') | acme
            SELECT act_by_set()                             | SELECT current_setting('my.tenant')  | acme
            SELECT "set_config"('own.one', 'a', false)      | SELECT current_setting('own.one')    | a
            SELECT set_config(/**/ 'own.größe', 'b', false) | SELECT current_setting('own.größe')  | b
            SET SESSION a.b.c.d.e.f = 'deep'                | SHOW a.b.c.d.e.f                     | deep
            SELECT go_east()                                | SHOW TimeZone                        | Asia/Tokyo
            DO $$ BEGIN SET app.tenant = 'acme'; END $$     | SELECT current_setting('app.tenant') | acme
            DO $$ BEGIN SET work_mem = '9MB'; END $$        | SHOW work_mem                        | 9MB
            """)
    void aSettingThatTheSqlDoesNotShowFollowsAHandoff(String sql, String question, String answer) throws SQLException {
        try (Connection connection = wrapped.getConnection()) {
            run(connection, sql);
            cutOver();
            assertThat(one(connection, question)).isEqualTo(answer);
            assertThat(database(connection)).isEqualTo(leave.name);
        }
    }

    @Test
    void whatAFunctionSetsFollowsThoughAnEarlierBorrowerHadSetItToo() throws SQLException {
        one(oldPool, "SELECT enter()");
        try (Connection connection = wrapped.getConnection()) {
            one(connection, "SELECT public.enter()");
            cutOver();
            assertThat(one(connection, "SELECT current_schema")).isEqualTo("acme");
        }
    }

    @Test
    void anEmptyTemporaryTableClosesNoConnectionAndOneWithRowsDoes() throws SQLException {
        oldPool.setMaximumPoolSize(2);
        newPool.setMaximumPoolSize(2);
        oldPool.setConnectionInitSql("CREATE TEMP TABLE scratch (id int)");
        try (Connection idle = wrapped.getConnection();
                Connection using = wrapped.getConnection()) {
            database(idle);
            run(using, "INSERT INTO scratch VALUES (1)");
            cutOver();
            assertThat(database(idle)).isEqualTo(leave.name);
            assertState("08003", () -> database(using));
        }
    }

    @Test
    void whatAPoolSetsStaysWithItsStore() throws SQLException {
        oldPool.setConnectionInitSql("SET search_path = acme, public");
        try (Connection connection = wrapped.getConnection()) {
            assertThat(one(connection, "SELECT current_schema")).isEqualTo("acme");
            cutOver();
            assertThat(one(connection, "SELECT current_schema")).isEqualTo("public");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT claim(7)",
                "CREATE TEMP TABLE notes (id int)",
                "SELECT keep_tenant()",
                "SELECT keep_by_set('tenant')",
                "SELECT keep_by_dollars('tenant')",
                "SELECT \"set_config\"('own.' || 'one', 'x', false)",
                "DO $$ BEGIN PERFORM set_config('app.' || 'tenant', 'x', false); END $$"
            })
    void whatCannotFollowClosesTheConnection(String sql) throws SQLException {
        try (Connection connection = wrapped.getConnection()) {
            run(connection, sql);
            cutOver();
            assertState("08003", () -> insert(connection, 1));
        }
        assertThat(leave.ids()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT claim(7)", "SELECT become('pg_monitor')", "SELECT go_east()", "SELECT \"set-tenant\"()"})
    void soDoesWhatALostSessionMayHaveHeld(String sql) throws SQLException {
        try (Connection connection = both().getConnection()) {
            run(connection, sql);
            main.endSessions();
            assertState("08003", () -> database(connection));
        }
    }

    @Test
    void aLostSessionsSettingIsKnownOnlyIfItWasReadAfterTheFunctionRan() throws SQLException {
        try (Connection connection = both().getConnection()) {
            run(connection, "SELECT act_for('first')");
            run(connection, "SET app.tenant = 'acme'");
            main.endSessions();
            assertThat(one(connection, "SELECT current_setting('app.tenant')")).isEqualTo("acme");

            run(connection, "SELECT act_for('rival')");
            main.endSessions();
            assertState("08003", () -> database(connection));
        }
    }

    @Test
    void settingsFollowWithTheDriversSimpleQueriesToo() throws SQLException {
        List<PGSimpleDataSource> sources = List.of(main.source(), leave.source());
        sources.forEach(source -> source.setPreferQueryMode(PreferQueryMode.SIMPLE));
        try (Connection connection = builder()
                .store("main", List.of(sources.get(0)))
                .store("leave", List.of(sources.get(1)))
                .build()
                .getConnection()) {
            run(connection, "SET work_mem = '9MB'");
            run(connection, "SELECT act_for('acme')");
            cutOver();
            assertThat(one(connection, "SELECT current_setting('work_mem') || current_setting('app.tenant')"))
                    .isEqualTo("9MBacme");
        }
    }

    @Test
    void aStatementThatIsPreparedBetweenTransactionsHasTheHoldabilityThatWasSet() throws SQLException {
        try (Connection connection = both().getConnection()) {
            database(connection);
            connection.setHoldability(ResultSet.HOLD_CURSORS_OVER_COMMIT);
            try (PreparedStatement query = connection.prepareStatement("SELECT 1")) {
                assertThat(query.getResultSetHoldability()).isEqualTo(ResultSet.HOLD_CURSORS_OVER_COMMIT);
            }
        }
    }

    @Test
    void anotherBorrowersIdIsNotGivenAfterAHandoff() throws SQLException {
        one(newPool, "SELECT nextval('ids')");
        try (Connection connection = wrapped.getConnection()) {
            one(connection, "SELECT nextval('ids')");
            cutOver();
            assertState("55000", () -> one(connection, "SELECT lastval()"));
        }
    }

    @Test
    void anIdleStatementDoesNotKeepItsConnectionFromComingBack() throws SQLException {
        try (Connection connection = wrapped.getConnection();
                PreparedStatement idle = connection.prepareStatement("TABLE notes")) {
            idle.executeQuery();
            cutOver();
            update(connection, "SET app.tenant = 'acme'");
            leave.close();
            main.open(ticket(OLD, 5, 1));
            route(OLD, 5, 1);

            assertThat(database(connection)).isEqualTo(main.name);
            assertThat(one(connection, "SHOW app.tenant")).isEqualTo("acme");
        }
    }

    @Test
    void aStatementWhoseResultChangesTypeIsPreparedAgain() throws SQLException {
        for (DataSource source : List.of(wrapped, both())) {
            try (Connection connection = source.getConnection();
                    PreparedStatement read = connection.prepareStatement("SELECT id FROM notes")) {
                for (String type : List.of("bigint", "integer")) {
                    for (int i = 0; i < 8; i++) {
                        assertThat(read.executeQuery().next()).isFalse();
                    }
                    main.execute("ALTER TABLE notes ALTER id TYPE " + type);
                }
            }
        }
    }

    @Test
    void soItIsIfEachSessionThatItsPoolLendsHasTheOldPlan() throws SQLException {
        oldPool.setMaximumPoolSize(3);
        try (Connection first = wrapped.getConnection();
                Connection second = wrapped.getConnection();
                Connection third = wrapped.getConnection()) {
            for (int i = 0; i < 8; i++) {
                for (Connection each : List.of(first, second, third)) {
                    run(each, "SELECT id FROM notes");
                }
            }
        }
        main.execute("ALTER TABLE notes ALTER id TYPE bigint");

        try (Connection connection = wrapped.getConnection()) {
            run(connection, "SELECT id FROM notes");
            assertThat(database(connection)).isEqualTo(main.name);
        }
    }

    @Test
    void aPoolSeesItsBorrowersThreadLocals() throws SQLException {
        ThreadLocal<String> tenant = new ThreadLocal<>();
        try (HikariDataSource byTenant = new HikariDataSource() {
            @Override
            public Connection getConnection() throws SQLException {
                Connection loan = oldPool.getConnection();
                update(loan, "SET app.tenant = '" + tenant.get() + "'");
                return loan;
            }
        }) {
            DataSource source = builder().store("main", List.of(byTenant)).build();
            for (String who : List.of("acme", "bolt", "acme", "bolt")) {
                tenant.set(who);
                assertThat(one(source, "SHOW app.tenant")).isEqualTo(who);
            }
        }
    }

    @Test
    void theCallersThreadStaysOutOfAWrappedPoolUntilThatLends() throws SQLException {
        List<Thread> borrowers = new CopyOnWriteArrayList<>();
        DataSource traced = (DataSource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DataSource.class}, (_, method, values) -> {
                    if (method.getName().equals("getConnection")) {
                        borrowers.add(Thread.currentThread());
                    }
                    return method.invoke(oldPool, values);
                });
        DataSource impatient = builder()
                .patience(Duration.ofMillis(300))
                .store("main", List.of(traced))
                .build();

        try (Connection _ = oldPool.getConnection()) {
            assertThatThrownBy(() -> one(impatient, "SELECT 1"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            failed -> assertThat(failed.getSQLState()).isEqualTo("08001"));
            assertThat(borrowers).isEmpty();
        }
        DataSource patient = builder()
                .patience(Duration.ofSeconds(20))
                .store("main", List.of(traced))
                .build();
        assertThat(one(patient, "SELECT 1")).isEqualTo("1");
        assertThat(borrowers).containsOnly(Thread.currentThread());
    }

    private static void run(Connection connection, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.execute();
        }
    }

    private static String one(DataSource source, String query) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return one(connection, query);
        }
    }

    private static String one(Connection connection, String query) throws SQLException {
        return FakeShard.texts(connection, query).getFirst();
    }

    private static HikariDataSource pool(FakeShard shard) {
        HikariDataSource pool = new HikariDataSource();
        pool.setDataSource(shard.source());
        pool.setMaximumPoolSize(1);
        return pool;
    }
}
