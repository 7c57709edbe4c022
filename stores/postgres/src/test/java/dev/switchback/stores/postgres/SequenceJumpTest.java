package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.model.MoveSchema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Where two old shards' sequences stand once a move has been removed, and they have skipped its ids. */
class SequenceJumpTest {
    private static final long GIVEN = 9_000_000_000L;

    @Test
    void aSlowShardJumpsTooAndStaysAsFarBehind() throws SQLException {
        List<Long> next = nextValues(spec("RESTART 100", "RESTART 1000001"));
        assertThat(next.getFirst()).isGreaterThan(GIVEN);
        assertThat(next.getLast() - next.getFirst()).isEqualTo(1_000_001 - 100);
    }

    @Test
    void shardsThatTakeTurnsKeepThemHoweverFarApart() throws SQLException {
        List<Long> next = nextValues(spec("INCREMENT 2 RESTART 100", "INCREMENT 2 RESTART 4000000001"));
        assertThat(next).allMatch(value -> value > GIVEN);
        assertThat(next).extracting(value -> value % 2).containsExactly(0L, 1L);
    }

    @Test
    void aShardOfALowerRangeStaysInIt() throws SQLException {
        List<Long> next = nextValues(spec("RESTART 100", "RESTART 1000001").put("bound", 1_000_000));
        assertThat(next.getFirst()).isEqualTo(101);
        assertThat(next.getLast()).isGreaterThan(GIVEN);
    }

    @Test
    void aShardThatEndsBelowTheBlockStays() throws SQLException {
        assertThat(nextValues(spec("MAXVALUE 1000000 RESTART 100", "RESTART 1000001"))
                        .getFirst())
                .isEqualTo(101);
    }

    @Test
    void eachShardStaysWhereItWasUntilItComesNearTheIdsToSkip() throws SQLException {
        try (PlanningRig rig = new PlanningRig(spec("INCREMENT 2 RESTART 100", "INCREMENT 2 RESTART 201"))) {
            rig.removeMoveAfter(GIVEN);
            rig.look();
            assertThat(nextValues(rig)).containsExactly(102L, 203L);

            rig.old.getLast().alter("SELECT setval('things_id_seq', 900000001)");
            rig.look();
            List<Long> next = nextValues(rig);
            assertThat(next.getFirst()).isEqualTo(104);
            assertThat(next.getLast()).isGreaterThan(GIVEN).isOdd();
            assertThat(MoveSchema.of(rig.plan().design().structures())
                            .sequences()
                            .getFirst()
                            .start())
                    .isGreaterThan(next.getLast());
        }
    }

    private static ObjectNode spec(String... options) {
        ObjectNode spec = Json.MAPPER
                .createObjectNode()
                .put("old_shards", options.length)
                .put("schema", "CREATE TABLE things (id bigserial PRIMARY KEY);");
        spec.putObject("dataset").putArray("things").add("id");
        for (String each : options) {
            spec.withArray("on_shard")
                    .add("ALTER SEQUENCE things_id_seq " + each + "; SELECT nextval('things_id_seq')");
        }
        return spec;
    }

    private static List<Long> nextValues(JsonNode spec) throws SQLException {
        try (PlanningRig rig = new PlanningRig(spec)) {
            rig.removeMoveAfter(GIVEN);
            rig.release();
            return nextValues(rig);
        }
    }

    private static List<Long> nextValues(PlanningRig rig) throws SQLException {
        List<Long> values = new ArrayList<>();
        for (Database shard : rig.old) {
            values.add(
                    Long.valueOf(shard.texts("SELECT nextval('things_id_seq')").getFirst()));
        }
        return values;
    }
}
