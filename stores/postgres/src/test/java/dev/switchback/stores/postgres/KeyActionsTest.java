package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the keys between records do from cutover until contract reaches both stores. */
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

    @ParameterizedTest
    @CsvSource({"CASCADE, id, ANN", "SET NULL, id, none", "CASCADE, mail, ANN"})
    void anotherSpellingOfTheSameValueSetsOffTheAction(String action, String column, String boss) throws SQLException {
        String extension =
                "CREATE SCHEMA ext; GRANT USAGE ON SCHEMA ext TO PUBLIC; CREATE EXTENSION citext SCHEMA ext;";
        try (MoveRig rig = new MoveRig(
                extension + """
                CREATE TABLE people (id ext.citext PRIMARY KEY, mail ext.citext UNIQUE, boss ext.citext REFERENCES people (%s) ON UPDATE %s);
                INSERT INTO people VALUES ('Ann', 'Ann', NULL), ('bob', 'bob', 'ann')""".formatted(column, action), Json.MAPPER.readTree("{\"people\": [\"id\"]}"))) {
            rig.next.add(Database.newStore());
            rig.next.getFirst().alter(extension);
            rig.start().fill().cutOver();

            Rig.served(rig.wrapped("UPDATE people SET " + column + " = 'ANN' WHERE boss IS NULL"));

            String bobsBoss = "SELECT coalesce(boss::text, 'none') FROM people WHERE id::text = 'bob'";
            assertThat(rig.next.getFirst().texts(bobsBoss)).containsExactly(boss);
            assertThat(rig.old.texts(bobsBoss)).containsExactly(boss);
            assertThat(rig.verify().faults()).isEmpty();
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
