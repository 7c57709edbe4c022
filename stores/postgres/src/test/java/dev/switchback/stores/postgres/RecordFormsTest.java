package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement can change what records show, and neither write nor rewrite a row. */
class RecordFormsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TYPE state RENAME VALUE 'open' TO 'pending'",
                "ALTER TYPE size RENAME VALUE 's' TO 'small'",
                "ALTER TYPE parcel RENAME ATTRIBUTE sizes TO boxes",
                "ALTER TYPE parcel ADD ATTRIBUTE weight integer",
                "SET LOCAL TimeZone = 'UTC'; ALTER TABLE orders ALTER at TYPE timestamptz",
                "ALTER TABLE orders ADD tax integer DEFAULT 7",
                "ALTER TABLE orders RENAME code TO label",
                "ALTER TABLE lines DROP parcel",
                "ALTER TABLE lines DETACH PARTITION early_lines",
                "ALTER TABLE lines ATTACH PARTITION late_lines DEFAULT"
            })
    void aDefinitionThatChangesWhatARecordShowsGivesNewVersions(String statement) throws SQLException {
        try (Rig rig = typedOrders()) {
            RecordResult before = rig.get("1");

            rig.database.alter(statement);
            follow(rig, Rig.PATIENT);

            assertThatThrownBy(() -> rig.get("1")).isInstanceOf(StoreException.class);
            assertThat(rig.lookUnder(rig.orders()).admitted()).isFalse();
            RecordResult after = rig.readmit().get("1");
            assertThat(after.record()).isNotEqualTo(before.record());
            assertThat(after.version()).isGreaterThan(before.version());
            assertThat(rig.lookUnder(rig.orders()).admitted()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE orders ADD tax integer",
                "ALTER TABLE orders RENAME code TO label",
                "ALTER TYPE state RENAME VALUE 'open' TO 'pending'",
                "DROP TABLE early_lines"
            })
    void theShardServesUntilTheControllersAnswerAndNoWriterIsInTheWay(String statement) throws SQLException {
        try (Rig rig = typedOrders();
                Connection batch = rig.database.connectApplication()) {
            Version before = rig.get("1").version();
            rig.database.alter(statement);

            follow(rig, Rig.PATIENT.asking(() -> false));
            rig.put("2", "{}");

            batch.setAutoCommit(false);
            Database.execute(batch, "INSERT INTO orders (id) VALUES (3)");
            assertThatThrownBy(() -> follow(rig, new LockAttempt(0, Duration.ofMillis(25))))
                    .isInstanceOf(StoreException.class);
            rig.put("2", "{}");
            batch.commit();

            follow(rig, Rig.PATIENT);
            assertThat(rig.readmit().get("1").version()).isGreaterThan(before);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE every_day; ALTER TABLE loaded RENAME TO every_day",
                "DROP TABLE every_day | ALTER TABLE loaded RENAME TO every_day",
                "DROP TABLE every_day | CREATE TABLE every_day (LIKE days); INSERT INTO every_day TABLE loaded"
            })
    void aRootsPartitionThatIsExchangedGivesNewVersions(String transactions) throws SQLException {
        try (Rig rig = days()) {
            Version before = rig.get("1").version();

            for (String transaction :
                    (transactions + "; ALTER TABLE days ATTACH PARTITION every_day DEFAULT").split("[|]", -1)) {
                rig.database.alter(transaction);
                follow(rig, Rig.PATIENT);
            }

            assertThat(rig.lookUnder(rig.orders()).admitted()).isFalse();
            assertThat(rig.readmit().get("1").version()).isGreaterThan(before);
        }
    }

    @Test
    void soDoesOneWhoseColumnWasThenAlteredInVain() throws SQLException {
        try (Rig rig = days()) {
            Version before = rig.get("1").version();

            rig.database.alter("DROP TABLE every_day");
            follow(rig, Rig.PATIENT);
            rig.database.alter(
                    "ANALYZE loaded; ALTER TABLE loaded RENAME TO every_day; ALTER TABLE days ATTACH PARTITION every_day DEFAULT");
            rig.database.alter("BEGIN; ALTER TABLE every_day ALTER n SET STATISTICS 5; ROLLBACK");
            follow(rig, Rig.PATIENT);

            assertThat(rig.readmit().get("1").version()).isGreaterThan(before);
        }
    }

    @Test
    void aPartitionThatIsMadeAsOneLeavesThemThoughItHasRows() throws SQLException {
        try (Rig rig = days()) {
            Version before = rig.get("1").version();

            rig.database.alter(
                    "CREATE TABLE late_days PARTITION OF days FOR VALUES FROM (10) TO (20); INSERT INTO days DEFAULT VALUES");
            follow(rig, Rig.PATIENT);

            assertThat(rig.get("1").version()).isEqualTo(before);
        }
    }

    @Test
    void aDefinitionThatShowsInNoRecordLeavesThem() throws SQLException {
        try (Rig rig = typedOrders()) {
            Version before = rig.get("1").version();
            for (String statement : List.of(
                    "ALTER TYPE state ADD VALUE 'draft' BEFORE 'open'",
                    "ALTER TYPE state RENAME TO stage",
                    "ALTER TABLE orders ALTER code TYPE varchar(20)",
                    "ALTER TABLE orders ALTER code TYPE text, ALTER code SET DEFAULT ''",
                    "ALTER TABLE early_lines RENAME TO first_lines")) {
                rig.database.alter(statement);
                follow(rig, Rig.PATIENT);
                assertThat(rig.get("1").version()).as(statement).isEqualTo(before);
            }
        }
    }

    private static Rig days() throws SQLException {
        return new Rig("""
                CREATE TABLE days (id integer PRIMARY KEY DEFAULT 10, n integer DEFAULT 0) PARTITION BY RANGE (id);
                CREATE TABLE every_day PARTITION OF days DEFAULT; INSERT INTO days VALUES (1, 1);
                CREATE TABLE loaded (LIKE days); INSERT INTO loaded VALUES (1, 2)""", Json.MAPPER.readTree("{\"days\": [\"id\"]}")).adopt();
    }

    private static Rig typedOrders() throws SQLException {
        return new Rig("""
                CREATE TYPE state AS ENUM ('open'); CREATE TYPE size AS ENUM ('s'); CREATE DOMAIN sizes AS size[]; CREATE TYPE parcel AS (sizes sizes);
                CREATE TABLE orders (id integer PRIMARY KEY, state state, at timestamp, code varchar(9));
                CREATE TABLE lines (order_id integer, n integer, parcel parcel, PRIMARY KEY (order_id, n)) PARTITION BY RANGE (n);
                CREATE TABLE early_lines PARTITION OF lines FOR VALUES FROM (0) TO (9);
                INSERT INTO orders VALUES (1, 'open', '2020-01-01', 'c'); INSERT INTO lines VALUES (1, 1, '({s})');
                CREATE TABLE late_lines (LIKE lines); INSERT INTO late_lines VALUES (1, 10)""", Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"order_id\"]}")).adopt();
    }

    private static void follow(Rig rig, LockAttempt attempt) {
        PostgresShard shard = new PostgresShard(rig.datasetShard());
        if (shard.look(rig.orders()).orElseThrow().outdated()) {
            shard.apply(rig.orders(), attempt);
        }
    }
}
