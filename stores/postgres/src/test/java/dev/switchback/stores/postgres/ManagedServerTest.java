package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.LonePooler;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.shard.Builder;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Splits and moves behind a real PgBouncer, and under the defaults that old servers have. */
class ManagedServerTest {
    private static final JsonNode NOTES = Json.MAPPER.readTree("{\"notes\": [\"id\"]}");
    private static final String SCHEMA = """
            CREATE TABLE notes (id int PRIMARY KEY, body text);
            CREATE INDEX notes_by_body ON notes (body);
            INSERT INTO notes SELECT i, 'note' FROM generate_series(1, 50) i""";

    private static final String WAITERS = """
            SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = 1 AND NOT granted
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database())""";

    @ParameterizedTest(name = "{0} {1}")
    @CsvSource({
        "POOLED, json-to-table",
        "REPEATABLE_READ, json-to-table",
        "OLD_DEFAULTS, many-types",
        "POOLED_OLD_DEFAULTS, many-types",
        "POOLED_OLD_DEFAULTS, awkward-names"
    })
    void aSplitGoesThereAndBack(Hosting hosting, String name) throws Throwable {
        hosting.run(() -> new LadderTest().everyStepKeepsEveryRecord(name));
    }

    @ParameterizedTest(name = "{0} {1}")
    @CsvSource({"REPEATABLE_READ, json-to-table", "OLD_DEFAULTS, many-types", "POOLED_OLD_DEFAULTS, json-to-table"})
    void aMoveGoesThereAndBack(Hosting hosting, String name) throws Throwable {
        hosting.run(() -> new MoveLadderTest().reshaped(name));
    }

    /** An error with them would hold a record's values, and be taken for one of a function's. */
    @Test
    void noErrorQuotesOurParameters() throws SQLException {
        try (Database database = new Database("")) {
            database.alter(
                    "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET log_parameter_max_length_on_error = 1024', current_database()); END $$");
            try (Server server = new Server(database.url());
                    Session session = server.background()) {
                assertThat(session.texts("SELECT current_setting('log_parameter_max_length_on_error')"))
                        .containsExactly("0");
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"OLD_DEFAULTS", "POOLED_OLD_DEFAULTS"})
    void aRoutedWriteIsDurableAndReadCommittedWhateverTheDefaults(Hosting hosting) throws Throwable {
        hosting.run(() -> {
            try (Rig rig = new Rig(SCHEMA + """
                    ; CREATE TABLE seen (settings text);
                    CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                      INSERT INTO seen VALUES (concat_ws(', ', current_setting('synchronous_commit'),
                        current_setting('transaction_isolation'), current_setting('statement_timeout')));
                      RETURN NULL;
                    END $$;
                    CREATE TRIGGER see AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION see()""", NOTES)) {
                rig.adopt().patch("1", "{\"body\": \"routed\"}");
                rig.database.write("UPDATE notes SET body = 'plain' WHERE id = 1");
                assertThat(rig.database.texts("SELECT settings FROM seen"))
                        .containsExactly("on, read committed, 0", "off, serializable, 1min");
            }
        });
    }

    @Test
    void anIndexIsBuiltPastThePoolerWithNoTimeLimitOrElseThroughIt() throws Throwable {
        Hosting.POOLED_OLD_DEFAULTS.run(() -> {
            try (Database database = new Database(SCHEMA + """
                    ; CREATE FUNCTION outlasts_any_limit(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
                    AS $$ BEGIN ASSERT current_setting('statement_timeout') = '0'; RETURN $1; END $$""")) {
                assertThat(builds(database.urlWithAWayPastThePooler(), "slow", "public.outlasts_any_limit(id)"))
                        .isTrue();
                assertThat(builds(database.urlWithAWayPastThePooler() + "/closed", "quick", "id"))
                        .isTrue();
            }
        });
    }

    private static boolean builds(String url, String name, String expression) {
        try (Server server = new Server(url)) {
            return Builder.alone(server, Names.of(Fixtures.DATASET), session -> {
                String create = "CREATE INDEX CONCURRENTLY %s ON public.notes (%s)".formatted(name, expression);
                Builder.build(session, new MoveSchema.Index("public." + name, create));
                return "";
            });
        }
    }

    @Test
    void nothingOfOursStaysInAPooledSession() throws Throwable {
        Hosting.POOLED_OLD_DEFAULTS.run(() -> {
            try (MoveRig rig = new MoveRig(SCHEMA, NOTES)) {
                rig.start().fill();
                for (int i = 0; i < 20; i++) {
                    Rig.served(rig.send(Operation.Kind.PATCH, "1", "{\"body\": \"" + i + "\"}"));
                }
                rig.cutOver();
                Rig.served(
                        rig.wrapped(
                                "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; UPDATE notes SET body = 'wrapped' WHERE id = 2"));
                Database next = rig.next.getFirst();
                assertThat(next.texts("SELECT indisvalid FROM pg_index WHERE indexrelid = 'notes_by_body'::regclass"))
                        .containsExactly("t");
                assertThat(leftInTheAgentsPool(rig.old)).isEmpty();
                assertThat(leftInTheAgentsPool(next)).isEmpty();
            }
        });
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theResolverGoesOnThoughOthersWantEverySessionOfThePool() throws Throwable {
        Hosting.POOLED.run(() -> {
            try (MoveRig rig = new MoveRig(SCHEMA, NOTES)) {
                rig.start().fill().cutOver().stopAgent();
                rig.lose("UPDATE notes SET body = 'awaited' WHERE id = 1");
                Seals seals = rig.side(false).seals();
                Database next = rig.next.getFirst();
                seals.look();
                seals.look();

                next.alter("SELECT pg_advisory_lock(1)");
                try (Server rights = new Server(next.url());
                        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                    for (int i = 0; i < LonePooler.POOL_SIZE; i++) {
                        threads.execute(() -> {
                            try (Session session = rights.background()) {
                                session.execute("SELECT pg_advisory_xact_lock_shared(1)");
                            }
                        });
                    }
                    try {
                        int looksOnceFull = 0;
                        while (looksOnceFull < 50) {
                            assertThat(seals.look().transactions()).hasSize(1);
                            int waiting = next.texts(WAITERS).size();
                            looksOnceFull += waiting >= LonePooler.POOL_SIZE - 1 ? 1 : 0;
                        }
                    } finally {
                        next.alter("SELECT pg_advisory_unlock(1)");
                    }
                }
            }
        });
    }

    @Test
    @Timeout(60)
    void couriersThatWouldKeepEverySessionOfThePoolKeepNone() throws Throwable {
        Hosting.POOLED.run(() -> {
            List<Server> agents = new ArrayList<>();
            try (Database database = new Database("")) {
                // A role that has no session but the pool's.
                String url = database.url().replaceFirst("//[^@]*@", "//application@");
                Stream.generate(() -> new Server(url))
                        .limit(LonePooler.POOL_SIZE)
                        .forEach(agents::add);
                long keeping = 0;
                do {
                    for (Server agent : agents) {
                        agent.noteWritesOnTheirWay();
                        try (Session session = agent.awaitedCourier()) {
                            keeping = session.number(
                                    "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'");
                        }
                    }
                    assertThat(Thread.interrupted()).as("the time is up").isFalse();
                } while (keeping == LonePooler.POOL_SIZE - 1);
            } finally {
                agents.forEach(Server::close);
            }
        });
    }

    @Test
    void everyPlainWriterIsListedThoughTheyShareASession() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, NOTES)) {
            rig.start();
            rig.old.alter("""
                    BEGIN;
                    SET LOCAL application_name = payroll; UPDATE notes SET body = 'a' WHERE id = 1;
                    SET LOCAL application_name = billing; UPDATE notes SET body = 'b' WHERE id = 1""");
            assertThat(rig.old.texts(
                            "SELECT who FROM " + Names.of(Fixtures.DATASET).move() + ".writers"))
                    .anyMatch(who -> who.endsWith("(payroll)"))
                    .anyMatch(who -> who.endsWith("(billing)"));
        }
    }

    /** Holds every session of the pool at once, as the agents' next neighbours would get them. */
    private static List<String> leftInTheAgentsPool(Database database) throws SQLException {
        String url = database.url().replaceFirst("^postgresql://(.*?)@(.*)", "jdbc:postgresql://$2&user=$1");
        List<Connection> held = new ArrayList<>();
        List<String> left = new ArrayList<>();
        try {
            while (held.size() < LonePooler.POOL_SIZE) {
                // PgBouncer keeps a name for a client only if it is given at login, which the driver does for a known
                // version.
                held.add(DriverManager.getConnection(
                        url + "&prepareThreshold=0&ApplicationName=neighbour&assumeMinServerVersion=15"));
                held.getLast().setAutoCommit(false);
                // The pooler itself sets the excepted ones, for each client.
                ResultSet rows = held.getLast().createStatement().executeQuery("""
                        SELECT name FROM pg_settings WHERE source = 'session'
                          AND name NOT IN ('application_name', 'client_encoding', 'DateStyle', 'TimeZone')
                        UNION ALL SELECT statement FROM pg_prepared_statements
                        UNION ALL SELECT locktype FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()
                        UNION ALL SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema()
                        UNION ALL SELECT pg_listening_channels()
                        UNION ALL SELECT 'another name' WHERE current_setting('application_name') <> 'neighbour'""");
                while (rows.next()) {
                    left.add(rows.getString(1));
                }
            }
        } finally {
            for (Connection connection : held) {
                connection.close();
            }
        }
        return left;
    }
}
