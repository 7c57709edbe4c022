package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old store comes back on a disk from a move that was removed, while a later one runs. */
class RemovedMoveRestoreTest {
    private static final String ROWS = "SELECT j::text FROM jobs j ORDER BY id";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGetsEveryWriteAndDeleteSinceFromTheNewStore(boolean cutOver) throws SQLException {
        try (MoveRig rig = new MoveRig("""
                CREATE TABLE jobs (id serial PRIMARY KEY, tries integer);
                GRANT ALL ON SEQUENCE jobs_id_seq TO PUBLIC;
                INSERT INTO jobs (tries) SELECT 0 FROM generate_series(1, 4)""", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Database.Backup backup = rig.start().fill().backUp(rig.old);
            Rig.served(rig.send(Kind.DELETE, "1", null));
            rig.remove();
            // The sequence has moved on, so the second move has another design.
            rig.old.alter("INSERT INTO jobs (tries) VALUES (5); DELETE FROM jobs WHERE id = 2");
            rig.start().fill();
            if (cutOver) {
                rig.cutOver();
            }
            Rig.served(rig.send(Kind.PATCH, "3", "{\"tries\": 3}"));

            rig.restore(backup);

            assertThat(rig.old.texts(ROWS)).containsExactly("(3,3)", "(4,0)", "(5,5)");
            assertThat(rig.verify().faults()).isEmpty();
            Rig.served(rig.wrapped("INSERT INTO jobs (tries) VALUES (6)"));
            assertThat(rig.next.getFirst().texts(ROWS)).hasSize(4).isEqualTo(rig.old.texts(ROWS));
        }
    }

    @Test
    void aDiskThatLacksAColumnSaysSoAndIsReadmittedOnceItHasIt() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Database.Backup backup = rig.start().fill().backUp(rig.old);
            List<String> before = generationOf(rig.remove().old);
            rig.old.alter("ALTER TABLE jobs ADD tries integer");
            rig.awaitUntil(() -> !generationOf(rig.old).equals(before));
            rig.start().fill();
            Rig.served(rig.send(Kind.PATCH, "2", "{\"tries\": 3}"));

            backup.restore();
            rig.awaitWaiting("restored from before a change to its tables");
            rig.old.alter("ALTER TABLE jobs ADD tries integer");
            rig.readmit().awaitRoutes();

            assertThat(rig.old.texts(ROWS)).containsExactly("(1,)", "(2,3)");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    private static List<String> generationOf(Database shard) {
        try {
            return shard.texts(Names.of(Fixtures.DATASET).template().fill("SELECT generation FROM ${state}.state"));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
