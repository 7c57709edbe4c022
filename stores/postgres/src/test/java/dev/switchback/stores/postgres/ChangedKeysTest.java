package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The other layout learns what a record's rows are, and not which row became which. Nothing that refers to one may suffer by that. */
class ChangedKeysTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"order_id\"]}");
    private static final String SCHEMA = """
            CREATE TABLE orders (id int PRIMARY KEY);
            CREATE TABLE lines (order_id int REFERENCES orders ON UPDATE CASCADE, n int, product text, price int, PRIMARY KEY (order_id, n));
            CREATE TABLE refunds (order_id int, n int);
            INSERT INTO orders VALUES (1), (2);
            INSERT INTO lines SELECT id, n, product FROM orders, (VALUES (2, 'book'), (3, 'laptop')) l(n, product);
            INSERT INTO refunds VALUES (1, 2);
            """;
    private static final String FOLLOWING =
            "ALTER TABLE refunds ADD CONSTRAINT refunded FOREIGN KEY (order_id, n) REFERENCES lines ON UPDATE CASCADE";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n     | (order_id, n)            | ''                | SET n = n - 1
            n     | (order_id, n) DEFERRABLE | ''                | SET n = 5 - n
            n     | (order_id, product)      | ''                | SET n = 5 - n
            place | (order_id, product)      | ''                | SET place = place - 1
            place | (order_id, product)      | ''                | SET place = 5 - place
            place | (order_id, product)      | ON DELETE CASCADE | SET place = place + 7
            """)
    void aSplitRefusesWhatWouldRepointOrDeleteAReference(String number, String key, String action, String change)
            throws SQLException {
        try (Rig rig = new Rig(SCHEMA + FOLLOWING + " " + action, TABLES).adopt()) {
            rig.migrate(Fixtures.plan(items(number, key)));

            assertThatThrownBy(() -> rig.database.write("UPDATE items " + change))
                    .hasMessageContaining("refunded");

            rig.database.write("UPDATE items " + change + " WHERE order_id = 2");
            rig.database.write("UPDATE items SET price = 1");
            assertThat(refunded(rig.database)).isEqualTo("book1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonb_build_object('n', k, 'product', product, 'price', price) | items i(order_id, k, product)            | false
            jsonb_build_object('n', (k)[1], 'product', product, 'price', price) | (SELECT *, ARRAY[place] FROM items) i(order_id, place, product, price, k) | false
            jsonb_build_object('n', to_jsonb(i) -> 'place', 'product', product, 'price', price) | items i            | false
            to_jsonb(i) - 'order_id' - 'place' ++ jsonb_build_object('n', place) | items i                           | true
            jsonb_build_object('n', i.place, 'product', product, 'price', price * 1) | items AS i                 | true
            """)
    void howeverTheRecordIsSpelled(String element, String source, boolean freesThePrice) throws SQLException {
        refusesRenumbering(
                "(SELECT coalesce(jsonb_agg(%s ORDER BY 1), '[]') FROM %s WHERE order_id = o.id)"
                        .formatted(element.replace("++", "||"), source),
                freesThePrice);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            place AS n, product, price
            i.product, price * 1 AS price, i.place n
            """)
    void alsoAsAnArrayOfRows(String columns) throws SQLException {
        refusesRenumbering(
                "to_jsonb(ARRAY(SELECT p FROM (SELECT %s FROM items i WHERE order_id = o.id) p ORDER BY n))"
                        .formatted(columns),
                true);
    }

    private static void refusesRenumbering(String lines, boolean freesThePrice) throws SQLException {
        ObjectNode plan = ((ObjectNode) items("place", "(order_id, product)"))
                .put("record", "SELECT o.id, " + lines + " AS lines FROM orders o")
                .put(
                        "normalize",
                        "SELECT id, (SELECT coalesce(jsonb_agg(l ORDER BY l -> 'n'), '[]') FROM jsonb_array_elements(lines) l) AS lines FROM record");
        try (Rig rig = new Rig(SCHEMA + FOLLOWING, TABLES).adopt()) {
            rig.migrate(Fixtures.plan(plan));
            assertThatThrownBy(() -> rig.database.write("UPDATE items SET place = 5 - place"))
                    .hasMessageContaining("refunded");
            rig.database.write("UPDATE items SET price = 1" + (freesThePrice ? "" : " WHERE order_id = 2"));
        }
    }

    @Test
    void andWhatATriggerWouldTakeForADelete() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + """
                CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM refunds WHERE n = OLD.n; RETURN NULL; END';
                CREATE TRIGGER tidy AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION tidy()""", TABLES).adopt()) {
            rig.migrate(Fixtures.plan(items("n", "(order_id, n)")));

            assertThatThrownBy(() -> rig.database.write("UPDATE items SET n = n + 7"))
                    .hasMessageContaining("tidy");

            rig.database.write("UPDATE orders SET id = 9 WHERE id = 2");
            rig.database.write("BEGIN; UPDATE items SET price = 1; DELETE FROM items WHERE n = 2; COMMIT");
            assertThat(rig.database.texts("TABLE refunds")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAMove(boolean replacesTheTable) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + FOLLOWING, TABLES)) {
            (replacesTheTable ? rig.start(items("n", "(order_id, product)"), 1, null) : rig.start())
                    .fill()
                    .cutOver();
            String update = "UPDATE " + (replacesTheTable ? "items" : "lines");

            assertThat(rig.wrapped(update + " SET n = n - 1 WHERE order_id = 1").toString())
                    .contains("refunded");

            Rig.served(rig.wrapped(update + " SET n = n - 1 WHERE order_id = 2"));
            Rig.served(rig.wrapped(update + " SET price = 1"));
            assertThat(refunded(rig.old)).isEqualTo("book1");
        }
    }

    @Test
    void aMappedMoveTellsARenumberingFromADeleteAnInsertAndAnUpdate() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + FOLLOWING + "; UPDATE refunds SET n = 3", TABLES)) {
            rig.start(items("place", "(order_id, product)"), 1, null).fill().cutOver();

            assertThat(rig.wrapped("UPDATE items SET place = place + 1").toString())
                    .contains("refunded");

            Rig.served(rig.wrapped("""
                    DELETE FROM items WHERE place = 2; INSERT INTO items VALUES (1, 4, 'pen'); UPDATE items SET price = 1 WHERE place = 3"""));
            assertThat(refunded(rig.old)).isEqualTo("laptop1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"n", "place"})
    void aMappedMoveKnowsWhichColumnsMakeTheOldKeys(String number) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + FOLLOWING, TABLES)) {
            rig.start(items(number, "(order_id, product)"), 1, null).fill().cutOver();

            for (String change : List.of(
                    "UPDATE items SET %1$s = 5 - %1$s",
                    "DELETE FROM items WHERE %1$s = 2; UPDATE items SET %1$s = 2",
                    "UPDATE items SET %1$s = %1$s - 1, price = 7")) {
                assertThat(rig.wrapped(change.formatted(number)).toString()).contains("refunded");
            }

            Rig.served(rig.wrapped("UPDATE items SET price = 3 - " + number));
            assertThat(refunded(rig.old)).isEqualTo("book1");
        }
    }

    @Test
    void aKeyOfAnotherListMakesNoColumnAKey() throws SQLException {
        ObjectNode plan = (ObjectNode) items("n", "(order_id, n)");
        plan.put(
                        "create",
                        plan.get("create").asString()
                                + "; CREATE TABLE steps (order_id int, price int, PRIMARY KEY (order_id, price))")
                .put(
                        "record",
                        plan.get("record")
                                .asString()
                                .replace(
                                        " FROM orders o",
                                        ", (SELECT coalesce(jsonb_agg(jsonb_build_object('price', price) ORDER BY price), '[]') FROM steps WHERE order_id = o.id) AS tiers FROM orders o"))
                .withObject("/tables/steps")
                .put("rows", "SELECT r.id AS order_id, x.price FROM record r, jsonb_to_recordset(r.tiers) x(price int)")
                .putArray("record_key")
                .add("order_id");
        ObjectNode tables = ((ObjectNode) TABLES).deepCopy();
        tables.putArray("tiers").add("order_id");
        try (MoveRig rig = new MoveRig(
                SCHEMA + FOLLOWING + "; CREATE TABLE tiers (order_id int, price int, PRIMARY KEY (order_id, price))",
                tables)) {
            rig.start(plan, 1, null).fill().cutOver();

            Rig.served(rig.wrapped("UPDATE items SET price = 1"));

            assertThat(refunded(rig.old)).isEqualTo("book1");
        }
    }

    @Test
    void noSettingHidesAChangedKey() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + FOLLOWING, TABLES)) {
            rig.start().fill().cutOver();
            String forging = "SELECT set_config(" + Names.of(Fixtures.DATASET).setting("acting") + ", 'on', true);";

            assertThat(rig.wrapped(forging + "UPDATE lines SET n = n - 1").toString())
                    .contains("refunded");
        }
    }

    private static JsonNode items(String number, String key) {
        return Json.MAPPER.readTree("""
                {"keep": ["orders"],
                 "create": "CREATE TABLE items (order_id int REFERENCES orders ON UPDATE CASCADE, %1$s int NOT NULL, product text, price int, PRIMARY KEY %2$s)",
                 "tables": {"items": {"record_key": ["order_id"],
                   "rows": "SELECT r.id AS order_id, x.n AS %1$s, x.product, x.price FROM record r, jsonb_to_recordset(r.lines) x(n int, product text, price int)"}},
                 "record": "SELECT o.id, (SELECT coalesce(jsonb_agg(jsonb_build_object('n', %1$s, 'product', product, 'price', price) ORDER BY %1$s), '[]') FROM items WHERE order_id = o.id) AS lines FROM orders o"}""".formatted(number, key));
    }

    private static String refunded(Database database) throws SQLException {
        return String.join(", ", database.texts("SELECT product || price FROM refunds JOIN lines USING (order_id, n)"));
    }
}
