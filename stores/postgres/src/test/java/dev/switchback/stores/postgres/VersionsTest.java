package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key's version is never used twice, and never goes back. */
class VersionsTest {
    private static final String SPLIT = "json-to-table";

    @Test
    void aTagFromAnEarlierAdoptionMatchesNothing() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Version untouched = rig.get("1").version();
            Version written = rig.patch("1", "{\"name\": \"changed\"}").version();
            Version again = rig.release().adopt().get("1").version();

            assertThat(again).isGreaterThan(written);
            assertThat(deleteIfAt(rig, untouched)).isInstanceOf(DataReply.Failed.class);
            rig.migrate(Fixtures.plan(
                            Fixtures.yaml("cases/" + SPLIT + "/plan.yaml").get("to")))
                    .contract();
            assertThat(rig.get("1").version()).isEqualTo(again);
            assertThat(Rig.served(deleteIfAt(rig, again)).getFirst().version()).isGreaterThan(again);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void plainSqlOnARestoredDiskTakesNoLostWritesVersion(boolean whileTheServerRuns) throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            String write =
                    "UPDATE " + rig.orders().layout().tables().getFirst().name() + " SET name = 'by SQL' WHERE id = 1";
            Database.Backup backup = whileTheServerRuns ? rig.database.backUpWhole() : rig.database.backUp();
            Version lost = rig.reconnect().patch("1", "{\"name\": \"lost\"}").version();

            backup.restore(write);

            assertThat(rig.reconnect().readmit().get("1").version()).isGreaterThan(lost);
            assertThat(deleteIfAt(rig, lost)).isInstanceOf(DataReply.Failed.class);
        }
    }

    /** Format 3 deletes its notes unread, and format 2 keeps none. */
    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false"})
    void norOnADiskWithAnEarlierReleasesFunctions(int format, boolean upgradedFirst) throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            String table = rig.orders().layout().tables().getFirst().name();
            Database.Backup backup = rig.database.backUp();
            Version lost = rig.reconnect().patch("1", "{\"name\": \"lost\"}").version();

            backup.restore(Names.of(Fixtures.DATASET)
                    .template()
                    .fill("""
                    UPDATE %s SET name = 'by SQL' WHERE id = 1; COMMENT ON SCHEMA ${code} IS '{"format": %d}';
                    DROP FUNCTION ${code}.restamp, ${code}.restamp_ahead;
                    DO $$ BEGIN EXECUTE regexp_replace(
                      pg_get_functiondef('${code}.raise_fences'::regproc), 'PERFORM \\S+restamp.*unfenced;', ''); END $$;
                    """.formatted(table, format)
                            + (format == 2
                                    ? "DROP TABLE ${state}.unfenced; UPDATE ${state}.state SET format = 1"
                                    : "")));
            rig.reconnect();

            assertThat((upgradedFirst ? rig.upgrade() : rig).readmit().get("1").version())
                    .isGreaterThan(lost);
        }
    }

    @Test
    void norDoesItWhereAMoveIsDetachedInPlaceOfTheReadmit() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Database.Backup backup = rig.backUp(rig.old);
            Version lost = Rig.served(rig.send(Operation.Kind.PATCH, "1", "{\"tries\": 1}"))
                    .getFirst()
                    .version();
            rig.start().fill();

            backup.restore("UPDATE jobs SET tries = 2");
            rig.awaitFacts(facts -> facts.mirror() != null && !facts.admitted()).detach();

            assertThat(Rig.served(rig.send(Operation.Kind.GET, "1", null))
                            .getFirst()
                            .version())
                    .isGreaterThan(lost);
        }
    }

    @Test
    void aReadmitDealsWithTheNotesBeforeItHoldsAnyWriter() throws Exception {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            String write = "UPDATE " + rig.orders().layout().tables().getFirst().name() + " SET name = 'by SQL'";
            Version before = rig.patch("2", "{\"name\": \"early\"}").version();
            rig.database.backUp().restore(write);
            try (Connection writer = rig.reconnect().database.connectApplication()) {
                writer.setAutoCommit(false);
                Database.execute(writer, write + " WHERE id = 2");
                CompletableFuture<Rig> readmit = CompletableFuture.supplyAsync(rig::readmit);
                String waiting =
                        "SELECT pid FROM pg_locks WHERE relation::regclass::text ~ 'fence_lock$' AND NOT granted"
                                + " AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";
                while (!readmit.isDone() && rig.database.texts(waiting).isEmpty()) {
                    Thread.onSpinWait();
                }
                List<String> left = rig.database.texts("SELECT parts FROM switchback_things.unfenced");
                writer.commit();
                readmit.join();

                assertThat(left).containsExactly("{2}");
            }
            assertThat(List.of(rig.get("1"), rig.get("2")))
                    .allSatisfy(record -> assertThat(record.version().epoch()).isGreaterThan(before.epoch()));
        }
    }

    /** An upgrade from format 2 before the readmit notes each recent record, with no sign of a write. */
    @Test
    void aRecordThatAnUpgradeOnlySuspectsKeepsItsVersion() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Version untouched = rig.patch("1", "{\"name\": \"kept\"}").version();
            Version overwritten = rig.patch("2", "{\"name\": \"early\"}").version();
            String table = rig.orders().layout().tables().getFirst().name();

            rig.database.backUp().restore("""
                    INSERT INTO switchback_things.unfenced (parts, epoch, counter) VALUES ('{1}', 1, 0), ('{2}', 1, 0);
                    UPDATE %s SET name = 'by SQL' WHERE id = 2""".formatted(table));

            assertThat(rig.reconnect().readmit().get("1").version()).isEqualTo(untouched);
            assertThat(rig.get("2").version().epoch()).isGreaterThan(overwritten.epoch());
        }
    }

    @Test
    void aDumpThatIsRestoredInPlaceServesNothingUntilItIsReadmitted() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Version before = rig.patch("1", "{\"name\": \"dumped\"}").version();
            rig.database.alter("VACUUM FULL switchback_things.boot");
            assertThat(rig.get("1").version()).isEqualTo(before);

            // What pg_restore --clean does to it, but for the functions.
            rig.database.alter("""
                    ALTER TABLE switchback_things.boot RENAME TO dumped;
                    CREATE UNLOGGED TABLE switchback_things.boot (LIKE switchback_things.dumped INCLUDING ALL);
                    INSERT INTO switchback_things.boot TABLE switchback_things.dumped""");

            assertThatThrownBy(() -> rig.get("1")).hasMessageContaining("readmit");
            assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"early\"}")).hasMessageContaining("readmit");
            assertThat(rig.readmit()
                            .patch("1", "{\"name\": \"later\"}")
                            .version()
                            .epoch())
                    .isGreaterThan(before.epoch());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE lines",
                "TRUNCATE early_lines",
                "ALTER TABLE orders ALTER total TYPE bigint USING total * 100",
                "ALTER TABLE orders ALTER total TYPE integer USING total * 100",
                "ALTER TABLE lines ALTER price TYPE integer USING price * 100",
                "ALTER TABLE orders DROP total, ADD total integer"
            })
    void aStatementThatChangesRecordsPastTheTriggersGivesNewVersions(String statement) throws SQLException {
        try (Rig rig = orders()) {
            Version untouched = rig.get("1").version();
            Version written = rig.patch("2", "{\"total\": 6}").version();

            rig.database.alter(statement);

            assertThatThrownBy(() -> rig.get("1")).isInstanceOf(StoreException.class);
            assertThatThrownBy(() -> deleteIfAt(rig, untouched)).isInstanceOf(StoreException.class);
            assertThat(rig.readmit().get("1").version()).isGreaterThan(untouched);
            assertThat(rig.get("2").version()).isGreaterThan(written);
            assertThat(deleteIfAt(rig, untouched)).isInstanceOf(DataReply.Failed.class);

            Version since = rig.get("1").version();
            rig.migrate(rig.draft("ALTER TABLE orders ALTER id TYPE bigint")).contract();
            assertThat(rig.lookUnder(rig.orders()).admitted()).isTrue();
            assertThat(Rig.served(deleteIfAt(rig, since)).getFirst().version()).isGreaterThan(since);
        }
    }

    @Test
    void oneThatChangesNoValueLeavesThem() throws SQLException {
        try (Rig rig = orders()) {
            Version before = rig.get("1").version();
            for (String statement : List.of(
                    "VACUUM FULL orders",
                    "ALTER TABLE orders ALTER total SET NOT NULL",
                    "CLUSTER orders USING orders_pkey",
                    "CREATE TABLE late_lines PARTITION OF lines DEFAULT")) {
                rig.database.alter(statement);
                assertThat(rig.get("1").version()).isEqualTo(before);
                assertThat(rig.lookUnder(rig.orders()).admitted()).isTrue();
            }
            rig.database.alter("TRUNCATE orders, lines");
            assertThat(rig.put("1", "{\"total\": 1}").version()).isGreaterThan(before);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstRewriteAfterAColumnCameWithADefaultIsToldFromARetype(boolean retypes) throws SQLException {
        try (Rig rig = new Rig(
                        "CREATE TABLE orders (id integer PRIMARY KEY); INSERT INTO orders VALUES (1); ALTER TABLE orders ADD tax integer DEFAULT 7",
                        Json.MAPPER.readTree("{\"orders\": [\"id\"]}"))
                .adopt()) {
            rig.database.alter(
                    retypes ? "ALTER TABLE orders ALTER tax TYPE integer USING tax * 100" : "VACUUM FULL orders");

            assertThat(rig.lookUnder(rig.orders()).admitted()).isEqualTo(!retypes);
        }
    }

    @Test
    void bothStoresOfAMoveShowSuchVersions() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE orders (id integer PRIMARY KEY); INSERT INTO orders VALUES (1)",
                Json.MAPPER.readTree("{\"orders\": [\"id\"]}"))) {
            rig.old.alter("UPDATE switchback_things.least_epoch SET epoch = 1");
            Supplier<Version> version = () -> Rig.served(rig.send(Operation.Kind.GET, "1", null))
                    .getFirst()
                    .version();
            rig.start().fill();
            assertThat(version.get()).hasToString("1.0");
            rig.cutOver();
            assertThat(version.get()).hasToString("1.0");
            rig.verify().contract();
            assertThat(version.get()).hasToString("1.0");
        }
    }

    private static Rig orders() throws SQLException {
        return new Rig("""
                CREATE TABLE orders (id integer PRIMARY KEY, total integer);
                CREATE TABLE lines (order_id integer, n integer, price integer, PRIMARY KEY (order_id, n)) PARTITION BY RANGE (n);
                CREATE TABLE early_lines PARTITION OF lines FOR VALUES FROM (0) TO (9);
                INSERT INTO orders VALUES (1, 5), (2, 5); INSERT INTO lines VALUES (1, 1, 1), (2, 1, 1)""", Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"order_id\"]}")).adopt();
    }

    private static DataReply deleteIfAt(Rig rig, Version version) {
        Operation delete = rig.operation(Operation.Kind.DELETE, List.of("1"), null);
        return rig.batch(
                new Operation(delete.kind(), delete.key(), delete.epoch(), null, List.of(version.toString()), null));
    }
}
