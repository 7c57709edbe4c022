package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.Shard;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Records 5 and 6 repeat the codes of 1 and 2, and get no write of their own. */
class MisfitRetryTest {
    private static final String SCHEMA = CasesTest.ITEMS + "UPDATE items SET code = 'c' || id - 4 WHERE id > 4";

    @Test
    void inAMoveTheyClearOnceTheOtherHalvesAreCorrected() throws SQLException {
        try (Migrating.AcrossStores run = (Migrating.AcrossStores) Way.MOVE.start(SCHEMA, CasesTest.TO_GOODS)) {
            assertThat(run.fill().faultyKeys("misfits")).containsExactly("5", "6");
            assertThat(run.rig().side(false).contents().misfitsAfter(List.of("5"), 9))
                    .containsExactly(List.of("6"));

            run.write("UPDATE items SET code = 'first' WHERE id = 1; DELETE FROM items WHERE id = 2");
            run.rig().awaitNoFault();
            CasesTest.assertLayoutsAgree(run);
        }
    }

    @Test
    void aTryThatFailsAgainFailsNoWriterWithAnOlderSnapshot() throws SQLException {
        try (Migrating.InOneStore run = (Migrating.InOneStore) Way.SPLIT.start(SCHEMA, CasesTest.TO_GOODS);
                Connection writer = run.fill().old().connectApplication()) {
            Shard shard = new PostgresShard(run.rig().datasetShard());
            run.write("DELETE FROM items WHERE id = 1");
            Database.execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");

            shard.misfitsAfter(null, 9).forEach(shard::retryMisfit);
            assertThat(shard.misfitsAfter(null, 9)).containsExactly(List.of("6"));

            Database.execute(writer, "UPDATE items SET code = 'c6' WHERE id = 6; COMMIT");
            assertThat(run.verify().faultyKeys("misfits")).isEmpty();
            CasesTest.assertLayoutsAgree(run);
        }
    }
}
