package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Separate clients' writes share a commit only if each could have had one of its own. */
class SharedCommitTest {
    private static final String GUESTS =
            "CREATE TABLE guests (id integer PRIMARY KEY, seat integer); INSERT INTO guests VALUES (1, 1), (2, 2);";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UNIQUE (seat) DEFERRABLE INITIALLY DEFERRED",
                "UNIQUE (seat) DEFERRABLE",
                "EXCLUDE (seat WITH =) DEFERRABLE INITIALLY DEFERRED"
            })
    void twoWritesThatEachBreakARuleDoNotPassTogether(String rule) throws SQLException {
        try (Rig rig = adopted("ALTER TABLE guests ADD " + rule)) {
            Operation[] swap = {seat(rig, "1", 2), seat(rig, "2", 1)};
            assertRejected(rig, swap);

            assertThat(rig.group(seat(rig, "1", 3), seat(rig, "2", 1))).allMatch(DataReply.Served.class::isInstance);
        }
    }

    @Test
    void norDoesOneBringBackWhatAnotherHadNoRightToDelete() throws SQLException {
        try (Rig rig = adopted(
                "CREATE TABLE bills (guest integer REFERENCES guests INITIALLY DEFERRED); INSERT INTO bills VALUES (1)")) {
            Operation[] writes = {
                rig.operation(Operation.Kind.DELETE, List.of("1"), null),
                rig.operation(Operation.Kind.PUT, List.of("1"), "{}")
            };
            assertRejected(rig, writes);

            assertThat(rig.batch(writes)).isInstanceOf(DataReply.Served.class);
        }
    }

    private static void assertRejected(Rig rig, Operation... writes) {
        assertThatThrownBy(() -> rig.group(writes))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));
    }

    private static Rig adopted(String more) throws SQLException {
        return new Rig(GUESTS + more, Json.MAPPER.readTree("{\"guests\": [\"id\"]}")).adopt();
    }

    private static Operation seat(Rig rig, String guest, int seat) {
        return rig.operation(Operation.Kind.PATCH, List.of(guest), "{\"seat\": " + seat + "}");
    }
}
