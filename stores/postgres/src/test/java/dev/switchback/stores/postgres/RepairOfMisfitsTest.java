package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The copy does not read back what it stores, so until the first verification a rounded copy is not known for one. */
class RepairOfMisfitsTest {
    @ParameterizedTest
    @EnumSource
    void aRepairFromTheNewLayoutLeavesWhatThatCannotHold(Way way) throws SQLException {
        try (Migrating run = way.start(
                "CREATE TABLE items (id integer PRIMARY KEY, rate numeric); INSERT INTO items VALUES (1, 1.25), (2, 17.3456)",
                CasesTest.replace("id", "id integer PRIMARY KEY, rate numeric(12, 2)"))) {
            switch (run) {
                case Migrating.InOneStore split -> split.rig().copy().repair(RepairSource.NEW);
                case Migrating.AcrossStores move -> move.rig().repair(RepairSource.NEW);
            }

            assertThat(run.old().texts("SELECT rate FROM items ORDER BY id")).containsExactly("1.25", "17.3456");
            assertThat(run.faultyKeys("misfits")).containsExactly("2");
        }
    }
}
