package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.postgres.RoutedEffectsTest.Form;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Records that break no rule are stored, whatever order their rows must be written in. */
class WriteOrderTest {
    private static final String PEOPLE = """
            CREATE TABLE people (id int PRIMARY KEY, boss int REFERENCES people, portrait int, name text);
            CREATE TABLE photos (id int PRIMARY KEY, person int NOT NULL REFERENCES people, place int, copy_of int REFERENCES photos ON DELETE CASCADE);
            CREATE UNIQUE INDEX one_in_each_place ON photos (person, place);
            ALTER TABLE people ADD FOREIGN KEY (portrait) REFERENCES photos;
            INSERT INTO people VALUES (1), (2);
            INSERT INTO photos VALUES (1, 1, 1, NULL), (2, 1, 2, 1), (3, 1, 3, NULL);
            UPDATE people SET portrait = 1 WHERE id = 1;
            """;
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"people\": [\"id\"], \"photos\": [\"person\"]}");

    @Test
    void aRootMayPointAtOneOfItsOwnRows() throws SQLException {
        try (Rig rig = new Rig(PEOPLE, TABLES).adopt()) {
            rig.put("3", "{\"portrait\": 9, \"photos\": [{\"id\": 9}]}");
            Rig.served(rig.batch(rig.operation(Operation.Kind.DELETE, List.of("1"), null)));
            assertThat(rig.database.texts("SELECT id FROM photos")).containsExactly("9");
            assertThatThrownBy(() -> rig.patch("3", "{\"photos\": []}")).hasMessageContaining("people_portrait_fkey");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRowIsPointedElsewhereBeforeItsParentGoes(Form form) throws SQLException {
        try (Rig rig = new Rig(PEOPLE, TABLES).adopt()) {
            form.patch(
                    rig,
                    "{\"portrait\": 4, \"photos\": [{\"id\": 2, \"place\": 1, \"copy_of\": 4}, {\"id\": 4, \"place\": 2}]}");
            assertThat(places(rig)).containsExactly("2:1", "4:2");
        }
    }

    @Test
    void aTriggerThatWritesTheRootFirstStillMay() throws SQLException {
        try (Rig rig = new Rig(PEOPLE + """
                CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN UPDATE people SET name = 'touched' WHERE id = OLD.person; RETURN OLD; END $$;
                CREATE TRIGGER touch BEFORE DELETE ON photos FOR EACH ROW EXECUTE FUNCTION touch()""", TABLES).adopt()) {
            assertThat(rig.patch("1", "{\"boss\": 2, \"photos\": [{\"id\": 1, \"place\": 1}]}")
                            .record())
                    .contains("\"boss\":2", "touched");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aUniqueValueMayPassFromRowToRow(Form form) throws SQLException {
        String unlinked = "ALTER TABLE people DROP boss, DROP portrait; ALTER TABLE photos DROP copy_of";
        try (Rig rig = new Rig(PEOPLE + unlinked, TABLES).adopt()) {
            rig.migrate(rig.draft("ALTER TABLE photos ALTER place TYPE bigint"));
            form.patch(rig, inPlaces(2, 3, 4));
            assertThat(places(rig)).containsExactly("1:2", "2:3", "3:4");
            form.patch(rig, inPlaces(1, 2, 3));
            assertThatThrownBy(() -> form.patch(rig, inPlaces(2, 1, 3))).hasMessageContaining("one_in_each_place");
            assertThat(places(rig)).containsExactly("1:1", "2:2", "3:3");
        }
    }

    @Test
    void aMoveCarriesBackATransactionThatAddsARowAndPointsAtIt() throws SQLException {
        try (MoveRig rig = new MoveRig(PEOPLE + "ALTER TABLE photos DROP copy_of", TABLES)
                .start()
                .fill()
                .cutOver()) {
            for (String transaction : List.of(
                    "INSERT INTO people VALUES (5); UPDATE people SET boss = 5 WHERE id = 2",
                    "INSERT INTO photos VALUES (7, 2); UPDATE people SET portrait = 7 WHERE id = 2",
                    "UPDATE people SET boss = NULL, portrait = NULL WHERE id = 2; DELETE FROM people WHERE id = 5; DELETE FROM photos WHERE id = 7")) {
                Rig.served(rig.wrapped(transaction));
                List<String> tables = List.of("people", "photos");
                assertThat(rig.old.rowsOf(tables)).isEqualTo(rig.newRows(tables));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aCascadeTakesNoRowWhoseParentStays(Form form) throws SQLException {
        try (Rig rig = new Rig(
                        """
                CREATE TABLE orders (id int PRIMARY KEY);
                CREATE TABLE lines (id int REFERENCES orders, place int, sku text, PRIMARY KEY (id, place), UNIQUE (id, sku));
                CREATE TABLE discounts (id int, sku text, PRIMARY KEY (id, sku), FOREIGN KEY (id, sku) REFERENCES lines (id, sku) ON DELETE CASCADE);
                INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1, 1, 'a'), (1, 2, 'b'); INSERT INTO discounts VALUES (1, 'b')""",
                        Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"id\"], \"discounts\": [\"id\"]}"))
                .adopt()) {
            assertThatThrownBy(() -> form.patch(rig, "{\"lines\": [{\"place\": 1, \"sku\": \"b\"}]}"))
                    .hasMessageContaining("discounts_id_sku_fkey");
            assertThat(rig.database.texts("SELECT sku FROM discounts")).containsExactly("b");
            form.patch(rig, "{\"lines\": [{\"place\": 1, \"sku\": \"a\"}]}");
            assertThat(rig.database.texts("SELECT sku FROM discounts")).isEmpty();
        }
    }

    private static String inPlaces(int first, int second, int third) {
        return "{\"photos\": [{\"id\": 1, \"place\": %d}, {\"id\": 2, \"place\": %d}, {\"id\": 3, \"place\": %d}]}"
                .formatted(first, second, third);
    }

    private static List<String> places(Rig rig) throws SQLException {
        return rig.database.texts("SELECT id || ':' || place FROM photos ORDER BY id");
    }
}
