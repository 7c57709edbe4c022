package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An agent that holds orders to adopt is paused while another carries out a release. */
class LateAdoptionTest {

    @Test
    void itLeavesNothingAndTheReleaseWaitsForIt() throws SQLException {
        try (Rig rig = Rig.ofCase("json-to-table");
                PostgresDriver otherAgent = new PostgresDriver()) {
            List<String> untouched = rig.database.schema();
            DatasetOrders adopt = rig.adopt().orders();
            DatasetOrders release = rig.release().orders();
            Shard sleeper = otherAgent.open(adopt, 0);
            Shard releaser = new PostgresShard(rig.datasetShard());

            assertThatThrownBy(() -> sleeper.apply(adopt, Rig.PATIENT.asking(() -> {
                        assertThatThrownBy(() -> releaser.look(release)).hasMessage("an adoption is under way");
                        return false;
                    })))
                    .hasMessage("the controllers have not confirmed the adoption");

            assertThat(releaser.look(release)).isEmpty();
            assertThat(rig.database.schema()).isEqualTo(untouched);
        }
    }
}
