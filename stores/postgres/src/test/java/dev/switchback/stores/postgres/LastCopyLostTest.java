package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a move cannot keep, since it had one copy or went past our triggers. journal/bugs/no-safe-fix-known.md has the reasons. */
class LastCopyLostTest {
    private static final String FIRST = "SELECT tries FROM jobs WHERE id = 1";

    private MoveRig rig;

    @BeforeEach
    void adopt() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0), (2, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDirectWriteOutlastsTheOldDisk() throws SQLException {
        Database.Backup backup = rig.backUp(rig.start().fill().old);
        rig.stopAgent();
        rig.old.write("UPDATE jobs SET tries = 7");

        backup.restore();

        assertThat(rig.startAgent().readmit().awaitRoutes().old.texts(FIRST)).containsExactly("7");
    }
}
