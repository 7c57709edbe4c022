package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A transaction that has touched none of the tables, while a copy of one takes its name. Any writer on the server makes a snapshot look
 * old, so each test has a server to itself.
 */
class OlderSnapshotsTest {
    private static final String WIDEN = "ALTER TABLE orders ALTER total TYPE bigint";
    private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";

    private interface Case {
        void run(Rig rig) throws Exception;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSwapWaitsForASnapshotFromBeforeTheCopyAndForNoLaterOne(boolean atContract) throws Throwable {
        withOrders(rig -> {
            try (Connection report = reading(rig, "report")) {
                rig.expand(rig.draft(WIDEN));
                if (atContract) {
                    rig.swappingAtContract().copy().verify().cutOver().verify();
                } else {
                    rig.copy().verify();
                }
                Runnable swap = atContract ? rig::contract : rig::cutOver;

                try (Connection later = reading(rig, "later")) {
                    expectHeldUpBy("report", swap);
                    Database.execute(report, "COMMIT");
                    swap.run();

                    assertThat(text(later, "SELECT count(*) FROM orders")).isEqualTo("2");
                }
            }
        });
    }

    @Test
    void overlappingShortTransactionsBesideALongWriterHoldNothingUp() throws Throwable {
        withOrders(rig -> {
            try (Database other = rig.database.emptySibling();
                    Connection writer = other.connectApplication()) {
                // It makes every snapshot on the server look old.
                Database.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
                rig.expand(rig.draft(WIDEN)).copy().verify();
                AtomicBoolean done = new AtomicBoolean();
                Connection first = reading(rig, "short");
                Connection second = reading(rig, "short");
                CompletableFuture<Void> relay = CompletableFuture.runAsync(() -> overlap(first, second, done));
                try {
                    rig.cutOver();
                } finally {
                    done.set(true);
                    relay.join();
                }

                assertThat(rig.database.texts("SELECT pg_typeof(total) FROM orders"))
                        .containsOnly("bigint");
            }
        });
    }

    @Test
    void itWaitsForASnapshotThatIsImportedMeanwhile() throws Throwable {
        withOrders(rig -> {
            try (Connection leader = reading(rig, "leader");
                    Connection worker = rig.database.connectApplication()) {
                String exported = text(leader, "SELECT pg_export_snapshot()");
                rig.expand(rig.draft(WIDEN)).copy().verify();
                expectHeldUpBy("leader", rig::cutOver);

                Database.execute(worker, "SET application_name = 'worker'");
                Database.execute(worker, BEGIN + "; SET TRANSACTION SNAPSHOT '" + exported + "'");
                Database.execute(leader, "COMMIT");

                expectHeldUpBy("worker", rig::cutOver);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE orders SET note = 'ok' WHERE id = 2",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE orders SET note = 'ok'; COMMIT",
                "DELETE FROM orders WHERE id = 2"
            })
    void itWaitsForASnapshotFromBeforeAMisfitWasCorrected(String correction) throws Throwable {
        withOrders(rig -> {
            rig.expand(rig.draft("ALTER TABLE orders ALTER note TYPE varchar(3)"))
                    .copy()
                    .verify();
            try (Connection report = reading(rig, "report")) {
                rig.database.write(correction);

                expectHeldUpBy("report", rig::cutOver);
                assertThat(text(report, "SELECT count(*) FROM orders")).isEqualTo("2");
            }
        });
    }

    @Test
    void underFunctionsThatNoteNoCorrectionItWaitsForEverySnapshotFromBeforeTheCutover() throws Throwable {
        withOrders(rig -> {
            rig.expand(rig.draft(WIDEN)).copy().verify();
            rig.database.alter("DROP TABLE " + Names.of(Fixtures.DATASET).code() + ".caught_up");
            try (Connection _ = reading(rig, "report")) {
                expectHeldUpBy("report", rig::cutOver);
            }

            assertThat(rig.cutOver().database.texts("SELECT pg_typeof(total) FROM orders"))
                    .containsOnly("bigint");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"text; UPDATE sales SET coupon = note", "text GENERATED ALWAYS AS (note) STORED"})
    void aRemovalWaitsForASnapshotThatWouldMissTheValuesOfAnAddedColumn(String column) throws Throwable {
        withOrders(rig -> {
            rig.migrate(rig.draft(WIDEN))
                    .database
                    .alter("ALTER TABLE orders RENAME TO sales; ALTER TABLE sales ADD coupon " + column);
            try (Connection _ = reading(rig, "report")) {
                expectHeldUpBy("report", rig::removeNewTables);
            }
            rig.database.alter("""
                    UPDATE lines SET amount = 2; INSERT INTO sales VALUES (3, 3, 'late'), (4, 4, 'gone');
                    DELETE FROM sales WHERE id = 4""");
            rig.database.write(
                    column.contains("GENERATED")
                            ? "UPDATE sales SET note = 'new' WHERE id <> 1"
                            : "UPDATE sales SET coupon = 'new' WHERE id <> 1");

            // The values have been kept current, so this one lacks none.
            try (Connection later = reading(rig, "later")) {
                rig.removeNewTables();

                assertThat(
                                text(
                                        later,
                                        "SELECT string_agg(concat(coupon, ' ', pg_typeof(total)), ', ' ORDER BY id) FROM sales"))
                        .isEqualTo("ok integer, new integer, new integer");
            }
        });
    }

    @Test
    void namesThatChangeWhileARemovalWaitsFailNoWriteAndLeaveNoColumnBehind() throws Throwable {
        withOrders(rig -> {
            rig.migrate(rig.draft(WIDEN)).database.alter("""
                    ALTER TABLE orders RENAME TO sales; ALTER TABLE sales ADD coupon text""");
            try (Connection _ = reading(rig, "report")) {
                expectHeldUpBy("report", rig::removeNewTables);
            }
            rig.database.alter("ALTER TABLE sales RENAME TO orders; ALTER TABLE orders RENAME coupon TO voucher");
            rig.database.write("UPDATE orders SET voucher = 'new'");

            // It has to copy them again.
            assertThatThrownBy(rig::removeNewTables).hasMessageContaining("caught up");
            assertThat(rig.removeNewTables().database.texts("SELECT o::text FROM orders o ORDER BY id"))
                    .containsExactly("(1,1,ok,new)", "(2,2,longer,new)");
        });
    }

    private static void withOrders(Case test) throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig("""
                    CREATE TABLE orders (id integer PRIMARY KEY, total integer, note text);
                    CREATE TABLE lines (sale integer, place integer, amount integer, PRIMARY KEY (sale, place));
                    INSERT INTO orders VALUES (1, 1, 'ok'), (2, 2, 'longer');
                    INSERT INTO lines VALUES (1, 1, 1)""", Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"sale\"]}"))) {
                // An ANALYZE is a writer too.
                rig.database.alterAsSuperuser("ALTER SYSTEM SET autovacuum = off");
                rig.database.alterAsSuperuser("SELECT pg_reload_conf()");
                test.run(rig.adopt());
            }
        });
    }

    private static Connection reading(Rig rig, String name) throws SQLException {
        Connection connection = rig.database.connectApplication();
        Database.execute(connection, "SET application_name = '" + name + "'");
        Database.execute(connection, BEGIN + "; SELECT 1");
        return connection;
    }

    /** Each transaction begins before the last one ends. */
    private static void overlap(Connection first, Connection second, AtomicBoolean done) {
        try (first;
                second) {
            for (Connection each = first; !done.get(); each = each.equals(first) ? second : first) {
                Database.execute(each, "COMMIT; " + BEGIN + "; SELECT pg_sleep(0.01)");
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void expectHeldUpBy(String name, Runnable swap) {
        assertThatThrownBy(swap::run)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        held -> assertThat(held.holders())
                                .as(held.getMessage())
                                .extracting(LockHolder::description)
                                .singleElement()
                                .asString()
                                .contains(name));
    }

    private static String text(Connection connection, String query) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            row.next();
            return row.getString(1);
        }
    }
}
