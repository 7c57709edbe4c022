package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Another dataset's session is in a new store that has only a copy of a partitioned table. */
class PartitionedNeighbourTest {
    private static final String COPIES_READ = "copies_read('{" + Fixtures.DATASET + "}')";

    @Test
    void onlyItsOwnReadOfAPartitionCounts() throws SQLException {
        try (MoveRig rig = new MoveRig("""
                        CREATE TABLE events (id integer PRIMARY KEY) PARTITION BY RANGE (id);
                        CREATE TABLE early PARTITION OF events DEFAULT PARTITION BY RANGE (id);
                        CREATE TABLE earliest PARTITION OF early DEFAULT""", Json.MAPPER.readTree("{\"events\": [\"id\"]}"))
                        .start()
                        .fill();
                PortSession guest = new PortSession(rig.next.getFirst(), "next")) {
            // Every writer has such a cursor after its own cutover.
            guest.run("SET max_parallel_workers = 0").run("BEGIN; DECLARE guard CURSOR WITH HOLD FOR SELECT 1");
            assertThat(guest.call(COPIES_READ)).isEqualTo("{\"links\": {\"" + Fixtures.DATASET + "\": []}}");

            assertThatThrownBy(() -> guest.run("TABLE earliest").call(COPIES_READ))
                    .hasFieldOrPropertyWithValue("SQLState", "SB421");
        }
    }
}
