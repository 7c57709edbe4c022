package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.stores.postgres.plan.Rehearsal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Misfits that lie far past the sample of a rehearsal. */
class LookAheadTest {
    private static final Duration ENOUGH = Duration.ofMinutes(5);
    private static final String SCHEMA = """
            CREATE TABLE shops (id integer PRIMARY KEY);
            CREATE TABLE items (id integer PRIMARY KEY, shop integer, code text);
            CREATE TABLE parts (item integer REFERENCES items, size text, PRIMARY KEY (item, size));
            INSERT INTO items SELECT i, NULL, 'c' || i FROM generate_series(1, 3000) i;
            INSERT INTO parts SELECT id, '1' FROM items;
            UPDATE items SET code = NULL WHERE id = 1500;
            UPDATE parts SET size = 'secret' WHERE item = 2001;
            UPDATE items SET code = 'c2' WHERE id = 3000;""";

    @ParameterizedTest(name = "{0} new shards")
    @ValueSource(ints = {0, 1, 2})
    void eachMisfitIsListedWithItsReasonUntilItIsCorrected(int newShards) throws SQLException {
        try (PlanningRig rig = rig(newShards, "")) {
            Database old = rig.old.getFirst();
            List<String> before = old.schema();

            Misfits found = rig.lookAhead(ENOUGH);
            assertThat(found.triedRecords()).isEqualTo(3000);
            assertThat(found.incomplete()).isNull();
            assertThat(found.misfits().stream()
                            .map(each -> each.key() + " " + each.reason())
                            .sorted())
                    .satisfiesExactly(
                            each -> assertThat(each).startsWith("1500 ").contains("not-null"),
                            each -> assertThat(each)
                                    .startsWith("2001 ")
                                    .contains("integer")
                                    .doesNotContain("secret"),
                            each -> assertThat(each).startsWith("3000 ").contains("goods_code_key"));
            assertThat(old.schema()).isEqualTo(before);

            old.write("UPDATE items SET code = 'c' || id; UPDATE parts SET size = '1'");
            assertThat(rig.lookAhead(ENOUGH).misfits()).isEmpty();
        }
    }

    @ParameterizedTest(name = "{0} new shards")
    @ValueSource(ints = {0, 1})
    void awkwardKeysLoseNoRecordBetweenBatches(int newShards) throws SQLException {
        ObjectNode spec =
                Json.MAPPER.createObjectNode().put("new_shards", newShards).put("schema", """
                CREATE TABLE "Odd?" (k text COLLATE "und-x-icu", at timestamptz, t integer, twice integer GENERATED ALWAYS AS (t * 2) STORED,
                                     PRIMARY KEY (k, at));
                INSERT INTO "Odd?" SELECT k || ' "it''s" \\ $switchback$', timestamptz '2026-11-01' + i * interval '1.000001 s', nullif(i, 777)
                FROM unnest('{a, B}'::text[]) k, generate_series(1, 800) i""");
        spec.putObject("dataset").putArray("\"Odd?\"").add("k").add("at");
        spec.putObject("to")
                .put(
                        "create",
                        "CREATE TABLE even (k text COLLATE \"und-x-icu\", at timestamptz, t integer NOT NULL, twice integer, PRIMARY KEY (k, at))")
                .put("record", "TABLE even")
                .putObject("tables")
                .putObject("even")
                .putArray("record_key")
                .add("k")
                .add("at");
        try (PlanningRig rig = new PlanningRig(spec)) {
            Misfits found = rig.lookAhead(ENOUGH);
            assertThat(found.triedRecords()).isEqualTo(1600);
            assertThat(found.misfits()).hasSize(2).allMatch(each -> each.key().contains("00:12:57.000777"));
        }
    }

    @ParameterizedTest(name = "{0} new shards")
    @ValueSource(ints = {0, 2})
    void rowsWithNoRootRowAreListed(int newShards) throws SQLException {
        try (PlanningRig rig = rig(newShards, "")) {
            rig.old
                    .getFirst()
                    .alter(
                            "ALTER TABLE parts DROP CONSTRAINT parts_item_fkey; INSERT INTO parts VALUES (7000, '1'), (7000, '2')");

            assertThat(rig.lookAhead(ENOUGH).misfits())
                    .filteredOn(each -> each.reason().contains("public.parts has rows for it"))
                    .extracting(Misfits.Entry::key)
                    .containsExactly("7000");
        }
    }

    @Test
    void recordsThatBreakANewForeignKeyAreListed() throws SQLException {
        ObjectNode spec = Json.MAPPER.createObjectNode().put("new_shards", 0).put("schema", """
                CREATE TABLE staff (id integer PRIMARY KEY, boss integer);
                INSERT INTO staff SELECT i, CASE i WHEN 1700 THEN 9999 ELSE 2001 - i END FROM generate_series(1, 2000) i""");
        spec.set("dataset", Json.MAPPER.readTree("{\"staff\": [\"id\"]}"));
        spec.set("to", Json.MAPPER.readTree("""
                {"keep": ["staff"], "drop_at_contract": ["staff.boss"],
                 "create": "CREATE TABLE bosses (id integer PRIMARY KEY REFERENCES staff, boss integer REFERENCES staff)",
                 "tables": {"bosses": {"record_key": ["id"]}},
                 "record": "SELECT id, bosses.boss FROM staff JOIN bosses USING (id)"}"""));
        try (PlanningRig rig = new PlanningRig(spec)) {
            assertThat(rig.lookAhead(ENOUGH).misfits())
                    .extracting(each -> each.key() + " " + each.reason())
                    .containsExactly("1700 it violates foreign key constraint \"bosses_boss_fkey\"");
        }
    }

    @Test
    void equalValuesThatGoToDifferentShardsAreNoMisfits() throws SQLException {
        try (PlanningRig rig = rig(3, "")) {
            assertThat(rig.lookAhead(ENOUGH).misfits())
                    .extracting(Misfits.Entry::key)
                    .containsExactlyInAnyOrder("1500", "2001");
        }
    }

    @Test
    void largeRecordsComeAFewAtATimeAndNoneIsPassedOver() throws SQLException {
        ObjectNode spec = Json.MAPPER.createObjectNode().put("new_shards", 2).put("schema", """
                CREATE TABLE papers (id integer PRIMARY KEY, body text);
                INSERT INTO papers SELECT generate_series(1, 24), repeat('x', 500000)""");
        spec.set("dataset", Json.MAPPER.readTree("{\"papers\": [\"id\"]}"));
        try (PlanningRig rig = new PlanningRig(spec)) {
            assertThat(rig.plan().sampledRecords()).isEqualTo(5);
            assertThat(rig.lookAhead(ENOUGH).triedRecords()).isEqualTo(24);
        }
    }

    @Test
    void itSaysSoWhenTheTimeRunsOut() throws SQLException {
        try (PlanningRig rig = rig(0, "")) {
            Misfits found = rig.lookAhead(Duration.ZERO);
            assertThat(found.triedRecords()).isEqualTo(Rehearsal.SAMPLE);
            assertThat(found.incomplete()).contains("the time ran out");
        }
    }

    @Test
    void itStopsAtTheSampleRatherThanHoldUpWriters() throws SQLException {
        try (PlanningRig rig = rig(0, "REFERENCES shops", "; LOCK shops IN SHARE MODE")) {
            Misfits found = rig.lookAhead(ENOUGH);
            assertThat(found.triedRecords()).isEqualTo(Rehearsal.SAMPLE);
            assertThat(found.incomplete()).contains("hold up the writers of shops,");
        }
    }

    @Test
    void aForeignKeyHoldsUpNobody() throws SQLException {
        try (PlanningRig rig = rig(0, "REFERENCES shops")) {
            assertThat(rig.lookAhead(ENOUGH).incomplete()).isNull();
        }
    }

    private static PlanningRig rig(int newShards, String ruleOfShop) throws SQLException {
        return rig(newShards, ruleOfShop, "");
    }

    private static PlanningRig rig(int newShards, String ruleOfShop, String furtherSql) throws SQLException {
        ObjectNode spec = Json.MAPPER.createObjectNode().put("schema", SCHEMA).put("new_shards", newShards);
        spec.set("dataset", Json.MAPPER.readTree("{\"items\": [\"id\"], \"parts\": [\"item\"]}"));
        spec.set("to", Json.MAPPER.readTree("""
            {"keep": [],
             "create": "CREATE TABLE goods (id bigint PRIMARY KEY, shop integer %s, code text NOT NULL UNIQUE, size integer)%s",
             "tables": {"goods": {"record_key": ["id"], "rows": "SELECT id, shop, code, (parts -> 0 ->> 'size')::integer AS size FROM record"}},
             "record": "SELECT id, shop, code, jsonb_build_array(jsonb_build_object('size', size::text)) AS parts FROM goods"}""".formatted(ruleOfShop, furtherSql)));
        return new PlanningRig(spec);
    }
}
