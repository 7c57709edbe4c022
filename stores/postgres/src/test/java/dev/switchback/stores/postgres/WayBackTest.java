package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever is done to a table while it has an old one's name, a rollback ends and keeps it. */
class WayBackTest {
    private static final String WIDEN = "ALTER TABLE orders ALTER id TYPE bigint";
    private static final String SPLIT = "ALTER TABLE orders SPLIT (total) INTO totals";
    private static final String DEFINITIONS = """
            SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'orders'::regclass AND contype <> 'n'
            UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'orders'::regclass
            UNION ALL SELECT concat_ws(' ', attname, attnotnull, pg_get_expr(adbin, adrelid), col_description(attrelid, attnum))
            FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = 'orders'::regclass AND attnum > 0 ORDER BY 1""";
    private static final String CHANGES = """
            ALTER TABLE orders DROP CONSTRAINT known, ADD CONSTRAINT known CHECK (status IN ('new', 'void')),
              DROP CONSTRAINT once, ALTER status DROP NOT NULL, ALTER total SET NOT NULL, ALTER total DROP DEFAULT,
              ADD CONSTRAINT apart EXCLUDE (total WITH =), VALIDATE CONSTRAINT positive;
            DROP INDEX by_status; CREATE INDEX by_status ON orders (status, note); COMMENT ON COLUMN orders.total IS NULL""";

    private final Rig rig = new Rig("""
            CREATE TABLE orders (id integer PRIMARY KEY, status text NOT NULL CONSTRAINT known CHECK (status IN ('new', 'paid')),
                                 total integer DEFAULT 1, note text, CONSTRAINT once UNIQUE (id, note));
            CREATE INDEX by_status ON orders (status);
            ALTER TABLE orders ADD CONSTRAINT positive CHECK (total > 0) NOT VALID;
            COMMENT ON COLUMN orders.total IS 'cents';
            CREATE TABLE visits (id integer, began timestamp, PRIMARY KEY (id, began));
            INSERT INTO orders VALUES (1, 'new', 10), (11, 'new', 20), (21, 'new', 30);
            INSERT INTO visits VALUES (1, '2026-12-01 09:00')""", Json.MAPPER.readTree("{\"orders\": [\"id\"], \"visits\": [\"id\"]}")).adopt();

    WayBackTest() throws SQLException {}

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void rulesAreCarriedByContent() throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter(CHANGES);
        List<String> changed = rig.database.texts(DEFINITIONS);
        rig.look();

        assertThat(rig.rollBack().database.texts(DEFINITIONS)).isEqualTo(changed);
        assertThat(keyType()).isEqualTo("integer");
    }

    @Test
    void aRenamedColumnGoesBackWithTheNameAndIsStillMirrored() throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter(CHANGES + """
                ; ALTER TABLE orders RENAME total TO due; ALTER TABLE orders ADD colour text; UPDATE orders SET colour = 'red'""");
        List<String> changed = rig.database.texts(DEFINITIONS);

        assertThat(rig.rollBack().database.texts(DEFINITIONS)).isEqualTo(changed);
        assertThat(keyType()).isEqualTo("integer");
        rig.database.write("UPDATE orders SET due = 77 WHERE id = 1");
        assertThat(rig.verify().cutOver().contract().get("1").record())
                .containsPattern("\"due\": ?77")
                .contains("red");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE orders RENAME CONSTRAINT orders_pkey TO pk; ALTER TABLE orders RENAME CONSTRAINT once TO uq; ALTER INDEX by_status RENAME TO ix",
                "ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD CONSTRAINT pk PRIMARY KEY (id) INCLUDE (total)",
                "ALTER TABLE orders ADD token uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE, ADD seen date DEFAULT current_date, ADD n serial, ADD m int GENERATED ALWAYS AS IDENTITY",
                "ALTER TABLE orders ADD cut int; UPDATE orders SET cut = 2; ALTER TABLE orders ADD net int GENERATED ALWAYS AS (total - cut) STORED NOT NULL UNIQUE",
                "REVOKE ALL ON switchbacknew_things.orders FROM application"
            })
    void noSuchChangeBarsTheWayBackOrForth(String change) throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter(change);
        List<String> changed = rig.database.texts(DEFINITIONS);
        String rows = "SELECT o::text FROM orders o ORDER BY id";
        List<String> before = rig.database.texts(rows);

        assertThat(rig.rollBack().database.texts(DEFINITIONS)).isEqualTo(changed);
        assertThat(keyType()).isEqualTo("integer");
        assertThat(rig.database.texts(rows)).isEqualTo(before);
        rig.database.write("UPDATE orders SET total = total");

        assertThat(rig.verify().cutOver().database.texts(DEFINITIONS)).isEqualTo(changed);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ALTER TABLE orders RENAME TO sales | sales | id | ALTER TABLE sales RENAME TO orders",
                "ALTER TABLE orders RENAME id TO no | orders | no | ALTER TABLE orders RENAME no TO id",
                "ALTER TABLE orders RENAME TO sales; ALTER TABLE sales RENAME id TO no; CREATE VIEW orders AS SELECT no AS id, status, total FROM sales"
                        + "| orders | id | DROP VIEW orders; ALTER TABLE sales RENAME no TO id; ALTER TABLE sales RENAME TO orders",
                "CREATE SCHEMA shop; GRANT USAGE ON SCHEMA shop TO PUBLIC; ALTER TABLE orders SET SCHEMA shop | shop.orders | id | ALTER TABLE shop.orders SET SCHEMA public"
            })
    void theOldTableTakesTheNamesThatTheNewOneWasGiven(String rename, String table, String key, String undo)
            throws SQLException {
        rig.database.alter("""
                CREATE TABLE refunds (sale bigint REFERENCES orders); INSERT INTO refunds VALUES (1);
                CREATE TABLE notes (note text PRIMARY KEY); ALTER TABLE orders ADD FOREIGN KEY (note) REFERENCES notes""");
        rig.migrate(rig.draft(WIDEN)).database.alter(rename + "; GRANT ALL ON " + table + " TO application");
        String insert = "INSERT INTO %s (%s, status) VALUES (%d, 'paid')";
        rig.database.write(insert.formatted(table, key, 2));
        rig.look();

        rig.rollBack().database.write(insert.formatted(table, key, 3));

        assertThat(rig.database.texts(
                        "SELECT %s || ' ' || pg_typeof(%1$s) FROM %s WHERE status = 'paid'".formatted(key, table)))
                .containsExactlyInAnyOrder("2 integer", "3 integer");
        assertThat(
                        rig.database.texts(
                                "SELECT convalidated FROM pg_constraint WHERE conname IN ('refunds_sale_fkey', 'orders_note_fkey')"))
                .containsExactly("t", "t");
        rig.database.alter(undo);
        assertThat(rig.verify().cutOver().database.texts("SELECT id FROM orders WHERE status = 'paid'"))
                .containsExactlyInAnyOrder("2", "3");
        assertThat(keyType()).isEqualTo("bigint");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ALTER TABLE sales ADD colour text; UPDATE sales SET colour = 'red'"})
    void aRenamedTablesMigrationCanBeRemoved(String change) throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter("ALTER TABLE orders RENAME TO sales;" + change);
        String rows = "SELECT s::text FROM sales s ORDER BY id";
        List<String> before = rig.database.texts(rows);

        assertThat(rig.removeNewTables().database.texts(rows)).isEqualTo(before);
        assertThat(rig.mirror()).isNull();
        assertThat(rig.database.texts("SELECT pg_typeof(id) FROM sales")).containsOnly("integer");
        rig.database.write(
                "INSERT INTO sales (id, status) VALUES (2, 'new'); UPDATE sales SET total = 3; DELETE FROM sales");
        assertThat(rig.release().database.tables()).containsExactlyInAnyOrder("public.sales", "public.visits");
    }

    @Test
    void aRenameHidesNoLoadFromTheWayBack() throws SQLException {
        rig.migrate(rig.draft(WIDEN))
                .database
                .alter("ALTER TABLE orders RENAME TO sales;" + load("sales", "total = 5"));

        assertThatThrownBy(rig::discard).hasMessageContaining("earlier name");

        rig.database.alter("ALTER TABLE sales RENAME TO orders");
        assertThat(rig.upgrade().database.texts("SELECT total || ' ' || pg_typeof(id) FROM orders"))
                .containsOnly("5 integer");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLoadIsCarriedBesideARename() throws SQLException {
        rig.migrate(rig.draft(WIDEN))
                .database
                .alter("ALTER TABLE orders RENAME TO sales;" + load("sales", "total = 5"));

        assertThatCode(rig::rollBack).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soIsAnAddedColumn() throws SQLException {
        rig.migrate(rig.draft(WIDEN))
                .database
                .alter("ALTER TABLE orders RENAME TO sales; ALTER TABLE sales ADD colour text");

        assertThatCode(rig::rollBack).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aMigrationIsRemovedThoughItsKeyIsRenamed() throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter("ALTER TABLE orders RENAME id TO no");

        assertThatCode(rig::removeNewTables).doesNotThrowAnyException();
    }

    @Test
    void aSplitsOldTableGetsWhatOnlyTheNewOneGot() throws SQLException {
        rig.migrate(rig.draft("ALTER TABLE orders SPLIT (total) INTO totals"))
                .database
                .alter("""
                ALTER TABLE totals DISABLE TRIGGER USER; UPDATE totals SET total = 5; ALTER TABLE totals ENABLE TRIGGER USER""");

        assertThat(rig.rollBack().database.texts("SELECT total FROM orders")).containsOnly("5");
    }

    @Test
    void aRemovalWaitsForAnOpenLoadAndCarriesIt() throws SQLException {
        rig.migrate(rig.draft(SPLIT)).impatient();
        try (Connection loader = rig.database.connectOwner()) {
            Database.execute(loader, "BEGIN;" + load("totals", "total = 5"));
            assertThatThrownBy(rig::discard).isInstanceOf(StoreException.class);
            Database.execute(loader, "COMMIT");
        }
        assertThat(rig.upgrade().database.texts("SELECT total FROM orders")).containsOnly("5");
    }

    @Test
    void aLoadThatComesWhileTheRollbackWaitsForItsLockIsCarried() throws Exception {
        rig.migrate(rig.draft(SPLIT));
        try (Connection loader = rig.database.connectOwner()) {
            Database.execute(loader, "BEGIN; UPDATE totals SET total = total");
            CompletableFuture<?> rollback = CompletableFuture.runAsync(rig::rollBack);
            while (!rollback.isDone()
                    && rig.database
                            .texts("SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = database"
                                    + " WHERE NOT granted AND datname = current_database()")
                            .isEmpty()) {
                Thread.sleep(5);
            }
            Database.execute(loader, load("totals", "total = 5") + "COMMIT");
            rollback.exceptionally(_ -> null).join();
        }
        assertThat(rig.upgrade().database.texts("SELECT total FROM orders")).containsOnly("5");
    }

    @Test
    void whereBothLayoutsWereLoadedARollbackHaltsUntilTheOperatorHasChosen() throws SQLException {
        rig.migrate(rig.draft(SPLIT))
                .database
                .alter(load("totals", "total = 5 WHERE id = 1") + load("orders", "total = 6 WHERE id = 11"));

        assertThatThrownBy(rig::rollBack).hasMessageContainingAll("2 records", "both layouts", "repair --from");
        assertThat(rig.faultyKeys("differences")).containsExactly("1", "11");
        assertThat(rig.look().facts().routes())
                .allMatch(route -> route.authority().equals(rig.mirror().layout()));

        rig.repair(MigrationOrders.RepairSource.NEW).rollBack();

        assertThat(rig.database.texts("SELECT total FROM orders WHERE id = 1")).containsExactly("5");
        assertThat(
                        rig.database.texts(
                                "SELECT rows #>> '{public.orders, 0, total}' FROM switchback_things.repairs WHERE label = '11'"))
                .containsExactly("6");
    }

    @Test
    void aRemovalCarriesALoadAfterARestoreFromADump() throws Exception {
        rig.migrate(rig.draft(SPLIT)).database.alter(load("totals", "total = 5"));
        rig.database.dumpFor("").restore();

        assertThat(rig.reconnect().readmit().discard().database.texts("SELECT total FROM orders"))
                .containsOnly("5");
    }

    @Test
    void whereBothLayoutsWereLoadedARemovalKeepsTheNewOnesRows() throws SQLException {
        rig.migrate(rig.draft(SPLIT))
                .database
                .alter(load("totals", "total = 5 WHERE id = 1") + load("orders", "note = 'late'"));

        assertThat(rig.discard().database.texts("SELECT fields ->> 'total' FROM switchbackkept_things.rows"))
                .containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoadThatTheOldTableCannotHoldIsServedUntilItIsChanged(boolean restored) throws Exception {
        rig.migrate(rig.draft("ALTER TABLE orders ALTER total TYPE bigint"))
                .database
                .alter(load("orders", "total = id * 150000000::bigint"));
        if (restored) {
            rig.database.dumpFor("").restore();
            rig.reconnect().readmit();
        }

        assertThatThrownBy(restored ? rig::discard : rig::rollBack)
                .hasMessageContaining("1 record came past our triggers");
        assertThat(rig.look().facts().routes())
                .allMatch(route -> route.authority().equals(rig.mirror().layout()));

        rig.database.write("UPDATE orders SET total = total / 150000000 WHERE id = 21");
        assertThat(rig.upgrade().database.texts("SELECT total || ' ' || pg_typeof(total) FROM orders ORDER BY id"))
                .containsExactly("150000000 integer", "1650000000 integer", "21 integer");
    }

    static String load(String table, String assignment) {
        return "ALTER TABLE %s DISABLE TRIGGER USER; UPDATE %1$s SET %s; ALTER TABLE %1$s ENABLE TRIGGER USER;"
                .formatted(table, assignment);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "ALTER TABLE orders RENAME TO sales; CREATE VIEW orders AS TABLE sales; GRANT SELECT ON orders TO PUBLIC"
            })
    void aRollbackThatWritersKeepDefeatingKeepsItsPlaceInTheQueue(String change) throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter(change);
        try (Connection holder = rig.database.connectApplication()) {
            Database.execute(holder, "BEGIN; TABLE orders");
            assertThatThrownBy(rig.impatient()::rollBack).isInstanceOf(StoreException.class);

            var laterTry = CompletableFuture.runAsync(
                    () -> new PostgresShard(rig.datasetShard())
                            .apply(
                                    rig.orders(),
                                    new LockAttempt(4, Duration.ofMillis(1)).needing(Duration.ofSeconds(15))),
                    Thread::startVirtualThread);
            while (rig.database.texts("""
                    SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                    WHERE datname = current_database() AND waitstart < clock_timestamp() - interval '1.1 s'""").isEmpty()) {
                assertThat(laterTry).isNotDone();
            }
            Database.execute(holder, "COMMIT");
            laterTry.join();
        }
        assertThat(keyType()).isEqualTo("integer");
    }

    @Test
    void rulesAreAlsoCarriedBesideWhatAmendRefuses() throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter(CHANGES + """
                ; ALTER TABLE orders RENAME note TO memo; ALTER TABLE orders ADD note integer NOT NULL DEFAULT random();
                ALTER TABLE orders ADD twice integer GENERATED ALWAYS AS (total * 2) STORED""");
        List<String> changed = rig.database.texts(DEFINITIONS);

        assertThat(rig.discard().database.texts(DEFINITIONS)).isEqualTo(changed);
    }

    @Test
    void addedColumnsFindTheirRowsByAKeyThatPrintsOtherwise() throws SQLException {
        rig.migrate(rig.draft(
                "SET TimeZone = 'Asia/Tokyo';" + WIDEN + "; ALTER TABLE visits ALTER began TYPE timestamptz"));
        rig.database.alter("""
                ALTER TABLE visits ADD host text, ADD seen timestamptz DEFAULT now(), ADD twice integer GENERATED ALWAYS AS (id * 2) STORED;
                UPDATE visits SET host = 'Bo'""");

        assertThat(rig.discard().database.texts("SELECT host FROM visits WHERE seen IS NOT NULL"))
                .containsExactly("Bo");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatLeftWithTheirPartitionStayAway(boolean amended) throws SQLException {
        rig.migrate(rig.draft("ALTER TABLE orders PARTITION BY RANGE (id) EVERY 10"));
        rig.database.alter("DROP TABLE orders_10; ALTER TABLE orders DETACH PARTITION orders_20");
        if (amended) {
            rig.database.alter("ALTER TABLE orders ADD colour text");
            rig.amend();
        }
        assertThat(rig.rollBack().database.texts("SELECT id FROM ONLY orders")).containsExactly("1");
    }

    @Test
    void theNameWaitsForASnapshotOnlyIfThatWouldMissSomething() throws SQLException {
        rig.migrate(rig.draft(WIDEN));
        try (Connection report = rig.database.connectApplication()) {
            Database.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.rollBack();
            Database.execute(report, "COMMIT");

            rig.cutOver().database.alter("ALTER TABLE orders ADD colour text; UPDATE orders SET colour = 'red'");
            Database.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            assertThatThrownBy(rig::rollBack)
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            held -> assertThat(held.holders()).hasSize(1));
            Database.execute(report, "SELECT 1 / count(colour) FROM orders; COMMIT");
        }
        rig.upgrade();
        assertThat(keyType()).isEqualTo("integer");
    }

    @Test
    void aNewForeignKeyGoesBackWithTheName() throws SQLException {
        rig.migrate(rig.draft(WIDEN))
                .database
                .alter(
                        "CREATE TABLE coupons (id integer PRIMARY KEY); ALTER TABLE orders ADD coupon integer REFERENCES coupons");
        String generation = "SELECT generation FROM switchback_things.state";
        long amended = Long.parseLong(rig.amend().database.texts(generation).getFirst());

        assertThat(rig.rollBack().database.texts(generation))
                .as("only the swap makes functions")
                .containsExactly("" + (amended + 1));
        assertThatThrownBy(() -> rig.database.write("UPDATE orders SET coupon = 7"))
                .hasMessageContaining("orders_coupon_fkey");
    }

    @Test
    void anAmendmentThatTheControllersHaveLostBarsNothing() throws SQLException {
        rig.migrate(rig.draft(WIDEN)).database.alter("ALTER TABLE orders ADD colour text, ALTER total SET DEFAULT 2");
        rig.amend()
                .forgetAmendment()
                .database
                .alter("UPDATE orders SET colour = 'red'; ALTER TABLE orders ALTER total SET DEFAULT 3");
        List<String> changed = rig.database.texts(DEFINITIONS);

        assertThat(rig.rollBack().database.texts(DEFINITIONS)).isEqualTo(changed);
        assertThat(keyType()).isEqualTo("integer");
        assertThat(rig.discard().database.texts("SELECT colour FROM orders")).containsOnly("red");
    }

    private String keyType() throws SQLException {
        return rig.database.texts("SELECT pg_typeof(id) FROM orders").getFirst();
    }
}
