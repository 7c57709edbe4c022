package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** The new store's ids jump, and its tables must take them. */
class BlockFitTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (id bigserial PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF things FOR VALUES FROM (0) TO (4000000) | bigint | the partitions of public.things | CREATE TABLE high PARTITION OF things FOR VALUES FROM (1000000000) TO (MAXVALUE)
            (id bigserial PRIMARY KEY CHECK (id < 1000000)) | bigint | the check things_id_check | ALTER SEQUENCE things_id_seq MAXVALUE 999999
            (id bigserial PRIMARY KEY); CREATE DOMAIN short AS bigint CHECK (VALUE < 1000000) | short | the domain short | ALTER DOMAIN short DROP CONSTRAINT short_check
            (id bigserial PRIMARY KEY, n int DEFAULT 1, CONSTRAINT both_ CHECK (n > 0 AND id < 1000000)) | bigint | the check both_ | ALTER TABLE things DROP CONSTRAINT both_
            (id bigserial PRIMARY KEY, most int DEFAULT 99, CONSTRAINT below CHECK (id < most)); INSERT INTO things DEFAULT VALUES | bigint | the check below | ALTER TABLE things DROP CONSTRAINT below, ADD CHECK (id <> most)
            (id bigserial PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE few PARTITION OF things FOR VALUES IN (1, 2, 3) | bigint | the partitions of public.things | CREATE TABLE rest PARTITION OF things DEFAULT
            """)
    void aRuleThatWouldRejectThemIsRefusedUntilItIsMended(String things, String type, String named, String mending)
            throws SQLException {
        ObjectNode spec =
                (ObjectNode) Json.MAPPER.readTree("{\"dataset\": {\"things\": [\"id\"], \"parts\": [\"id\"]}}");
        spec.put("may_jump", true)
                .put("schema", "CREATE TABLE things " + things + "; CREATE TABLE parts (id " + type + " PRIMARY KEY);");
        try (PlanningRig rig = new PlanningRig(spec)) {
            assertThatThrownBy(rig::plan).hasMessageContaining(named);

            rig.old.getFirst().alter(mending);
            rig.expand();
            Database next = rig.next.getFirst();
            next.alter("WITH made AS (INSERT INTO things DEFAULT VALUES RETURNING id) INSERT INTO parts TABLE made");
            assertThat(next.texts("TABLE parts")).hasSize(1);
        }
    }

    @Test
    void eachParentsRangesMustHaveRoom() throws SQLException {
        ObjectNode spec = (ObjectNode) Json.MAPPER.readTree("{\"dataset\": {\"things\": [\"id\", \"year\"]}}");
        spec.put("may_jump", true).put("schema", """
                CREATE TABLE things (id bigserial, year integer, PRIMARY KEY (id, year)) PARTITION BY RANGE (year);
                CREATE TABLE early PARTITION OF things FOR VALUES FROM (0) TO (1) PARTITION BY RANGE (id);
                CREATE TABLE late PARTITION OF things FOR VALUES FROM (1) TO (2) PARTITION BY RANGE (id);
                CREATE TABLE open PARTITION OF early FOR VALUES FROM (0) TO (MAXVALUE);
                CREATE TABLE bounded PARTITION OF late FOR VALUES FROM (0) TO (9000);
                INSERT INTO things (year) SELECT i / 2000 FROM generate_series(1, 2000) i;""");
        try (PlanningRig rig = new PlanningRig(spec)) {
            assertThatThrownBy(rig::plan).hasMessageContaining("no room");

            rig.old.getFirst().alter("CREATE TABLE rest PARTITION OF late DEFAULT");
            rig.expand();
        }
    }

    @Test
    void aGroupsTablesBoundOnlyTheSequencesThatTheyReferTo() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE accounts (id bigserial PRIMARY KEY); CREATE TABLE countries (id smallint PRIMARY KEY);
                CREATE TABLE years (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE recent PARTITION OF years FOR VALUES FROM (0) TO (3000);
                CREATE TABLE shops (id bigserial PRIMARY KEY); CREATE TABLE tills (shop smallint REFERENCES shops)""")) {
            assertThat(
                            rig.start()
                                    .next
                                    .getFirst()
                                    .texts(
                                            "SELECT (nextval('accounts_id_seq') > 1e9) || ' ' || (nextval('shops_id_seq') < 32767)"))
                    .containsExactly("true true");
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 10, 2", "3, 10, 2", "1, 50, 4", "2, 2, 3"})
    void eachNewShardDrawsTheIdsThatBelongOnIt(int oldShards, int increment, int newShards) throws SQLException {
        ObjectNode spec = resharding(oldShards, increment, 1, newShards, "modulo");
        try (PlanningRig rig = new PlanningRig(spec)) {
            rig.expand();
            for (int shard = 0; shard < newShards; shard++) {
                assertThat(rig.next
                                .get(shard)
                                .texts("INSERT INTO things SELECT FROM generate_series(1, 5) RETURNING id % "
                                        + newShards))
                        .containsOnly(String.valueOf(shard));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1, hash", "2, 2, 1, hash", "2, 2, 1, ranges", "2, 1, 1000000, ranges"})
    void whereNoBlockCanDoSoTheOwnerMustSayThatNoneIsNeeded(int oldShards, int increment, int apart, String rule)
            throws SQLException {
        ObjectNode spec = resharding(oldShards, increment, apart, 2, rule);
        try (PlanningRig rig = new PlanningRig(apart > 1 ? spec.put("bound", apart) : spec)) {
            assertThatThrownBy(rig::plan).hasMessageContaining("things_id_seq");

            for (Database shard : rig.old) {
                shard.alter(
                        "COMMENT ON SEQUENCE things_id_seq IS 'switchback: any shard will do, switchback: any value will do'");
            }
            rig.plan();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 2, true", "2, 1, true", "3, 2, true", "2, 2, false"})
    void aServerThatDrawsForSeveralLinksRulesOutACanary(int oldShards, int newShards, boolean rulesOut)
            throws SQLException {
        try (PlanningRig rig = new PlanningRig(resharding(oldShards, oldShards, 1, newShards, "modulo"))) {
            assertThat(rig.plan().warnings().stream()
                            .anyMatch(warning -> warning.code().equals("no_canary")))
                    .isEqualTo(rulesOut);
        }
    }

    /** The old shards' sequences start that far {@code apart}. */
    private static ObjectNode resharding(int oldShards, int increment, int apart, int newShards, String rule) {
        ObjectNode spec = (ObjectNode)
                Json.MAPPER.readTree("""
                {"dataset": {"things": ["id"]}, "schema": "CREATE TABLE things (id bigserial PRIMARY KEY);",
                 "old_shards": %d, "new_shards": %d, "placement": {"column": "id", "rule": "%s", "bounds": [%s]}}""".formatted(oldShards, newShards, rule, rule.equals("ranges") ? "1000000" : ""));
        for (int shard = 0; shard < oldShards; shard++) {
            spec.withArray("on_shard")
                    .add("ALTER SEQUENCE things_id_seq INCREMENT %d RESTART %d"
                            .formatted(increment, 60 + shard * apart));
        }
        return spec;
    }
}
