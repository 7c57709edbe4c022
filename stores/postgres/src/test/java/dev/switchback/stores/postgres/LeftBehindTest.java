package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the stores tell the gates of things that do not go along with the records. */
class LeftBehindTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"staff\": [\"id\"], \"badges\": [\"staff_id\"]}");
    private static final String SCHEMA = """
            CREATE TABLE sites (id int PRIMARY KEY);
            CREATE TABLE staff (id int PRIMARY KEY, boss int CONSTRAINT led REFERENCES staff, site int CONSTRAINT housed REFERENCES sites);
            CREATE TABLE badges (staff_id int PRIMARY KEY REFERENCES staff, site int CONSTRAINT opens REFERENCES sites);
            """;

    @Test
    void aScriptThatTheNewStoresHistoryLacksStandsAgainstCutoverAlone() throws SQLException {
        String history = "CREATE TABLE flyway_schema_history (script text, installed_on timestamp DEFAULT now());";
        String script = "INSERT INTO flyway_schema_history VALUES ('V2__bonus.sql')";
        try (MoveRig rig = new MoveRig(SCHEMA + history, TABLES)) {
            rig.next.add(Database.newStore());
            rig.next.getFirst().alter(history);
            rig.start().fill().old.alter(script);

            rig.verify()
                    .awaitFacts(facts ->
                            facts.mirror().cutoverBlockers().toString().contains("public.flyway_schema_history"));
            assertThat(rig.faults()).isEmpty();

            rig.next.getFirst().alter(script + ", ('V3__later.sql')");
            rig.verify().awaitFacts(facts -> facts.mirror().cutoverBlockers().isEmpty());
        }
    }

    @Test
    void aMoveNamesTheKeysThatItWillEndAndNoLaterOneGoesUnseen() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill().cutOver()) {
            rig.awaitFacts(facts ->
                    facts.mirror().endingKeys().equals(List.of("housed on public.staff", "opens on public.badges")));

            rig.old.alter("ALTER TABLE staff ADD CONSTRAINT late FOREIGN KEY (boss) REFERENCES sites");
            rig.awaitFault("schema_changed");
        }
    }

    @Test
    void soDoesASplit() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            rig.migrate(Fixtures.plan(Json.MAPPER.readTree("""
                    {"keep": ["badges"], "tables": {"people": {"record_key": ["id"]}}, "record": "SELECT id, boss, site FROM people",
                     "create": "CREATE TABLE people (id int PRIMARY KEY, boss int, site int REFERENCES sites)"}""")));

            assertThat(rig.mirror().endingKeys()).containsExactly("led on public.staff");
        }
    }
}
