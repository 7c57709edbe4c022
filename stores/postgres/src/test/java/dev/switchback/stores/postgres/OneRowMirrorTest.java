package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a plan only alters tables, a write is mirrored without the rest of its record. */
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

    private static final String WRITES = """
            INSERT INTO lines VALUES (1, 4, 'one', 1)
            INSERT INTO lines VALUES (1, 5, 'many', 2.5), (1, 6, 'many', NULL), (2, 5, 'many', 3)
            INSERT INTO lines VALUES (1, 6, 'again'), (1, 7, 'new') ON CONFLICT (id, line) DO UPDATE SET sku = excluded.sku
            INSERT INTO lines VALUES (1, 8, 'touch')
            UPDATE lines SET price = 7 WHERE id = 1 AND line BETWEEN 4 AND 6
            UPDATE lines SET line = 9 WHERE (id, line) = (1, 4)
            UPDATE lines SET id = 2 WHERE (id, line) = (1, 9)
            UPDATE orders SET note = 'noted'
            WITH o AS (UPDATE orders SET note = 'both' WHERE id = 1) INSERT INTO lines VALUES (1, 10, 'both')
            INSERT INTO orders VALUES (3)
            DELETE FROM orders WHERE id = 3
            DELETE FROM lines WHERE (id, line) = (1, 5)
            DELETE FROM lines WHERE id IN (1, 2) AND line BETWEEN 4 AND 10""";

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

    @ParameterizedTest
    @ValueSource(
            strings = {
                RETYPE,
                "ALTER TABLE lines ALTER price TYPE numeric(9, 3)",
                "ALTER TABLE orders ALTER note TYPE varchar(9)",
                "ALTER TABLE orders SPLIT (note) INTO notes",
                "ALTER TABLE lines PARTITION BY HASH (line) PARTITIONS 3"
            })
    void noWriteReadsTheRestOfItsRecord(String alter) throws SQLException {
        rig.database.alter("""
                CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  UPDATE orders SET note = NEW.line WHERE id = NEW.id;
                  UPDATE lines SET sku = 'touched' WHERE (id, line) = (NEW.id, NEW.line);
                  RETURN NULL;
                END $$;
                CREATE TRIGGER touch AFTER INSERT ON lines FOR EACH ROW WHEN (NEW.sku = 'touch') EXECUTE FUNCTION touch();
                INSERT INTO lines SELECT id, line, 'sibling' FROM orders, generate_series(1001, 3000) line;
                ANALYZE lines""");
        rig.expand(rig.draft(alter)).copy().verify();
        writeInEveryForm(Connection.TRANSACTION_READ_COMMITTED);
        rig.cutOver();
        writeInEveryForm(Connection.TRANSACTION_READ_COMMITTED);
        writeInEveryForm(Connection.TRANSACTION_REPEATABLE_READ);
    }

    private void writeInEveryForm(int isolation) throws SQLException {
        try (Connection writer = rig.database.connectApplication()) {
            writer.setTransactionIsolation(isolation);
            writer.setAutoCommit(false);
            for (String write : WRITES.lines().toList()) {
                long before = rowsRead(writer);
                Database.execute(writer, write);
                assertThat(rowsRead(writer) - before).as(write).isLessThan(200);
                writer.commit();
                assertThat(rig.verify().mirror().faults()).as(write).isEmpty();
            }
        }
    }

    @Test
    void norDoesACascade() throws SQLException {
        String schema = """
                CREATE TABLE orders (id integer PRIMARY KEY);
                CREATE TABLE parcels (parcel integer PRIMARY KEY, id integer NOT NULL REFERENCES orders);
                CREATE INDEX ON parcels (id);
                CREATE TABLE lines (
                  id integer, line integer, parcel integer REFERENCES parcels ON DELETE CASCADE, PRIMARY KEY (id, line));
                CREATE INDEX ON lines (parcel);
                INSERT INTO orders VALUES (1);
                INSERT INTO parcels SELECT generate_series(0, 2000), 1;
                INSERT INTO lines SELECT 1, n, n FROM generate_series(1, 2000) n""";
        String tables = "{\"orders\": [\"id\"], \"parcels\": [\"id\"], \"lines\": [\"id\"]}";
        try (Rig shop = new Rig(schema, Json.MAPPER.readTree(tables)).adopt();
                Connection writer = shop.database.connectApplication()) {
            shop.expand(shop.draft("ALTER TABLE lines ALTER line TYPE bigint"))
                    .copy()
                    .verify();
            shop.database.alter("ANALYZE lines, switchbacknew_things.lines");
            writer.setAutoCommit(false);
            Database.execute(writer, "DELETE FROM parcels WHERE parcel < 2");
            assertThat(rowsRead(writer)).isLessThan(200);
            writer.commit();
            assertThat(shop.verify().mirror().faults()).isEmpty();
        }
    }

    private static long rowsRead(Connection writer) throws SQLException {
        try (Statement statement = writer.createStatement();
                ResultSet row = statement.executeQuery(
                        "SELECT sum(seq_tup_read + idx_tup_fetch) FROM pg_stat_xact_user_tables WHERE relname ~ '^lines'")) {
            row.next();
            return row.getLong(1);
        }
    }

    @Test
    void aRowThatATriggerWritesAgainIsMirroredAsItEnds() throws SQLException {
        rig.database.alter("""
                CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN UPDATE orders SET note = upper(note) WHERE id = NEW.id; RETURN NULL; END $$;
                CREATE TRIGGER shout AFTER UPDATE ON orders FOR EACH ROW WHEN (NEW.note <> upper(NEW.note))
                EXECUTE FUNCTION shout()""");
        rig.migrate(rig.draft(RETYPE));
        rig.database.write("UPDATE orders SET note = 'loud' WHERE id = 1");
        assertThat(rig.database.texts("SELECT note FROM switchbacknew_things.orders WHERE id = 1"))
                .containsExactly("LOUD");
    }

    @Test
    void aMisfitGetsNoRowUntilAllOfItFits() throws SQLException {
        rig.expand(rig.draft(RETYPE)).copy().verify();
        rig.database.write("INSERT INTO lines VALUES (1, 4, 's4', 1000), (2, 4, 's4', 1)");
        rig.database.write("INSERT INTO lines VALUES (1, 5, 's5', 1)");
        assertThat(rig.faultyKeys("misfits")).containsExactly("1");
        assertThat(rig.database.texts(NEW_LINES)).isEmpty();

        rig.database.write("DELETE FROM lines WHERE line = 4");
        assertThat(rig.database.texts(NEW_LINES)).hasSize(4);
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

        rig.verify().cutOver().rollBack();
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

    @Test
    void norForItsTwinInAnotherPartition() throws SQLException {
        String schema = """
                CREATE TABLE items (id integer PRIMARY KEY, day integer NOT NULL);
                INSERT INTO items VALUES (1, 1), (2, 2)""";
        try (Rig items = new Rig(schema, Json.MAPPER.readTree("{\"items\": [\"id\"]}")).adopt()) {
            items.migrate(items.draft("ALTER TABLE items PARTITION BY LIST (day)"));
            assertThatThrownBy(() -> items.database.write("INSERT INTO items VALUES (1, 2)"))
                    .hasMessageContaining("more than one row");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT id, note, jsonb_array_length(lines) AS size FROM record
            SELECT id, note, jsonb_array_length(to_jsonb(r) -> 'lines') AS size FROM record r
            SELECT id, note, size FROM record, LATERAL (VALUES (jsonb_array_length(lines)), (-1)) v(size) WHERE size >= 0""")
    void aKeptTableThatAPlanReadsIsLoadedWithItsRecord(String rows) throws SQLException {
        rig.migrate(Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["orders", "lines"], "drop_at_contract": ["orders.note"],
                 "create": "CREATE TABLE notes (id integer PRIMARY KEY, note text, size integer)",
                 "tables": {"notes": {"record_key": ["id"], "rows": "%s"}},
                 "record": "SELECT id, n.note FROM orders LEFT JOIN notes n USING (id)"}""".formatted(rows))));
        rig.database.write("INSERT INTO lines VALUES (1, 4, 's4')");
        assertThat(rig.database.texts("SELECT size FROM notes ORDER BY id")).containsExactly("4", "3");
    }

    private void setPrice(String price) throws SQLException {
        rig.database.write("UPDATE lines SET price = " + price + " WHERE (id, line) = (1, 2)");
    }
}
