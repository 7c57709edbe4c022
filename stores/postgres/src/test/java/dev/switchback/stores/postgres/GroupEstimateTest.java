package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class GroupEstimateTest {
    private static final String MOSTLY_DELETED = """
            CREATE TABLE sale (id int PRIMARY KEY, note char(400)) PARTITION BY HASH (id);
            CREATE TABLE sale_0 PARTITION OF sale FOR VALUES WITH (MODULUS 2, REMAINDER 0);
            CREATE TABLE sale_1 PARTITION OF sale FOR VALUES WITH (MODULUS 2, REMAINDER 1);
            INSERT INTO sale SELECT g, '' FROM generate_series(1, 20000) g;
            DELETE FROM sale WHERE id % 4 <> 0""";

    @Test
    void theDiskIsWhatTheLiveRowsOfEveryPartitionWillTake() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(MOSTLY_DELETED)) {
            rig.old.alter("ANALYZE sale");
            long planned = rig.start().fill().preview().estimatedBytes();

            long taken = Long.parseLong(rig.next
                    .getFirst()
                    .texts("SELECT pg_total_relation_size('sale_0') + pg_total_relation_size('sale_1')")
                    .getFirst());
            assertThat(planned).isBetween(taken / 2, taken * 2);
        }
    }
}
