package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A routed write of one dataset, which cascades into another that is moving. */
class CrossDatasetWriteTest {
    @Test
    void itIsAcknowledgedOnlyOnceBothOfThatDatasetsStoresHaveIt() throws SQLException {
        try (MoveRig move = new MoveRig("""
                CREATE TABLE people (id integer PRIMARY KEY);
                CREATE TABLE leave (person integer PRIMARY KEY REFERENCES people ON DELETE CASCADE);
                INSERT INTO people VALUES (1), (2), (3);
                INSERT INTO leave VALUES (1), (2)""", Json.MAPPER.readTree("{\"leave\": [\"person\"]}"))) {
            move.start().fill();
            try (Rig people = new Rig(move.old, "people", Json.MAPPER.readTree("{\"people\": [\"id\"]}")).adopt()) {
                Rig.served(delete(people, "1"));
                assertThat(move.next.getFirst().texts("TABLE leave")).containsExactly("2");

                move.stopAgent();

                Rig.served(delete(people, "3"));
                assertThatThrownBy(() -> delete(people, "2"))
                        .isInstanceOfSatisfying(
                                StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.LOST));
            }
        }
    }

    private static DataReply delete(Rig dataset, String key) {
        return dataset.group(dataset.operation(Kind.DELETE, List.of(key), null)).getFirst();
    }
}
