package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Contract is committed, and the shard has been restored to before its verdict and its cutover. */
class LateContractTest {

    @Test
    void itDropsNothingUntilItHasAVerdictAndThenFollows() throws SQLException {
        try (Rig rig = Rig.ofCase("json-to-table").adopt()) {
            var records = rig.records();
            rig.expand(Fixtures.plan(
                            Fixtures.yaml("cases/json-to-table/plan.yaml").get("to")))
                    .copy();

            assertThatThrownBy(rig::contract).hasMessageContaining("nothing was dropped");

            assertThat(rig.verify().contract().mirror()).isNull();
            assertThat(rig.records().keySet()).isNotEmpty().isEqualTo(records.keySet());
        }
    }
}
