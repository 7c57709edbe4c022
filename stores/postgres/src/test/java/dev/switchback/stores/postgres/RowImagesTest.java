package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.GroupTest.assertEqual;
import static dev.switchback.stores.postgres.GroupTest.served;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.Outbox;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The short way of a group's writes, and what makes it decline. */
class RowImagesTest {
    private static final String CODE = "switchbackfn_" + Fixtures.DATASET;

    private static final String OWN_STYLES = """
            DO $$ BEGIN EXECUTE format('ALTER DATABASE %1$I SET TimeZone = ''Asia/Tokyo''; ALTER DATABASE %1$I SET bytea_output = escape',
                                       current_database()); END $$;""";

    /** The children's names sort before their parents'. */
    private static final String SHOP = """
            CREATE TABLE purchase (id int PRIMARY KEY, at timestamptz DEFAULT now(), twice int GENERATED ALWAYS AS (id * 2) STORED);
            CREATE TABLE line (id int PRIMARY KEY, purchase int NOT NULL REFERENCES purchase, what text);
            CREATE INDEX ON line (purchase);
            CREATE TABLE token (id bytea PRIMARY KEY, n int);
            CREATE TABLE log (what text, at timestamptz DEFAULT clock_timestamp());
            CREATE TABLE sale (id int, day date, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE sale_early PARTITION OF sale FOR VALUES FROM (MINVALUE) TO ('2025-01-01');
            CREATE TABLE sale_late PARTITION OF sale DEFAULT""";

    private static final List<String> EVERYDAY = List.of(
            "INSERT INTO purchase VALUES (1), (2); INSERT INTO line VALUES (1, 1, E'a \"b\" \\\\ (c)'), (2, 2, NULL); INSERT INTO log VALUES ('x')",
            "UPDATE line SET what = '' WHERE id = 1; UPDATE line SET what = 'last'; INSERT INTO line VALUES (3, 1)",
            "INSERT INTO token VALUES ('\\x00ff', 1); SAVEPOINT s; UPDATE token SET n = 2; ROLLBACK TO s; INSERT INTO sale VALUES (1, '2024-01-01')",
            "UPDATE sale SET day = '2026-01-01'; UPDATE line SET id = 4 WHERE id = 3; UPDATE token SET n = 3",
            "DELETE FROM line; DELETE FROM purchase; DELETE FROM token; DELETE FROM sale; DELETE FROM log");

    private static final String PAY =
            "CREATE TABLE pay (id int PRIMARY KEY, n int); INSERT INTO pay VALUES (1, 0), (2, 0), (3, 0)";

    @Test
    void everydayWritesReachTheNewStoreWithNoRowReadAgain() throws SQLException {
        try (MoveRig rig = shop()) {
            assertGoTheShortWay(rig);
        }
    }

    @Test
    void everydayWritesReachTheOldStoreWithNoRowReadAgain() throws SQLException {
        try (MoveRig rig = shop().cutOver()) {
            assertGoTheShortWay(rig);
        }
    }

    private static MoveRig shop() throws SQLException {
        MoveRig rig = MoveRig.ofGroup(OWN_STYLES + SHOP);
        rig.next.add(Database.newStore());
        rig.next.getFirst().alter(OWN_STYLES);
        return rig.start().fill();
    }

    private static void assertGoTheShortWay(MoveRig rig) throws SQLException {
        for (Database store : List.of(rig.old, rig.next.getFirst())) {
            store.alter("""
                    CREATE OR REPLACE FUNCTION %1$s.load_old(_keys %1$s.key[]) RETURNS %1$s.record[] LANGUAGE plpgsql STABLE
                    AS 'BEGIN RAISE lock_not_available; END'""".formatted(CODE));
        }
        for (String sql : EVERYDAY) {
            served(rig, sql);
            assertEqual(rig);
        }
    }

    /** The inner statement is captured first, and the outer one's own rows are out of date by its turn. */
    @Test
    void aRowThatItsTriggerWritesAgainTravelsAsThatLeftIt() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY + """
                        ; CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE pay SET n = 9 WHERE id = NEW.id; RETURN NULL; END';
                        CREATE TRIGGER cap AFTER UPDATE ON pay FOR EACH ROW WHEN (NEW.n > 9) EXECUTE FUNCTION cap()""").start().fill()) {
            served(rig, "UPDATE pay SET n = 10 WHERE id = 1");
            assertEqual(rig);
            rig.cutOver();
            served(rig, "UPDATE pay SET n = 10 WHERE id = 2");
            assertThat(rig.old.texts("SELECT n FROM pay ORDER BY id")).containsExactly("9", "9", "0");
        }
    }

    @Test
    void aTriggerThatTheOldStoreGainsSeesEachStatementThoughTheShortWayWasPlanned() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY, "pay").start().fill().cutOver()) {
            for (int warm = 0; warm < 20; warm++) {
                served(rig, "UPDATE pay SET n = 0 WHERE id = 1");
            }
            rig.old.alter("""
                    CREATE TABLE seen (n int);
                    CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.seen VALUES (NEW.n); RETURN NULL; END';
                    CREATE TRIGGER see AFTER UPDATE ON pay FOR EACH ROW EXECUTE FUNCTION see()""");

            served(rig, "UPDATE pay SET n = 1 WHERE id = 1; UPDATE pay SET n = 2 WHERE id = 1");

            assertThat(rig.old.texts("SELECT n FROM seen")).containsExactly("1", "2");
        }
    }

    @Test
    void aWriteThatLeavesNoImageOutdatesAnEarlierOne() throws SQLException {
        String twice = "UPDATE note SET what = 'short'; UPDATE note SET what = repeat('%s', 40000)";
        try (MoveRig rig = MoveRig.ofGroup(
                        "CREATE TABLE note (id int PRIMARY KEY, what text); INSERT INTO note VALUES (1)")
                .start()
                .fill()) {
            served(rig, twice.formatted("a"));
            assertEqual(rig);
            rig.cutOver();
            served(rig, twice.formatted("b"));
            assertEqual(rig);
        }
    }

    @Test
    void aDeferrableKeyMayBeDoubledForAMoment() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(
                        "CREATE TABLE seat (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, n int); INSERT INTO seat VALUES (1, 0)")
                .start()
                .fill()) {
            served(rig, "INSERT INTO seat VALUES (1, 1); DELETE FROM seat WHERE n = 0");
            assertEqual(rig);
            rig.cutOver();
            served(rig, "INSERT INTO seat VALUES (1, 2); DELETE FROM seat WHERE n = 1");
            assertThat(rig.old.texts("SELECT n FROM seat")).containsExactly("2");
        }
    }

    @Test
    void aTableThatWasEmptyWhenItsPlanWasMadeIsNotReadWholeForAFewRows() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("CREATE TABLE pay (id int PRIMARY KEY, n int)")
                        .start()
                        .fill();
                Connection lander = rig.next.getFirst().connectOwner()) {
            rig.stopAgent();
            String storing =
                    "SELECT " + CODE + ".store_some_images('public.pay', '%s', array_agg(jsonb_build_array(n)), "
                            + "array_agg(ROW(n, 0)::text)) FROM generate_series(1, %d) n";
            String read = "SELECT pg_stat_get_xact_tuples_returned('pay_pkey'::regclass)";
            Database.execute(lander, """
                    ANALYZE pay; BEGIN; ALTER TABLE pay DISABLE TRIGGER USER;
                    SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL plan_cache_mode = force_generic_plan""");
            for (String change : List.of("update", "delete")) {
                Database.execute(lander, storing.formatted(change, 3));
            }
            assertThat(number(lander, storing.formatted("insert", 2000))).isEqualTo(2000);

            long before = number(lander, read);
            for (String change : List.of("update", "delete")) {
                assertThat(number(lander, storing.formatted(change, 3))).isEqualTo(3);
            }

            assertThat(number(lander, read) - before).isLessThan(20);
            assertThat(number(lander, "SELECT count(*) FROM pay")).isEqualTo(1997);
        }
    }

    private static long number(Connection connection, String query) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            row.next();
            return row.getLong(1);
        }
    }

    @Test
    void aCursorHidesWhatItsTakeSawAndNoTransactionThatWasOpenThen() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill();
                Connection slow = rig.old.connectApplication()) {
            rig.stopAgent();
            Outbox outbox = rig.side(true).outbox();
            Database.execute(slow, "BEGIN; UPDATE pay SET n = 1 WHERE id = 1");
            rig.old.write("UPDATE pay SET n = 1 WHERE id = 2");
            String cursor = Objects.requireNonNull(outbox.take(List.of()).cursor());
            assertThat(outbox.takeAfter(cursor).parcel().size()).isZero();

            Database.execute(slow, "COMMIT");
            rig.old.write("UPDATE pay SET n = 1 WHERE id = 3");

            assertThat(outbox.takeAfter(cursor).parcel().parts().get(1))
                    .contains("[1]", "[3]")
                    .doesNotContain("[2]");
            assertThat(outbox.takeAfter("9" + cursor).parcel().size())
                    .as("from another stamp")
                    .isEqualTo(3);
        }
    }
}
