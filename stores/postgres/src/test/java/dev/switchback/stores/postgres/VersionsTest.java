package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A key's version is never used twice, and never goes back. */
class VersionsTest {
    private static final String SPLIT = "json-to-table";

    @Test
    void aTagFromAnEarlierAdoptionMatchesNothing() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Version untouched = rig.get("1").version();
            Version written = rig.patch("1", "{\"name\": \"changed\"}").version();
            Version again = rig.release().adopt().get("1").version();

            assertThat(again).isGreaterThan(written);
            assertThat(deleteIfAt(rig, untouched)).isInstanceOf(DataReply.Failed.class);
            rig.migrate(Fixtures.plan(
                            Fixtures.yaml("cases/" + SPLIT + "/plan.yaml").get("to")))
                    .contract();
            assertThat(rig.get("1").version()).isEqualTo(again);
            assertThat(Rig.served(deleteIfAt(rig, again)).getFirst().version()).isGreaterThan(again);
        }
    }

    private static DataReply deleteIfAt(Rig rig, Version version) {
        Operation delete = rig.operation(Operation.Kind.DELETE, List.of("1"), null);
        return rig.batch(
                new Operation(delete.kind(), delete.key(), delete.epoch(), null, List.of(version.toString()), null));
    }
}
