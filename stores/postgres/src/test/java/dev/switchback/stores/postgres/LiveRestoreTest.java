package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Version;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard goes back to an earlier state while its server keeps running. */
class LiveRestoreTest {
    private static final String SPLIT = "json-to-table";

    @Test
    void aDatabaseThatIsPutBackInALaterOnesPlaceGivesNoVersionAgain() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Database.Backup first = rig.database.setAside();
            Version lost =
                    rig.reconnect().readmit().patch("1", "{\"name\": \"lost\"}").version();

            first.restore();
            rig.reconnect();

            assertThat(rig.readmit()
                            .patch("1", "{\"name\": \"later\"}")
                            .version()
                            .epoch())
                    .isGreaterThan(lost.epoch());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE", "DELETE FROM"})
    void aRestoreOfTheDataAloneServesNothingUntilItIsReadmitted(String emptying) throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            List<String> ours = List.of("boot", "fences", "state", "versions");
            rig.database.alter(Sql.join(";", ours, "CREATE TEMP TABLE %s AS TABLE switchback_things.%1$s"::formatted));
            Version lost = rig.patch("1", "{\"name\": \"lost\"}").version();

            rig.database.alter(Sql.join(
                    ";",
                    ours,
                    table -> "%s switchback_things.%s; INSERT INTO switchback_things.%2$s TABLE pg_temp.%2$s"
                            .formatted(emptying, table)));

            assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"early\"}")).hasMessageContaining("readmit");
            assertThat(rig.readmit()
                            .patch("1", "{\"name\": \"later\"}")
                            .version()
                            .epoch())
                    .isGreaterThan(lost.epoch());
        }
    }
}
