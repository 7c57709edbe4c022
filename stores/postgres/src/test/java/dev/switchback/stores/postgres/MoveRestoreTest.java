package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store comes back on a disk from before other steps of the move, and gets all that it lacks from the other. */
class MoveRestoreTest {
    private static final String ROWS = "SELECT j::text FROM jobs j ORDER BY id";

    private MoveRig rig;
    private Database next;
    private Database.Backup emptyDisk;

    @BeforeEach
    void adopt() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer);
                INSERT INTO jobs SELECT i, 0 FROM generate_series(1, 4) i""", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        next = Database.newStore();
        emptyDisk = next.backUp();
        rig.next.add(next);
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({
        "BEFORE_START, ADDED_TO_OLD, false",
        "BEFORE_START, ADDED_TO_NEW, true",
        "OLD_AFTER_START, ADDED_TO_OLD, true",
        "OLD_AFTER_ALTER, ADDED_TO_OLD, false",
        "OLD_BETWEEN_AMENDMENTS, ADDED_TO_NEW, true",
        "NEW_AFTER_START, ADDED_TO_OLD, false",
        "NEW_AFTER_START, ADDED_TO_NEW, true",
        "NEW_AFTER_ALTER, ADDED_TO_NEW, true",
        "NEW_BETWEEN_AMENDMENTS, ADDED_TO_OLD, true"
    })
    void aDiskFromBeforeAnAmendmentGetsItsColumnsAndTheirValues(String disk, String added, boolean cutOver)
            throws SQLException {
        Database restored = disk.startsWith("NEW") ? next : rig.old;
        Database altered = added.equals("ADDED_TO_OLD") ? rig.old : next;
        Database.Backup backup = disk.equals("BEFORE_START") ? rig.backUp(restored) : null;
        rig.start().fill();
        if (altered == next) {
            rig.cutOver();
        }
        backup = disk.endsWith("AFTER_START") ? rig.backUp(restored) : backup;
        altered.alter("ALTER TABLE jobs ADD owner text");
        Rig.served(rig.wrapped("UPDATE jobs SET owner = 'ann' WHERE id = 1"));
        backup = disk.endsWith("AFTER_ALTER") ? rig.backUp(restored) : backup;
        rig.amend();
        backup = disk.endsWith("BETWEEN_AMENDMENTS") ? rig.backUp(restored) : backup;
        altered.alter("ALTER TABLE jobs ADD rank integer NOT NULL DEFAULT 7");
        rig.amend();
        if (cutOver && altered != next) {
            rig.cutOver();
        }
        Rig.served(rig.send(Kind.PATCH, "2", "{\"owner\": \"bob\", \"rank\": 1}"));
        Rig.served(rig.send(Kind.DELETE, "3", null));

        rig.restore(backup);

        assertBoth("(1,0,ann,7)", "(2,0,bob,1)", "(4,0,,7)");
    }

    private void assertBoth(String... rows) throws SQLException {
        assertThat(rig.old.texts(ROWS)).as("the old store").containsExactly(rows);
        assertThat(rig.verify().faults()).isEmpty();
        assertThat(next.texts(ROWS)).as("the new store").containsExactly(rows);
    }
}
