package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move's design goes on naming the partitions that it began with, whichever have come or gone since. */
class LostPartitionsTest {
    private static final String DROP = "DROP TABLE early";
    private static final String DETACH = "ALTER TABLE logs DETACH PARTITION early";
    private static final String RENAME = "ALTER TABLE early RENAME TO closed";

    @ParameterizedTest
    @ValueSource(strings = {DROP, DETACH, RENAME})
    void contractEndsWithoutIt(String change) throws SQLException {
        try (MoveRig rig = logs(change)) {
            rig.start().fill().cutOver();
            inBothStores(rig, change);

            rig.amend().verify().contract();

            assertThat(rig.records()).containsKey(List.of("11")).hasSize(change.equals(RENAME) ? 2 : 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, DETACH, RENAME})
    void theNewStoreIsMadeAgainWithoutIt(String change) throws SQLException {
        try (MoveRig rig = logs(change)) {
            rig.start().fill();
            inBothStores(rig, change);

            rig.amend().detach().attachAgain().fill().detach().attachAgain().fill();

            assertThat(rig.verify().faults()).isEmpty();
            assertThat(rig.cutOver().verify().contract().records()).hasSize(change.equals(RENAME) ? 2 : 1);
            Database next = rig.next.getFirst();
            assertThat(next.texts(
                            change.equals(DETACH) ? "SELECT id FROM early" : "SELECT count(to_regclass('early')) + 1"))
                    .as("an archived partition keeps its row, and no other table of its name is left")
                    .containsExactly("1");
        }
    }

    @Test
    void aNewPartitionComesWithItsOwnIndexesAndRules() throws SQLException {
        try (MoveRig rig = logs(DROP)) {
            rig.start().fill().old.alter("""
                    CREATE TABLE latest PARTITION OF logs (CONSTRAINT few CHECK (n < 9), CONSTRAINT once UNIQUE (n)) FOR VALUES FROM (20) TO (30);
                    CREATE UNIQUE INDEX odd ON latest (id, (n + 1)) WITH (fillfactor = 70) WHERE n > 0""");

            assertThat(rig.amend().detach().attachAgain().fill().verify().faults())
                    .isEmpty();

            String indexes = "SELECT indexdef FROM pg_indexes WHERE tablename = 'latest' ORDER BY 1";
            assertThat(rig.next.getFirst().texts(indexes)).hasSize(3).isEqualTo(rig.old.texts(indexes));
        }
    }

    private static MoveRig logs(String change) throws SQLException {
        // The new store lacks it until contract, so amend refuses to take it along to another name.
        String lateRule =
                change.equals(RENAME) ? "" : "ALTER TABLE early ADD CONSTRAINT positive CHECK (n > 0) NOT VALID";
        return new MoveRig("""
                CREATE TABLE logs (id integer PRIMARY KEY, n integer) PARTITION BY RANGE (id);
                CREATE TABLE early PARTITION OF logs FOR VALUES FROM (0) TO (10);
                CREATE TABLE late PARTITION OF logs FOR VALUES FROM (10) TO (20);
                INSERT INTO logs VALUES (1, 1), (11, 1);
                CREATE INDEX by_n ON early (n); COMMENT ON INDEX by_n IS 'a; b'; CLUSTER early USING by_n;
                """ + lateRule, Json.MAPPER.readTree("{\"logs\": [\"id\"]}"));
    }

    private static void inBothStores(MoveRig rig, String change) throws SQLException {
        rig.old.alter(change);
        rig.next.getFirst().alter(change);
    }
}
