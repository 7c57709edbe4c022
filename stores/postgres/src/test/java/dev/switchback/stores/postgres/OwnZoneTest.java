package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The user's defaults, checks and triggers see the database's time zone in our writes, and records read as ever. */
class OwnZoneTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"visits\": [\"id\"], \"stops\": [\"visit\"]}");
    private static final String SCHEMA = """
            CREATE TABLE visits (
              id integer PRIMARY KEY, at timestamptz, day date DEFAULT to_timestamp(0)::date, stamped timestamp,
              CONSTRAINT in_the_evening CHECK (extract(hour FROM at) >= 18));
            CREATE TABLE stops (visit integer NOT NULL, n integer, at timestamptz, day date DEFAULT to_timestamp(0)::date, PRIMARY KEY (visit, n));
            CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.stamped := NEW.at; RETURN NEW; END';
            CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON visits FOR EACH ROW EXECUTE FUNCTION stamp();
            """;
    private static final String AT_COMMIT = """
            CREATE TABLE seen (zone text);
            CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen VALUES (current_setting('TimeZone')); RETURN NULL; END $$;
            CREATE CONSTRAINT TRIGGER see AFTER INSERT ON visits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION see();
            """;
    private static final String SLOTS = """
            CREATE DOMAIN office_time AS timestamptz CHECK (extract(hour FROM VALUE) BETWEEN 9 AND 17);
            CREATE TYPE slot AS (at office_time);
            CREATE TABLE visits (id integer PRIMARY KEY, slot slot, spare slot[]);
            CREATE TABLE stops (visit integer NOT NULL, n integer, slot slot, PRIMARY KEY (visit, n));
            """;
    private static final String BODY =
            "{\"at\": \"2026-01-06T01:00:00Z\", \"stops\": [{\"n\": 1, \"at\": \"2026-01-06T02:00:00\"}]}";
    private static final String STORED =
            "SELECT concat_ws(', ', v.day, stamped, s.day) FROM visits v JOIN stops s ON visit = id";
    private static final String IN_NEW_YORK = "1969-12-31, 2026-01-05 20:00:00, 1969-12-31";

    @ParameterizedTest
    @EnumSource(names = {"STOCK", "POOLED"})
    void aRoutedWriteStoresWhatPlainSqlWould(Hosting hosting) throws Throwable {
        hosting.run(() -> {
            try (Rig rig = new Rig(SCHEMA + AT_COMMIT + zoned("DATABASE", "America/New_York"), TABLES).adopt()) {
                assertThat(rig.put("1", BODY).record())
                        .contains("2026-01-06T01:00:00+00:00", "2026-01-06T02:00:00+00:00")
                        .isEqualTo(rig.get("1").record());
                assertThat(rig.database.texts(STORED)).containsExactly(IN_NEW_YORK);
                assertThat(rig.database.texts("TABLE seen")).containsExactly("America/New_York");
            }
        });
    }

    @Test
    void aLookFollowsTheServerTheDatabaseAndTheRole() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(SCHEMA + AT_COMMIT, TABLES).adopt()) {
                rig.mirror();
                rig.database.alterAsSuperuser("ALTER SYSTEM SET timezone = 'Pacific/Auckland'");
                rig.database.alterAsSuperuser("SELECT pg_reload_conf()");
                // The server's processes read the file in their own time.
                int key = 0;
                while (!zoneOfAWrite(rig, key++).equals("Pacific/Auckland")) {
                    assertThat(key).isLessThan(1000);
                }
                rig.database.alter(zoned("DATABASE", "Asia/Tokyo"));
                assertThat(zoneOfAWrite(rig, key++)).isEqualTo("Asia/Tokyo");
                rig.database.alter(zoned("ROLE CURRENT_USER IN DATABASE", "UTC"));
                assertThat(zoneOfAWrite(rig, key)).isEqualTo("UTC");
            }
        });
    }

    @Test
    void bothLayoutsOfOneStoreTakeTheWrite() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + zoned("DATABASE", "America/New_York"), TABLES).adopt()) {
            rig.put("1", BODY);
            rig.migrate(rig.draft("ALTER TABLE visits ALTER id TYPE bigint")).put("2", BODY);
            assertThat(rig.verify().contract().database.texts(STORED)).containsExactly(IN_NEW_YORK, IN_NEW_YORK);
        }
    }

    @Test
    void bothStoresOfAMoveTakeTheWrite() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + zoned("DATABASE", "America/New_York"), TABLES)) {
            rig.next.add(Database.newStore());
            rig.next.getFirst().alter(zoned("DATABASE", "America/New_York"));
            rig.old.alter(
                    "SET timezone = 'America/New_York'; INSERT INTO visits VALUES (1, '2026-01-05 20:00'); INSERT INTO stops VALUES (1, 1)");
            Rig.served(rig.start().fill().send(Operation.Kind.PUT, "2", BODY));
            Rig.served(rig.cutOver().send(Operation.Kind.PUT, "3", BODY));
            assertThat(rig.verify().faults()).isEmpty();
            assertThat(rig.old.texts(STORED)).containsExactly(IN_NEW_YORK, IN_NEW_YORK, IN_NEW_YORK);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"slot\": {\"at\": \"%s\"}}",
                "{\"slot\": \"(%s)\"}",
                "{\"spare\": \"{NULL, (%s)}\"}",
                "{\"spare\": [{\"at\": \"%s\"}]}",
                "{\"stops\": [{\"n\": 1, \"slot\": {\"at\": \"%s\"}}]}"
            })
    void aDomainInsideACompositeIsCheckedInTheZoneToo(String body) throws SQLException {
        try (Rig rig = new Rig(SLOTS + zoned("DATABASE", "America/New_York"), TABLES).adopt()) {
            for (String fourPm : List.of("2026-03-02T16:00:00-05:00", "2026-03-02T21:00:00")) {
                assertThat(rig.put("1", body.formatted(fourPm)).record()).contains("2026-03-02T21:00:00+00:00");
            }
            assertThat(rig.patch("1", "{}").record()).contains("2026-03-02T21:00:00+00:00");
            assertThatThrownBy(() -> rig.put("2", body.formatted("2026-03-02T05:00:00-05:00")))
                    .hasMessageContaining("office_time");
        }
    }

    @Test
    void aCompositeInOneStringReadsAsPlainSqlReadsItInUtc() throws SQLException {
        String schema = SLOTS + """
                CREATE TYPE hours AS RANGE (subtype = office_time);
                CREATE TYPE day AS (note text, slots slot[], doc jsonb, blank text, open hours, all_open hours_multirange, at office_time);
                ALTER TABLE visits ADD day day;""";
        String literal = """
                 ("a, ""b"" \\\\ (c)","[2:3]={(2026-03-02T21:00),NULL}","{""a"": 1}","",\
                "[2026-03-02 15:00,""2026-03-02 21:00"")","{[2026-03-02 15:00,), empty}",2026-03-02" "21:00) """;
        try (Rig rig = new Rig(schema + zoned("DATABASE", "America/New_York"), TABLES).adopt()) {
            rig.put("1", Json.MAPPER.createObjectNode().put("day", literal).toString());
            rig.database.alter("ALTER DOMAIN office_time DROP CONSTRAINT office_time_check");

            rig.database.alter("SET timezone = 'UTC'; INSERT INTO visits (id, day) VALUES (2, %s)"
                    .formatted(Sql.literal(literal)));
            assertThat(rig.database.texts("SELECT DISTINCT day::text FROM visits"))
                    .hasSize(1);
        }
    }

    @Test
    void andSoItIsInTheOtherStoreOfAMove() throws SQLException {
        String body = "{\"slot\": {\"at\": \"2026-03-02T16:00:00-05:00\"}}";
        try (MoveRig rig = new MoveRig(SLOTS + zoned("DATABASE", "America/New_York"), TABLES)) {
            rig.next.add(Database.newStore());
            rig.next.getFirst().alter(zoned("DATABASE", "America/New_York"));
            Rig.served(rig.send(Operation.Kind.PUT, "1", body));
            Rig.served(rig.start().fill().send(Operation.Kind.PUT, "2", body));
            Rig.served(rig.verify().cutOver().send(Operation.Kind.PUT, "3", body));
            assertThat(rig.verify().faults()).isEmpty();
            assertThat(rig.old.texts("SELECT id FROM visits")).hasSize(3);
        }
    }

    @Test
    void planRefusesANewStoreInAnotherZone() throws SQLException {
        Plan plan = Fixtures.plan(Json.MAPPER.readTree("{\"keep\": [\"visits\", \"stops\"]}"));
        try (Rig rig = new Rig(SCHEMA + zoned("DATABASE", "Asia/Tokyo"), TABLES).adopt();
                Database next = Database.newStore()) {
            next.alter(zoned("DATABASE", "Europe/Oslo"));
            assertThatThrownBy(() -> rig.rehearseMove(plan, next)).hasMessageContaining("SET timezone = 'Asia/Tokyo'");
            next.alter(zoned("DATABASE", "Asia/Tokyo"));
            assertThat(rig.rehearseMove(plan, next).warnings()).isEmpty();
        }
    }

    private static String zoneOfAWrite(Rig rig, int key) throws SQLException {
        rig.mirror();
        rig.put(String.valueOf(key), "{}");
        return rig.database.texts("DELETE FROM seen RETURNING zone").getFirst();
    }

    private static String zoned(String whose, String zone) {
        return "DO $$ BEGIN EXECUTE format('ALTER %s %%I SET timezone = %%L', current_database(), '%s'); END $$;"
                .formatted(whose, zone);
    }
}
