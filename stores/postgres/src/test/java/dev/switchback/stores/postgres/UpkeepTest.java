package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Our own tables do not grow with the length of a window, and what they forget is not missed. */
class UpkeepTest {
    private static final Names NAMES = Names.of(Fixtures.DATASET);
    private static final String TABLES = "{\"jobs\": [\"id\"]}";
    private static final String JOBS = """
            CREATE TABLE jobs (id integer PRIMARY KEY, tries integer);
            INSERT INTO jobs SELECT i, 0 FROM generate_series(1, 5) i;
            """;

    @Test
    void tombstonesGoOnceTheEpochHasPassedThemAndVersionsStillOnlyGrow() throws SQLException {
        try (Rig rig = expanded().copy().verify()) {
            rig.patch("1", "{\"tries\": 1}");
            Version last = rig.patch("1", "{\"tries\": 2}").version();
            Version living = rig.patch("2", "{\"tries\": 1}").version();
            rig.database.write(
                    "INSERT INTO jobs SELECT generate_series(6, 4500); DELETE FROM jobs WHERE id NOT BETWEEN 2 AND 5");
            assertThat(versionsAfterASweep(rig)).isEqualTo(4500);

            assertThat(versionsAfterASweep(rig.cutOver())).isEqualTo(4);

            assertThat(rig.get("2").version()).isEqualTo(living);
            assertThat(rig.put("1", "{}").version().epoch().isAfter(last.epoch()))
                    .isTrue();
            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertThat(rig.rollBack().records()).hasSize(5);
        }
    }

    @Test
    void noTombstoneGoesWhileACopyCouldBringItsRecordBack() throws SQLException {
        try (Rig rig = expanded()) {
            rig.database.write("DELETE FROM jobs WHERE id = 1");
            assertThat(versionsAfterASweep(rig.rollBack())).isOne();
            new PostgresShard(rig.datasetShard()).mirror().divide();
            assertThat(versionsAfterASweep(rig)).isOne();
        }
    }

    @Test
    void anOutageLeavesOneEntryForEachRecord() throws SQLException {
        try (MoveRig rig =
                new MoveRig(JOBS, Json.MAPPER.readTree(TABLES)).start().fill()) {
            String fences = "UPDATE " + NAMES.move() + ".fences SET epoch = epoch ";
            rig.next.getFirst().alter(fences + "- 1");
            for (int round = 0; round < 20; round++) {
                rig.old.write("UPDATE jobs SET tries = tries + 1");
            }

            rig.awaitEntries(5);

            rig.next.getFirst().alter(fences + "+ 1");
            assertThat(rig.newRows(List.of("jobs"))).hasSize(5).allMatch(row -> row.endsWith(",20)"));
        }
    }

    private static Rig expanded() throws SQLException {
        Rig rig = new Rig(JOBS, Json.MAPPER.readTree(TABLES)).adopt();
        return rig.expand(rig.draft("ALTER TABLE jobs ALTER tries TYPE bigint"));
    }

    private static int versionsAfterASweep(Rig rig) throws SQLException {
        PostgresShard shard = new PostgresShard(rig.datasetShard());
        Optional<List<String>> after = Optional.of(List.of());
        while (after.isPresent()) {
            after = shard.collectTombstones(after.get());
        }
        return rig.database
                .texts("SELECT k1 FROM " + NAMES.state() + ".versions")
                .size();
    }
}
