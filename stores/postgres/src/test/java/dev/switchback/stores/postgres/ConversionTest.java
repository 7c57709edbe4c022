package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.catalog.DefaultSettings;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A drafted change of type gives what the statement would under the database's settings, whatever a writer's are. */
class ConversionTest {
    private static final String TABLES = "{\"tasks\": [\"id\"], \"steps\": [\"task\"]}";
    private static final String STAGED = "switchbacknew_things.";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TimeZone | America/New_York | timestamp   | timestamptz   | 2026-01-05 12:00     | 2026-01-05 17:00+00
            TimeZone | America/New_York | timestamptz | timestamp(3)  | 2026-07-05 02:00+00  | 2026-07-04 22:00
            TimeZone | Asia/Tokyo       | date[]      | timestamptz[] | {2026-01-05}         | {2026-01-04 15:00+00}
            DateStyle | SQL, DMY        | date        | text          | 2026-02-01           | 01/02/2026
            IntervalStyle | iso_8601    | interval    | text          | 90 minutes           | PT1H30M
            bytea_output | escape       | bytea       | text          | abc                  | abc
            extra_float_digits | -12    | float8      | text          | 1230                 | 1.23e+03
            """)
    void inBothDirectionsAndThroughContract(
            String setting, String value, String from, String to, String before, String after) throws SQLException {
        try (Rig rig = new Rig(schema(from, before), Json.MAPPER.readTree(TABLES))) {
            rig.database.alter(
                    "DO $$ BEGIN EXECUTE format('ALTER ROLE CURRENT_USER IN DATABASE %%I SET %s = %%L', current_database(), '%s'); END $$"
                            .formatted(setting, value));
            Plan plan = rig.adopt()
                    .draft("ALTER TABLE tasks ALTER due TYPE %1$s; ALTER TABLE steps ALTER due TYPE %1$s"
                            .formatted(to));
            assertThat(plan.create()).startsWith("SET LOCAL " + setting + " = '" + value + "';");

            rig.migrate(plan)
                    .database
                    .write("INSERT INTO tasks VALUES (2, '%1$s'); INSERT INTO steps VALUES (2, 1, '%1$s')"
                            .formatted(after));
            rig.database.alter("GRANT USAGE ON SCHEMA switchbacknew_things TO application");
            rig.database.write("INSERT INTO %2$stasks VALUES (3, '%1$s'); INSERT INTO %2$ssteps VALUES (3, 1, '%1$s')"
                    .formatted(before, STAGED));
            assertThat(rowsHolding(rig, after)).isEqualTo("6");
            assertThat(rowsHolding(rig.rollBack(), before)).isEqualTo("6");
            assertThat(rig.cutOver().verify().mirror().faults()).isEmpty();
            assertThat(rowsHolding(rig.contract(), after)).isEqualTo("6");
        }
    }

    @Test
    void theServersOwnZoneIsFoundThoughTheDriverNamesAnother() throws SQLException {
        try (Database database = Database.elsewhere()) {
            database.alterAsSuperuser("ALTER SYSTEM SET timezone = 'Pacific/Auckland'");
            database.alterAsSuperuser("SELECT pg_reload_conf()");
            database.alterAsSuperuser(
                    "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I RESET timezone', current_database()); END $$");
            try (Server server = new Server(database.url());
                    Session session = server.background()) {
                assertThat(DefaultSettings.of(server, session, "TimeZone")).isEqualTo("Pacific/Auckland");
            }
        }
    }

    @Test
    void andUnderTlsWithTheServerStillChecked(@TempDir Path folder) throws Throwable {
        OwnServers.run(() -> {
            try (Database database = new Database("")) {
                // The server runs this in its own folder, as the user who may read the key.
                database.alterAsSuperuser("""
                        COPY (SELECT WHERE false) TO PROGRAM 'openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=other -keyout server.key -out server.crt && chmod 600 server.key';
                        CREATE TABLE certificate AS SELECT pg_read_file('server.crt'); GRANT SELECT ON certificate TO PUBLIC;
                        DO $$ BEGIN EXECUTE format('ALTER DATABASE %I RESET timezone', current_database()); END $$""");
                database.alterAsSuperuser("ALTER SYSTEM SET timezone = 'Pacific/Auckland'");
                database.alterAsSuperuser("ALTER SYSTEM SET ssl = on");
                database.alterAsSuperuser("SELECT pg_reload_conf()");
                Path root = Files.writeString(
                        folder.resolve("root.crt"),
                        database.texts("TABLE certificate").getFirst());
                // A session hears of the reload after the process that takes logins has made it.
                for (int asked = 0; database.texts("SHOW ssl").contains("off"); asked++) {
                    assertThat(asked).isLessThan(1_000_000);
                }
                String url = database.url() + "&sslrootcert=" + root + "&sslmode=";
                try (Server trusting = new Server(url + "verify-ca");
                        Server wantingAnotherName = new Server(url + "verify-full")) {
                    assertThat(DefaultSettings.fromASilentLogin(trusting.login(), "TimeZone"))
                            .contains("Pacific/Auckland");
                    assertThat(DefaultSettings.fromASilentLogin(wantingAnotherName.login(), "TimeZone"))
                            .isEmpty();
                }
            }
        });
    }

    @Test
    void theStatementMayNameItsOwnZoneAndAWrittenPlanMust() throws SQLException {
        try (Rig rig = new Rig(schema("timestamp", "2026-01-05 12:00"), Json.MAPPER.readTree(TABLES)).adopt()) {
            Plan plan = rig.draft("SET TIME ZONE 'Asia/Tokyo'; ALTER TABLE tasks ALTER due TYPE timestamptz");
            assertThatThrownBy(() -> rig.rehearse(Fixtures.plan(Json.MAPPER.readTree("""
                            {"keep": ["steps"], "create": "CREATE TABLE tasks (id integer PRIMARY KEY, due timestamptz)",
                             "tables": {"tasks": {"record_key": ["id"]}}}"""))))
                    .hasMessageContaining("tasks.due gives other values for each TimeZone");

            assertThat(rig.migrate(plan).database.texts("SELECT due = '2026-01-05 03:00+00' FROM tasks"))
                    .containsExactly("t");
            assertThat(rig.rollBack()
                            .discard()
                            .database
                            .texts("SELECT proname FROM pg_proc WHERE proname = 'converted'"))
                    .isEmpty();
        }
    }

    @Test
    void aSetInsideThePlansOwnTextStaysText() throws SQLException {
        String words = "first;\nSET timezone = 0; SET DateStyle = ISO";
        try (Rig rig = new Rig(schema("timestamp", "2026-01-05 12:00"), Json.MAPPER.readTree(TABLES)).adopt()) {
            String create = """
                    CREATE TABLE tasks (id integer PRIMARY KEY, due timestamptz);
                    COMMENT ON COLUMN tasks.id IS '%1$s';
                    COMMENT ON COLUMN tasks.due IS $own$%1$s$own$; /* /* nested */ ;
                    SET timezone = 0; */
                    CREATE FUNCTION zoned() RETURNS integer LANGUAGE sql
                    SET timezone = 'UTC' RETURN 1;""".formatted(words);
            assertThatThrownBy(() -> rig.rehearse(replacing(create))).hasMessageContaining("for each TimeZone");

            rig.migrate(replacing("-- It's Tokyo's.\n/* So: */ SET timezone = 'Asia/Tokyo';" + create));
            assertThat(rig.database.texts("SELECT col_description('tasks'::regclass, n) FROM generate_series(1, 2) n"))
                    .containsExactly(words, words);
        }
    }

    private static Plan replacing(String create) {
        return Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["steps"], "create": %s, "tables": {"tasks": {"record_key": ["id"]}}}""".formatted(Json.text(create))));
    }

    @Test
    void aWritersLanguageDoesNotReachAWrittenMapping() throws SQLException {
        Plan plan = Fixtures.plan(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE texts (id integer PRIMARY KEY, body text, words tsvector)", "record": "SELECT id, body FROM texts",
                 "tables": {"texts": {"record_key": ["id"], "rows": "SELECT id, body, to_tsvector(body) AS words FROM record"}}}"""));
        try (Rig rig = new Rig(
                "CREATE TABLE notes (id integer PRIMARY KEY, body text)",
                Json.MAPPER.readTree("{\"notes\": [\"id\"]}"))) {
            rig.adopt()
                    .migrate(plan)
                    .database
                    .write("SET default_text_search_config = 'german'; INSERT INTO notes VALUES (1, 'die Katzen')");
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    private static String schema(String type, String value) {
        return """
                CREATE TABLE tasks (id integer PRIMARY KEY, due %1$s);
                CREATE TABLE steps (task integer NOT NULL, n integer, due %1$s, PRIMARY KEY (task, n));
                INSERT INTO tasks VALUES (1, '%2$s'); INSERT INTO steps VALUES (1, 1, '%2$s');""".formatted(type, value);
    }

    private static String rowsHolding(Rig rig, String value) throws SQLException {
        return rig.database
                .texts("SELECT count(*) FROM (SELECT due FROM tasks UNION ALL SELECT due FROM steps) t WHERE due = '"
                        + value + "'")
                .getFirst();
    }
}
