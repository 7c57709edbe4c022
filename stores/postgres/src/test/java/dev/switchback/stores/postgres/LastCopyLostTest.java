package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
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
    void aLoadIntoAClosedNewStoreReachesTheOldOne() throws SQLException {
        rig.start().fill().cutOver().rollBack().next.getFirst().alter(WayBackTest.load("jobs", "tries = 7"));

        assertThat(rig.verify().old.texts(FIRST)).containsExactly("7");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesOneBeforeADetach() throws SQLException {
        rig.start().fill().cutOver().next.getFirst().alter(WayBackTest.load("jobs", "tries = 7"));

        assertThat(rig.beginDetach(false).awaitRoutes().old.texts(FIRST)).containsExactly("7");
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

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDirectWriteOnADiskFromBeforeTheMoveStands() throws SQLException {
        Database.Backup backup = rig.backUp(rig.old);
        Rig.served(rig.start().fill().cutOver().send(Kind.PATCH, "1", "{\"tries\": 1}"));

        assertThat(rig.restore(backup.writtenAtOnce("UPDATE jobs SET tries = 7"))
                        .old
                        .texts(FIRST))
                .containsExactly("7");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesOneInADatabaseThatIsPutBack() throws SQLException {
        Database.Backup first = rig.start().fill().old.setAside();
        Rig.served(rig.readmit().awaitRoutes().send(Kind.PATCH, "1", "{\"tries\": 1}"));

        assertThat(rig.restore(first.writtenAtOnce("UPDATE jobs SET tries = 7"))
                        .old
                        .texts(FIRST))
                .containsExactly("7");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRestoreOfBothStoresIsNoticed() throws SQLException {
        Database.Backup ofOld = rig.backUp(rig.start().fill().old);
        Database.Backup ofNew = rig.backUp(rig.next.getFirst());
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 7}"));
        rig.stopAgent();

        ofOld.restore();
        ofNew.restore();

        assertThat(rig.startAgent().readmit().awaitRoutes().verify().faults()).isNotEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anEarlierDiskUndoesNoLoadThatTheCopyHasYetToReach() throws SQLException {
        Database.Backup backup = rig.backUp(rig.old);
        rig.old.alter(WayBackTest.load("jobs", "tries = 7"));

        assertThat(rig.start().awaitMark().restore(backup).old.texts(FIRST)).containsExactly("7");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRollbackTakesTheNewStoresSettingsAlong() throws SQLException {
        rig.start()
                .fill()
                .cutOver()
                .next
                .getFirst()
                .alter(
                        "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET array_nulls = off', current_database()); END $$");

        assertThat(rig.rollBack().old.texts("""
                        SELECT unnest(setconfig) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
                        WHERE datname = current_database()""")).contains("array_nulls=off");
    }
}
