package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Where a plan only alters tables, an UPDATE of one row is mirrored without the rest of its record. */
class OneRowMirrorTest {
    private static final String SCHEMA = """
            CREATE TABLE orders (id integer PRIMARY KEY, note text);
            CREATE TABLE lines (
              id integer REFERENCES orders, line integer, sku text NOT NULL, price numeric,
              twice numeric GENERATED ALWAYS AS (line * 2) STORED, PRIMARY KEY (id, line));
            INSERT INTO orders VALUES (1, 'a'), (2, 'b');
            INSERT INTO lines SELECT id, line, 's' || line, 1.50 FROM orders, generate_series(1, 3) line""";
    private static final String RETYPE = """
            ALTER TABLE orders ALTER id TYPE bigint;
            ALTER TABLE lines ALTER id TYPE bigint, ALTER price TYPE numeric(5, 2)""";
    private static final String NEW_LINES =
            "SELECT sku || '=' || price FROM switchbacknew_things.lines WHERE id = 1 ORDER BY line";

    private final Rig rig =
            new Rig(SCHEMA, Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"id\"]}")).adopt();

    OneRowMirrorTest() throws SQLException {}

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aRowIsMirroredAloneAndItsRecordGetsANewVersion() throws SQLException {
        rig.migrate(rig.draft(RETYPE));
        rig.database.alter("ALTER FUNCTION switchbackfn_things.mirror_one RENAME TO hidden");
        setPrice("2.25");
        setPrice("2.25");
        rig.database.write("UPDATE orders SET note = 'c' WHERE id = 1");
        rig.database.alter("ALTER FUNCTION switchbackfn_things.hidden RENAME TO mirror_one");

        assertThat(rig.database.texts(NEW_LINES)).containsExactly("s1=1.50", "s2=2.25", "s3=1.50");
        assertThat(rig.get("1").version().counter()).isEqualTo(3);
        assertThat(rig.verify().mirror().faults()).isEmpty();
    }

    @Test
    void anUncopiedRecordOrAMisfitIsMirroredWhole() throws SQLException {
        rig.expand(rig.draft(RETYPE));
        setPrice("2.25");
        assertThat(rig.database.texts(NEW_LINES)).hasSize(3);

        rig.copy().verify();
        for (String roundedOrTooLarge : new String[] {"2.255", "1000.00"}) {
            setPrice(roundedOrTooLarge);
            rig.database.write("UPDATE orders SET note = note || 'x' WHERE id = 1");
            assertThat(rig.faultyKeys("misfits")).containsExactly("1");
            assertThat(rig.database.texts(NEW_LINES)).isEmpty();
            setPrice("3.00");
            assertThat(rig.database.texts(NEW_LINES)).containsExactly("s1=1.50", "s2=3.00", "s3=1.50");
        }

        rig.verify().cutOver();
        assertThatThrownBy(() -> setPrice("2.255")).hasMessageContaining("record 1 does not fit");
    }

    @Test
    void aRowIsNotTakenForItsNeighbourUnderAnotherPrimaryKey() throws SQLException {
        Plan plan = Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["orders"], "tables": {"lines": {"record_key": ["id"]}},
                 "create": "CREATE TABLE lines (LIKE lines INCLUDING GENERATED, PRIMARY KEY (id, sku))"}"""));
        rig.expand(plan).copy().verify();
        rig.database.write("UPDATE lines SET sku = 's3' WHERE (id, line) = (1, 2)");
        assertThat(rig.faultyKeys("misfits")).containsExactly("1");
    }

    @Test
    void norForTheRowOfAnotherRecordThatHasItsKeyOnceItIsCut() throws SQLException {
        String schema = """
                CREATE TABLE items (code varchar(9) PRIMARY KEY, note text);
                INSERT INTO items VALUES ('abc', 'short'), ('abcd', 'long')""";
        try (Rig items = new Rig(schema, Json.MAPPER.readTree("{\"items\": [\"code\"]}")).adopt()) {
            items.expand(items.draft("ALTER TABLE items ALTER code TYPE varchar(3)"))
                    .copy()
                    .verify();
            items.database.write("UPDATE items SET note = 'changed' WHERE code = 'abcd'");
            items.database.write("DELETE FROM items WHERE code = 'abcd'");
            assertThat(items.cutOver().get("abc").record()).contains("short");
        }
    }

    private void setPrice(String price) throws SQLException {
        rig.database.write("UPDATE lines SET price = " + price + " WHERE (id, line) = (1, 2)");
    }
}
