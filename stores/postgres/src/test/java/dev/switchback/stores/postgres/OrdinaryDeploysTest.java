package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two weeks of ordinary deploys, in any order and combination, bar neither the way back nor the way forth. */
class OrdinaryDeploysTest {
    private static final String WIDEN = "ALTER TABLE orders ALTER id TYPE bigint";
    private static final String PARTITION = "ALTER TABLE orders PARTITION BY RANGE (id) EVERY 10";
    private static final int SEEDS = Integer.getInteger("window.seeds", 3);

    private static final List<String> DEPLOYS = List.of(
            "ALTER TABLE orders ADD colour text; UPDATE orders SET colour = 'red' WHERE id = 1",
            "ALTER TABLE orders ADD urgent boolean NOT NULL DEFAULT false; CREATE INDEX by_urgency ON orders (id) WHERE urgent",
            "CREATE TYPE size AS ENUM ('small'); ALTER TABLE orders ADD size size DEFAULT 'small'",
            "ALTER TYPE status ADD VALUE 'void'",
            "CREATE INDEX by_total ON orders (total)",
            "DROP INDEX by_status",
            "ALTER TABLE orders ADD CONSTRAINT positive CHECK (total > 0)",
            "ALTER TABLE orders ALTER total SET DEFAULT 2, ALTER total SET NOT NULL",
            "CREATE FUNCTION blank() RETURNS text RETURN ''; ALTER TABLE orders ALTER note SET DEFAULT blank()",
            "ALTER TABLE orders ALTER note SET STATISTICS 200; COMMENT ON TABLE orders IS 'sales'",
            "GRANT SELECT ON orders TO clerk",
            "CREATE VIEW paid AS SELECT status, total FROM orders WHERE status = 'paid'",
            "CREATE TABLE refunds (sale bigint REFERENCES orders); INSERT INTO refunds VALUES (1)",
            """
            CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            CREATE TRIGGER pass BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION pass()""");

    private static final List<String> OF_PARTITIONS = List.of(
            "CREATE TABLE orders_5000 PARTITION OF orders FOR VALUES FROM (5000) TO (5010); INSERT INTO orders (id, status) VALUES (5000, 'new')",
            """
            CREATE TABLE orders_6000 (LIKE orders INCLUDING ALL) WITH (fillfactor = 90); GRANT SELECT ON orders_6000 TO clerk;
            INSERT INTO orders_6000 (id, status) VALUES (6000, 'new'); CREATE INDEX ON orders_6000 (note);
            ALTER TABLE orders ATTACH PARTITION orders_6000 FOR VALUES FROM (6000) TO (6010)""",
            "ALTER TABLE orders DETACH PARTITION orders_10; DROP TABLE orders_10",
            "ALTER TABLE orders DETACH PARTITION orders_20");

    private static final String DESCRIPTION = """
            SELECT o::text FROM orders o
            UNION ALL SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'orders'::regclass AND contype <> 'n'
            UNION ALL SELECT replace(pg_get_indexdef(indexrelid), ' ONLY', '') FROM pg_index WHERE indrelid = 'orders'::regclass
            UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'orders'::regclass AND tgname = 'pass'
            UNION ALL SELECT concat_ws(' ', relacl, obj_description(oid, 'pg_class')) FROM pg_class WHERE oid = 'orders'::regclass
            UNION ALL SELECT concat_ws(' ', attname, attnotnull, attstattarget, pg_get_expr(adbin, adrelid))
            FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = 'orders'::regclass AND attnum > 0 ORDER BY 1""";

    static Stream<Arguments> windows() {
        return Stream.of(WIDEN, PARTITION)
                .flatMap(change -> IntStream.range(0, SEEDS).mapToObj(seed -> Arguments.of(change, seed)));
    }

    /** Seed 0 takes every deploy in the order of the lists, and each other one draws some. */
    @ParameterizedTest
    @MethodSource("windows")
    void theOldTableGetsThemAllAndTheNewOneKeepsThem(String change, int seed) throws SQLException {
        Random random = new Random(seed);
        List<String> deploys = new ArrayList<>(DEPLOYS);
        if (change.equals(PARTITION)) {
            deploys.addAll(OF_PARTITIONS);
        }
        if (seed > 0) {
            Collections.shuffle(deploys, random);
            deploys = deploys.subList(0, random.nextInt(2, deploys.size()));
        }
        try (Rig rig = new Rig("""
                CREATE TYPE status AS ENUM ('new', 'paid');
                CREATE TABLE orders (id integer PRIMARY KEY, status status NOT NULL, total integer DEFAULT 1, note text);
                CREATE INDEX by_status ON orders (status);
                INSERT INTO orders VALUES (1, 'new', 10), (11, 'new', 20), (21, 'paid', 30)""", Json.MAPPER.readTree("{\"orders\": [\"id\"]}")).adopt()) {
            rig.migrate(rig.draft(change));
            for (String deploy : deploys) {
                rig.database.alter(deploy);
                if (random.nextBoolean()) {
                    rig.look();
                }
            }
            List<String> deployed = rig.database.texts(DESCRIPTION);

            assertThat(rig.rollBack().database.texts(DESCRIPTION))
                    .as("after %s", deploys)
                    .isEqualTo(deployed);
            assertThat(rig.database.texts("SELECT DISTINCT concat(tableoid::regclass, ' ', pg_typeof(id)) FROM orders"))
                    .containsExactly("orders integer");
            assertThat(rig.verify().cutOver().database.texts(DESCRIPTION))
                    .as("after %s", deploys)
                    .isEqualTo(deployed);
        }
    }
}
