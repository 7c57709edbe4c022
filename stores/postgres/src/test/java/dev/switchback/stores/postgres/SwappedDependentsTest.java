package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What knows a table by its number goes on working when another table takes its name. */
class SwappedDependentsTest {
    private static final String WIDEN = "ALTER TABLE orders ALTER id TYPE bigint";
    private static final String SCHEMA = """
            CREATE TABLE shops (id integer PRIMARY KEY);
            CREATE TABLE orders (id integer PRIMARY KEY, shop integer REFERENCES shops ON DELETE CASCADE);
            INSERT INTO shops SELECT generate_series(1, 9); INSERT INTO orders SELECT id, id FROM shops;""";

    private final Rig rig = new Rig(SCHEMA, Json.MAPPER.readTree("{\"orders\": [\"id\"]}")).adopt();

    SwappedDependentsTest() throws SQLException {}

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aRollbackMakesAgainWhatHasComeToDependOnTheNewTable() throws Exception {
        String dependents = """
                CREATE VIEW plain AS TABLE orders; CREATE MATERIALIZED VIEW ids WITH (fillfactor = 70) AS SELECT id FROM plain;
                CREATE UNIQUE INDEX ON ids (id); COMMENT ON MATERIALIZED VIEW ids IS 'all'; GRANT SELECT ON ids TO clerk;
                CREATE VIEW above AS TABLE ids; CREATE MATERIALIZED VIEW unfilled AS TABLE above WITH NO DATA;
                CREATE FUNCTION newest() RETURNS orders LANGUAGE sql AS 'TABLE orders'; REVOKE ALL ON FUNCTION newest FROM PUBLIC;
                CREATE FUNCTION tally() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM plain);
                DO $$ BEGIN EXECUTE 'CREATE FUNCTION tally_all() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM orders; END'; END $$;
                CREATE POLICY busy ON shops USING (id IN (SELECT shop FROM plain));
                CREATE RULE closing AS ON UPDATE TO shops DO ALSO DELETE FROM orders WHERE shop = old.id""";
        rig.migrate(rig.draft(WIDEN)).database.alter(dependents);

        assertThat(rig.rollBack().database.texts("SELECT pg_typeof(id) FROM above"))
                .hasSize(9)
                .containsOnly("integer");
        try (Database twin = new Database(SCHEMA + dependents)) {
            assertThat(rig.discard().release().database.dumpOfSchema()).isEqualTo(twin.dumpOfSchema());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEN, "ALTER TABLE orders PARTITION BY RANGE (id) EVERY 10"})
    void cascadesKeepTheirOrder(String alter) throws SQLException {
        rig.database.alter("""
                CREATE TABLE products (shop integer REFERENCES shops ON DELETE CASCADE); INSERT INTO products TABLE shops;
                CREATE FUNCTION unsold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  ASSERT NOT EXISTS (SELECT FROM orders WHERE shop = old.shop); RETURN old; END $$;
                CREATE TRIGGER unsold BEFORE DELETE ON products FOR EACH ROW EXECUTE FUNCTION unsold()""");
        rig.expand(rig.draft(alter)).copy().verify();

        for (UnaryOperator<Rig> step : List.<UnaryOperator<Rig>>of(Rig::cutOver, Rig::rollBack, Rig::discard)) {
            step.apply(rig).database.write("DELETE FROM shops WHERE id = (SELECT min(id) FROM shops)");
        }
        assertThat(rig.database.texts("TABLE products")).hasSize(6);
    }

    @Test
    void storedNumbersFollowTheName() throws SQLException {
        rig.database.alter("""
                CREATE TABLE watched (subject regclass PRIMARY KEY, peers regclass[]); INSERT INTO watched VALUES ('orders', '{shops, orders}');
                CREATE TABLE rules (subject regclass REFERENCES watched); INSERT INTO rules VALUES ('orders');
                CREATE TABLE trail AS SELECT 'orders'::regclass::oid AS relid FROM generate_series(1, 50000)""");
        String stored =
                "SELECT concat(subject, peers) FROM watched JOIN rules USING (subject) UNION SELECT relid::regclass::text FROM trail";
        rig.expand(rig.draft(WIDEN)).copy().verify();

        for (UnaryOperator<Rig> step : List.<UnaryOperator<Rig>>of(Rig::cutOver, Rig::discard)) {
            assertThat(step.apply(rig).database.texts(stored))
                    .containsExactlyInAnyOrder("orders{shops,orders}", "orders");
        }
    }

    @Test
    void aSessionCompilesAFunctionOfTheRowTypeAgain() throws SQLException {
        rig.database.alter("""
                CREATE FUNCTION batch() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE picked orders[]; BEGIN
                  SELECT array_agg(o) INTO picked FROM orders o; RETURN cardinality(picked); END $$""");
        try (Connection pooled = rig.database.connectApplication()) {
            Database.execute(pooled, "SELECT batch()");
            rig.migrate(rig.draft(WIDEN)).contract();
            Database.execute(pooled, "SELECT batch()");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REVOKE UPDATE ON trail FROM CURRENT_USER, clerk",
                "REVOKE SELECT ON trail FROM CURRENT_USER, clerk",
                "ALTER TABLE trail ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"
            })
    void aLogThatWeCannotReadOrUpdateBarsPlanAndCutoverUntilItIsDeclared(String barring) throws SQLException {
        String log = "CREATE TABLE trail AS SELECT 'orders'::regclass;" + barring;
        rig.database.alter(log);
        assertThatThrownBy(() -> rig.rehearse(rig.draft(WIDEN))).hasMessageContaining("trail");
        rig.database.alter("DROP TABLE trail");
        rig.expand(rig.draft(WIDEN)).copy().verify().database.alter(log);

        Declaring.asRefused(rig::cutOver, rig.database);

        assertThat(rig.cutOver().database.texts("SELECT pg_typeof(id) FROM orders"))
                .containsOnly("bigint");
    }

    @Test
    void aLargeTableAndAnAdoptedOneFollowInTheSwapsOwnTransaction() throws SQLException {
        String schema = """
                CREATE TABLE orders (id integer PRIMARY KEY, origin regclass); INSERT INTO orders VALUES (1, 'orders');
                CREATE TABLE trail AS SELECT 'pg_class'::regclass AS origin FROM generate_series(1, 50000) UNION ALL SELECT 'orders';
                CREATE FUNCTION under_the_lock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  ASSERT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = NEW.origin AND mode = 'AccessExclusiveLock');
                  RETURN NULL; END $$;
                CREATE TRIGGER locked AFTER UPDATE ON orders FOR EACH ROW WHEN (OLD.origin <> NEW.origin) EXECUTE FUNCTION under_the_lock();
                CREATE TRIGGER locked AFTER UPDATE ON trail FOR EACH ROW WHEN (OLD.origin <> NEW.origin) EXECUTE FUNCTION under_the_lock()""";
        String stored = "SELECT origin::text FROM orders UNION SELECT origin::text FROM trail";
        try (Rig own = new Rig(schema, Json.MAPPER.readTree("{\"orders\": [\"id\"]}")).adopt()) {
            assertThat(own.migrate(own.draft(WIDEN)).database.texts(stored)).containsOnly("orders", "pg_class");
            assertThat(own.rollBack().database.texts(stored)).containsOnly("orders", "pg_class");
            assertThat(own.verify().cutOver().discard().database.texts(stored)).containsOnly("orders", "pg_class");
        }
    }

    @Test
    void aMaterializedViewIsFilledInTheUsersZone() throws SQLException {
        String inTokyo =
                "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = %L', current_database(), 'Asia/Tokyo'); END $$";
        try (Rig local = new Rig(SCHEMA + inTokyo, Json.MAPPER.readTree("{\"orders\": [\"id\"]}")).adopt()) {
            local.migrate(local.draft(WIDEN))
                    .database
                    .alter("CREATE MATERIALIZED VIEW zones AS SELECT current_setting('TimeZone') FROM orders");

            assertThat(local.rollBack().database.texts("TABLE zones")).containsOnly("Asia/Tokyo");
        }
    }

    @Test
    void planNamesAListThatCannotFollow() throws SQLException {
        rig.database.alter(
                "CREATE TABLE watched (subject regclass PRIMARY KEY); INSERT INTO watched VALUES ('orders'); REVOKE UPDATE ON watched FROM CURRENT_USER, clerk");

        assertThatThrownBy(() -> rig.rehearse(rig.draft(WIDEN))).hasMessageContaining("watched holds");
    }
}
