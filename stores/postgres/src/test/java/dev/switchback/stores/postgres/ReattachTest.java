package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A detached store is attached again with the records that it has. */
class ReattachTest {
    private static final String ROWS = "SELECT j::text FROM jobs j ORDER BY id";
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();

    @Test
    void itCatchesUpInPlaceAndTheOldStoreWinsWhereNoVersionTells() throws SQLException {
        try (MoveRig rig = cutOver()) {
            Database next = rig.next.getFirst();
            String untouched = "SELECT xmin FROM jobs WHERE id = 3";
            var copied = next.texts(untouched);
            rig.detach().old.alter("""
                    DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (4, 4);
                    ALTER TABLE jobs DISABLE TRIGGER USER; UPDATE jobs SET tries = 7 WHERE id = 2;
                    ALTER TABLE jobs ENABLE TRIGGER USER""");

            assertThat(rig.attachAgain().fill().faults()).isEmpty();

            assertThat(next.texts(ROWS)).containsExactly("(2,7)", "(3,0)", "(4,4)");
            assertThat(next.texts(untouched)).isEqualTo(copied);
        }
    }

    @Test
    void itGivesADiskFromBeforeTheDetachItsWrites() throws SQLException {
        try (MoveRig rig = cutOver()) {
            Database.Backup backup = rig.backUp(rig.old);
            Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 5}"));
            Rig.served(rig.send(Kind.DELETE, "2", null));

            rig.awaitMark().detach().beginAttachingAgain().restore(backup);

            assertThat(rig.old.texts(ROWS)).containsExactly("(1,5)", "(3,0)");
        }
    }

    @Test
    void aReadmitThatOvertakesTheCatchUpSendsWhatWasWrittenMeanwhile() throws SQLException {
        try (MoveRig rig = cutOver()) {
            rig.detach().old.alter("UPDATE jobs SET tries = 5 WHERE id = 1");

            rig.attachAgainByAReadmit();

            assertThat(rig.next.getFirst().texts(ROWS)).containsExactly("(1,5)", "(2,0)", "(3,0)");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatItWroteWhileCutOffIsSavedAndNeverServed(boolean byAReadmit) throws SQLException {
        try (MoveRig rig = cutOver()) {
            Database next = rig.next.getFirst();
            abandonWrites(rig.awaitMark().detach());

            (byAReadmit ? rig.attachAgainByAReadmit() : rig.attachAgain()).awaitMark();

            assertThat(next.texts(ROWS))
                    .containsExactly("(1,0)", "(2,0)", "(3,0)")
                    .isEqualTo(rig.old.texts(ROWS));
            assertThat(next.texts(NAMES.fill("SELECT label FROM ${state}.repairs ORDER BY 1")))
                    .containsExactly("1", "9");
        }
    }

    @Test
    void withSuchWritesItCannotFillADiskFromBeforeTheDetach() throws SQLException {
        try (MoveRig rig = cutOver()) {
            Database.Backup backup = rig.awaitMark().backUp(rig.old);
            abandonWrites(rig.detach());
            rig.beginAttachingAgain();

            backup.restore();
            rig.readmit().awaitWaiting("cannot tell whether they were acknowledged");

            assertThat(rig.old.texts(ROWS)).containsExactly("(1,0)", "(2,0)", "(3,0)");
        }
    }

    /** Leaves what an earlier release's new store did with an update and an insert that reached it after the detach. */
    private static void abandonWrites(MoveRig rig) throws SQLException {
        rig.next.getFirst().alter(NAMES.fill("""
                ALTER TABLE jobs DISABLE TRIGGER USER;
                UPDATE jobs SET tries = 99 WHERE id = 1; INSERT INTO jobs VALUES (9, 99);
                ALTER TABLE jobs ENABLE TRIGGER USER;
                WITH written AS (
                  INSERT INTO ${state}.versions SELECT unnest(ARRAY[1, 9]), max(epoch), 1, 0 FROM ${move}.fences RETURNING *)
                INSERT INTO ${move}.outbox (link, k1, epoch, counter, xid) SELECT 0, k1, epoch, counter, 0 FROM written"""));
    }

    private static MoveRig cutOver() throws SQLException {
        return new MoveRig(
                        "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs SELECT generate_series(1, 3), 0",
                        Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))
                .start()
                .fill()
                .cutOver();
    }
}
