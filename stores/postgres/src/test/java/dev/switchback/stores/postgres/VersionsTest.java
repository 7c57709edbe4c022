package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void plainSqlOnARestoredDiskTakesNoLostWritesVersion(boolean whileTheServerRuns) throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            String write =
                    "UPDATE " + rig.orders().layout().tables().getFirst().name() + " SET name = 'by SQL' WHERE id = 1";
            Database.Backup backup = whileTheServerRuns ? rig.database.backUpWhole() : rig.database.backUp();
            Version lost = rig.reconnect().patch("1", "{\"name\": \"lost\"}").version();

            backup.restore(write);

            assertThat(rig.reconnect().readmit().get("1").version()).isGreaterThan(lost);
            assertThat(deleteIfAt(rig, lost)).isInstanceOf(DataReply.Failed.class);
        }
    }

    /** An upgrade from format 2 before the readmit notes each recent record, with no sign of a write. */
    @Test
    void aRecordThatAnUpgradeOnlySuspectsKeepsItsVersion() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Version untouched = rig.patch("1", "{\"name\": \"kept\"}").version();
            Version overwritten = rig.patch("2", "{\"name\": \"early\"}").version();
            String table = rig.orders().layout().tables().getFirst().name();

            rig.database.backUp().restore("""
                    INSERT INTO switchback_things.unfenced (parts, epoch, counter) VALUES ('{1}', 1, 0), ('{2}', 1, 0);
                    UPDATE %s SET name = 'by SQL' WHERE id = 2""".formatted(table));

            assertThat(rig.readmit().get("1").version()).isEqualTo(untouched);
            assertThat(rig.get("2").version().epoch()).isGreaterThan(overwritten.epoch());
        }
    }

    @Test
    void aDumpThatIsRestoredInPlaceServesNothingUntilItIsReadmitted() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Version before = rig.patch("1", "{\"name\": \"dumped\"}").version();
            rig.database.alter("VACUUM FULL switchback_things.boot");
            assertThat(rig.get("1").version()).isEqualTo(before);

            // What pg_restore --clean does to it, but for the functions.
            rig.database.alter("""
                    ALTER TABLE switchback_things.boot RENAME TO dumped;
                    CREATE UNLOGGED TABLE switchback_things.boot (LIKE switchback_things.dumped INCLUDING ALL);
                    INSERT INTO switchback_things.boot TABLE switchback_things.dumped""");

            assertThatThrownBy(() -> rig.get("1")).hasMessageContaining("readmit");
            assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"early\"}")).hasMessageContaining("readmit");
            assertThat(rig.readmit()
                            .patch("1", "{\"name\": \"later\"}")
                            .version()
                            .epoch())
                    .isGreaterThan(before.epoch());
        }
    }

    private static DataReply deleteIfAt(Rig rig, Version version) {
        Operation delete = rig.operation(Operation.Kind.DELETE, List.of("1"), null);
        return rig.batch(
                new Operation(delete.kind(), delete.key(), delete.epoch(), null, List.of(version.toString()), null));
    }
}
