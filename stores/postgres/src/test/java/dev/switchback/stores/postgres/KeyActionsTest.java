package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** From cutover until contract, triggers stand in for the keys between records. They must do what those keys would. */
class KeyActionsTest {
    private static MoveRig adopted(String more) throws SQLException {
        return new MoveRig(
                "CREATE TABLE people (id integer PRIMARY KEY, boss integer CONSTRAINT led REFERENCES people ON DELETE CASCADE);"
                        + more,
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
    }

    @Test
    void aCascadeRunsAlongAChainOfAnyLength() throws SQLException {
        try (MoveRig rig = adopted("""
                CREATE INDEX ON people (boss);
                INSERT INTO people SELECT i, nullif(i - 1, 0) FROM generate_series(1, 1000) i""")) {
            rig.start().fill().cutOver();

            Rig.served(rig.wrapped("DELETE FROM people WHERE id = 2"));

            assertThat(rig.next.getFirst().texts("SELECT id FROM people")).containsExactly("1");
            assertThat(rig.old.texts("SELECT id FROM people")).containsExactly("1");
        }
    }

    @Test
    void aKeyThatIsNotEnforcedDoesNothing() throws SQLException {
        try (MoveRig rig = adopted("INSERT INTO people VALUES (1, NULL), (2, 1)")) {
            assumeTrue(rig.old.texts("SHOW server_version_num").getFirst().compareTo("180000") >= 0);
            rig.old.alter("ALTER TABLE people ALTER CONSTRAINT led NOT ENFORCED");
            rig.start().fill().cutOver();

            Rig.served(rig.send(Kind.DELETE, "1", null));

            assertThat(rig.old.texts("SELECT id FROM people")).containsExactly("2");
        }
    }
}
