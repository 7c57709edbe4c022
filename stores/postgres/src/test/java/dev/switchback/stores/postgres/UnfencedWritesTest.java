package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old store comes back on a disk from before the move, and plain SQL writes it before any agent has reached it. */
class UnfencedWritesTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String ROWS = "SELECT j::text FROM jobs j ORDER BY id";
    private static final String SAVED = NAMES.fill(
            "SELECT concat(label, ':', jsonb_path_query_first(rows, 'strict $.**.tries')) FROM ${state}.repairs WHERE rows ? 'displaced_from' ORDER BY label");

    /** An earlier release's triggers leave nothing but the versions. */
    private static final String UNNOTED =
            NAMES.fill(";DROP TABLE ${state}.unfenced; UPDATE ${state}.state SET format = 1");

    private MoveRig rig;
    private Database.Backup backup;

    @BeforeEach
    void backUp() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer);
                INSERT INTO jobs SELECT i, 0 FROM generate_series(1, 6) i""", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        rig.old.write("UPDATE jobs SET tries = 0 WHERE id IN (1, 6)");
        backup = rig.backUp(rig.old);
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesThatMeetNoLaterOneReachTheNewStore(boolean cutOver) throws SQLException {
        rig.old.write("DELETE FROM jobs WHERE id = 6");
        move(cutOver);
        Rig.served(
                rig.wrapped(
                        "UPDATE jobs SET tries = 5 WHERE id = 5; INSERT INTO jobs VALUES (8, 0); DELETE FROM jobs WHERE id = 8"));

        rig.restore(backup.writtenAtOnce("""
                INSERT INTO jobs VALUES (8, 8), (9, 9);
                UPDATE jobs SET tries = tries + 1 WHERE id IN (1, 2, 9);
                UPDATE jobs SET id = 7 WHERE id = 4;
                DELETE FROM jobs WHERE id = 3"""));

        assertBoth("(1,1)", "(2,1)", "(5,5)", "(7,0)", "(8,8)", "(9,10)");
        assertThat(rig.faults()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoWritesTheAuthoritysStandsAndTheOtherIsSavedAndNamed(boolean cutOver) throws SQLException {
        // At the very version that the restored disk's first write gets.
        rig.old.write("UPDATE jobs SET tries = 1 WHERE id = 1");
        move(cutOver);
        Rig.served(
                rig.wrapped(
                        "UPDATE jobs SET tries = 1 WHERE id = 2; DELETE FROM jobs WHERE id IN (3, 4); INSERT INTO jobs VALUES (9, 1)"));
        rig.sweep();

        rig.restoreAccepting(backup.writtenAtOnce("""
                UPDATE jobs SET tries = 2 WHERE id IN (1, 3);
                UPDATE jobs SET tries = 2 WHERE id = 1;
                DELETE FROM jobs WHERE id IN (2, 4);
                INSERT INTO jobs VALUES (9, 2)"""));

        if (cutOver) {
            assertBoth("(1,1)", "(2,1)", "(5,0)", "(6,0)", "(9,1)");
            assertThat(rig.old.texts(SAVED)).containsExactly("1:2", "2:", "3:2", "9:2");
        } else {
            assertBoth("(1,2)", "(3,2)", "(5,0)", "(6,0)", "(9,2)");
            assertThat(rig.old.texts(SAVED)).containsExactly("1:1", "2:1", "3:", "9:1");
        }
        assertThat(rig.faultyKeys("displaced_writes")).containsExactly("1", "2", "3", "9");
        rig.old.alter(NAMES.fill("DELETE FROM ${state}.repairs"));
        rig.awaitNoFault();
    }

    /** A write of another run may as well be from before the backup. */
    @Test
    void aWriteFromBeforeAnotherRestartDisplacesNothing() throws SQLException {
        move(false);
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));

        rig.restoreAccepting(backup.writtenAtOnce(NAMES.fill("""
                UPDATE jobs SET tries = 2 WHERE id IN (1, 2);
                INSERT INTO jobs VALUES (9, 2);
                UPDATE ${state}.unfenced SET run = run - interval '1 minute'""")));

        assertBoth("(1,1)", "(2,2)", "(3,0)", "(4,0)", "(5,0)", "(6,0)");
        assertThat(rig.old.texts(SAVED)).containsExactly("1:2", "9:2");
        assertThat(rig.faultyKeys("displaced_writes")).isEqualTo(List.of("1", "9"));
    }

    @Test
    void aWriteFromBeforeAnOrdinaryReadmitIsStaleLikeAnyOther() throws SQLException {
        rig.old.alter(NAMES.fill("""
                UPDATE ${state}.boot SET admitted = false;
                INSERT INTO jobs VALUES (9, 9);
                SELECT ${code}.raise_fences('{}', '{}', token, false) FROM ${state}.boot"""));
        Database.Backup with = rig.backUp(rig.old);
        rig.old.write("DELETE FROM jobs WHERE id > 1");
        move(false);

        rig.restore(with);

        assertBoth("(1,0)");
        assertThat(rig.faults()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesThatNoTriggerNotedAreKeptOrNamed(boolean cutOver) throws SQLException {
        // At the very version that the restored disk's first write gets.
        rig.old.write("UPDATE jobs SET tries = 1 WHERE id = 1");
        move(cutOver);
        Rig.served(rig.wrapped("UPDATE jobs SET tries = 1 WHERE id IN (2, 5)"));

        rig.restoreAccepting(backup.writtenAtOnce("""
                UPDATE jobs SET tries = 2 WHERE id IN (1, 2, 3);
                DELETE FROM jobs WHERE id = 4;
                INSERT INTO jobs VALUES (9, 2)""" + UNNOTED));

        assertBoth("(1,1)", "(2,1)", "(3,2)", "(5,1)", "(6,0)");
        assertThat(rig.old.texts(SAVED)).containsExactly("1:2", "2:2", "9:2");
        assertThat(rig.faultyKeys("displaced_writes")).containsExactly("1", "2", "9");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnnotedWriteWithTheHigherVersionDisplacesNoOtherInSilence(boolean cutOver) throws SQLException {
        rig.old.write("UPDATE jobs SET tries = 1 WHERE id = 2");
        move(cutOver);

        rig.restoreAccepting(backup.writtenAtOnce("UPDATE jobs SET tries = 2 WHERE id = 2;".repeat(2) + UNNOTED));

        assertBoth("(1,0)", cutOver ? "(2,1)" : "(2,2)", "(3,0)", "(4,0)", "(5,0)", "(6,0)");
        assertThat(rig.old.texts(SAVED)).containsExactly(cutOver ? "2:2" : "2:1");
        assertThat(rig.faultyKeys("displaced_writes")).containsExactly("2");
    }

    @Test
    void aWriteAheadOfTheCopyStands() throws SQLException {
        rig.start();

        rig.restore(backup.writtenAtOnce("DELETE FROM jobs WHERE id > 1; UPDATE jobs SET tries = 1"));

        assertBoth("(1,1)");
        assertThat(rig.faults()).isEmpty();
    }

    private void move(boolean cutOver) throws SQLException {
        rig.start().fill();
        if (cutOver) {
            rig.cutOver();
        }
    }

    private void assertBoth(String... rows) throws SQLException {
        assertThat(rig.old.texts(ROWS)).as("the old store").containsExactly(rows);
        assertThat(rig.verify().faultyKeys("differences")).isEmpty();
        assertThat(rig.next.getFirst().texts(ROWS)).as("the new store").containsExactly(rows);
    }
}
