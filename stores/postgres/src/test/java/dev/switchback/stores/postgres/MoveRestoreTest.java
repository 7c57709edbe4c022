package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store comes back on a disk from before other steps of the move, and gets all that it lacks from the other. */
class MoveRestoreTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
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
    @ValueSource(booleans = {false, true})
    void anOldStoreThatHasNothingButItsTablesIsFilledFromTheNewOne(boolean cutOver) throws SQLException {
        rig.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.MODULO, List.of()))
                .fill();
        Rig.served((cutOver ? rig.cutOver() : rig).send(Kind.PATCH, "1", "{\"tries\": 5}"));
        Rig.served(rig.send(Kind.DELETE, "2", null));
        Database.Backup tablesAlone = rig.backUpTablesAlone("jobs");

        rig.restore(tablesAlone);

        assertThat(rig.old.rowsOf(List.of("jobs"))).containsExactlyInAnyOrder("jobs(1,5)", "jobs(3,0)", "jobs(4,0)");
        Rig.served(rig.send(Kind.PATCH, "3", "{\"tries\": 6}"));
        assertThat(rig.verify().faults()).isEmpty();
        assertThat(rig.detach().remove().old.rowsOf(List.of("jobs"))).contains("jobs(3,6)");
    }

    @Test
    void aDiskFromBeforeTheMoveIsFencedAfterCutoverThoughTheNewStoreIsDown() throws SQLException {
        Database.Backup beforeStart = rig.backUp(rig.old);
        rig.start().fill().cutOver();
        next.alterAsSuperuser(Names.of(Fixtures.DATASET).template().fill("ALTER TABLE ${state}.state RENAME TO gone"));

        beforeStart.restore();

        rig.awaitUntil(() -> isFenced(rig.old));
    }

    private static boolean isFenced(Database store) {
        try {
            store.write("UPDATE jobs SET tries = tries WHERE id = 1");
            return false;
        } catch (SQLException e) {
            return "SB421".equals(e.getSQLState());
        }
    }

    @Test
    void aUniqueValueThatRecordsOfTwoLinksHaveSwappedIsTakenBack() throws SQLException {
        rig.old.alter("UPDATE jobs SET tries = id; ALTER TABLE jobs ADD UNIQUE (tries)");
        rig.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.MODULO, List.of()))
                .fill();
        Database.Backup backup = rig.backUp(rig.old);
        rig.old.write("UPDATE jobs SET tries = -tries WHERE id < 3; UPDATE jobs SET tries = 3 + tries WHERE id < 3");
        List<String> swapped = rig.newRows(List.of("jobs"));

        rig.restore(backup);

        assertThat(rig.old.rowsOf(List.of("jobs"))).containsExactlyInAnyOrderElementsOf(swapped);
        assertThat(rig.verify().faults()).isEmpty();
    }

    @Test
    void aSwapIsTakenBackThoughATableThatStaysRefersToItsRecords() throws SQLException {
        rig.close();
        rig = new MoveRig("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer UNIQUE, rank integer NOT NULL UNIQUE CHECK (rank > 0), "Mail" text NOT NULL CHECK ("Mail" ~ '@'));
                CREATE UNIQUE INDEX ON jobs (lower("Mail"));
                INSERT INTO jobs SELECT i, i, i, 'job' || i || '@example' FROM generate_series(1, 4) i;
                CREATE TABLE runs (job integer REFERENCES jobs ON DELETE CASCADE); INSERT INTO runs SELECT id FROM jobs""", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        rig.start().fill();
        Database.Backup backup = rig.backUp(rig.old);
        rig.old.write("""
                UPDATE jobs SET tries = -tries, rank = rank + 10, "Mail" = '@' || id WHERE id < 4;
                UPDATE jobs SET tries = id % 3 + 1, rank = id % 3 + 1, "Mail" = 'job' || 4 - id || '@example' WHERE id < 4""");
        List<String> swapped = rig.newRows(List.of("jobs"));

        rig.restore(backup);

        assertThat(rig.old.rowsOf(List.of("jobs"))).containsExactlyInAnyOrderElementsOf(swapped);
        assertThat(rig.old.texts("TABLE runs")).hasSize(4);
        assertThat(rig.verify().faults()).isEmpty();
    }

    /** Either table's rows are more than one call stores. */
    @Test
    void manyRowsThatReferToEachOtherAreTakenBack() throws SQLException {
        rig.close();
        rig = MoveRig.ofGroup("""
                CREATE TABLE pages (id integer PRIMARY KEY, live integer NOT NULL, body text);
                CREATE TABLE revisions (id integer PRIMARY KEY, page integer NOT NULL REFERENCES pages, body text);
                ALTER TABLE pages ADD FOREIGN KEY (live) REFERENCES revisions""");
        Database.Backup backup = rig.start().fill().backUp(rig.old);
        for (int first = 0; first < 100; first += 5) {
            rig.old.write("""
                    WITH made AS (INSERT INTO pages SELECT i, i, repeat('x', 250000) FROM generate_series(%d, %<d + 4) i RETURNING *)
                    INSERT INTO revisions TABLE made""".formatted(first));
        }
        rig.awaitEntries(0);

        rig.restore(backup);

        assertThat(rig.old.texts("SELECT id FROM pages")).hasSize(100);
        assertThat(rig.old.texts("SELECT conname FROM pg_constraint WHERE contype = 'f' AND condeferrable"))
                .isEmpty();
        assertThat(rig.verify().faults()).isEmpty();
    }

    @Test
    void aSwapWaitsWhileATriggerThatStaysWouldSeeASpareValue() throws SQLException {
        rig.old.alter("""
                UPDATE jobs SET tries = id; ALTER TABLE jobs ADD UNIQUE (tries); CREATE TABLE audit (tries integer);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.tries); RETURN NULL; END';
                CREATE TRIGGER note AFTER UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION note()""");
        rig.start().fill();
        Database.Backup backup = rig.backUp(rig.old);
        rig.old.write("UPDATE jobs SET tries = -tries WHERE id < 3; UPDATE jobs SET tries = 3 + tries WHERE id < 3");
        List<String> swapped = rig.newRows(List.of("jobs"));

        backup.restore();
        rig.readmit().awaitWaiting("cannot take back");
        rig.old.alter("ALTER TABLE jobs DISABLE TRIGGER note");

        assertThat(rig.awaitRoutes().old.rowsOf(List.of("jobs"))).containsExactlyInAnyOrderElementsOf(swapped);
        assertThat(rig.old.texts("TABLE audit")).isEmpty();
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

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aDeleteThatWasSweptBeforeTheNewStoreWasCopiedAgainStays(boolean detach, boolean cutOver) throws SQLException {
        rig.start().fill();
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));
        Database.Backup backup = rig.backUp(rig.old);
        Rig.served(rig.wrapped("DELETE FROM jobs WHERE id IN (1, 2); INSERT INTO jobs VALUES (5, 0)"));
        rig.sweep();
        (detach ? rig.detach().attachAgain() : rig.restore(emptyDisk)).verify();
        if (cutOver) {
            rig.cutOver();
        }

        rig.restore(backup);

        assertBoth("(3,0)", "(4,0)", "(5,0)");
    }

    /** The first disk has neither the record nor its tombstone, and the second has the record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteOutlastsARestoreOfEachStoreInTurn(boolean oldFirst) throws SQLException {
        rig.start().fill();
        Database.Backup without = rig.backUp(oldFirst ? rig.old : next);
        Rig.served(rig.send(Kind.PUT, "5", "{}"));
        Database.Backup with = rig.backUp(oldFirst ? next : rig.old);
        Rig.served(rig.send(Kind.DELETE, "5", null));
        rig.sweep();

        rig.restore(without).restore(with);

        assertBoth("(1,0)", "(2,0)", "(3,0)", "(4,0)");
    }

    /** The copy ends at the last record, and so brings no tombstone of a later key. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteFromBeforeTheMoveStays(boolean collected) throws SQLException {
        Database.Backup backup = rig.backUp(rig.old);
        rig.old.write("DELETE FROM jobs WHERE id IN (2, 4)");
        if (collected) {
            rig.old.alter(NAMES.fill("DELETE FROM ${state}.versions"));
        }
        rig.start().fill();

        rig.restore(backup);

        assertBoth("(1,0)", "(3,0)");
    }

    @Test
    void aRecordThatSqlMayHaveInsertedOnTheRestoredDiskIsSavedBeforeItGoes() throws SQLException {
        rig.old.write("INSERT INTO jobs VALUES (9, 9)");
        Database.Backup with = rig.backUp(rig.old);
        rig.old.alter(NAMES.fill("DELETE FROM jobs WHERE id = 9; DELETE FROM ${state}.versions"));
        rig.start().fill();

        // An earlier release's disk, whose triggers note no write.
        rig.restoreAccepting(
                with.writtenAtOnce(NAMES.fill("DROP TABLE ${state}.unfenced; UPDATE ${state}.state SET format = 1")));

        assertThat(rig.old.texts(NAMES.fill("SELECT label FROM ${state}.repairs")))
                .containsExactly("9");
        assertThat(rig.verify().faultyKeys("displaced_writes")).containsExactly("9");
    }

    @Test
    void aRecordThatTheCopyHasYetToReachIsNotTakenForDeleted() throws SQLException {
        Database.Backup backup = rig.backUp(rig.old);
        rig.start();
        Ranges ranges = rig.side(false).ranges();
        ranges.divide(
                rig.side(false).fences().read().orElseThrow().readmit(),
                rig.side(true).copies().survey());
        Rig.served(rig.send(Kind.DELETE, "3", null));
        Ranges.Range first = ranges.unfinished(Ranges.Pass.COPY).getFirst();
        rig.side(false).copies().copyIn(first, rig.side(true).copies().copyOut(first, 1));
        rig.awaitMark();

        rig.restore(backup);

        assertBoth("(1,0)", "(2,0)", "(4,0)");
    }

    /** A version that no write gave shows whether its record was looked at: a comparison would send it. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aReadmitLooksOnlyAtWhatWasWrittenSinceTheDiskWasSaved(boolean ofOld, boolean cutOver) throws SQLException {
        rig.start().fill();
        if (cutOver) {
            rig.cutOver();
        }
        Rig.served(rig.wrapped("UPDATE jobs SET tries = 1"));
        Database restored = ofOld ? rig.old : next;
        Database.Backup backup = rig.awaitMark().backUp(restored);
        Rig.served(rig.send(Kind.PATCH, "2", "{\"tries\": 2}"));
        Rig.served(rig.send(Kind.DELETE, "3", null));
        rig.sweep();
        (ofOld ? next : rig.old).alter(NAMES.fill("UPDATE ${state}.versions SET counter = 1000 WHERE k1 = 1"));

        rig.restore(backup);

        assertThat(restored.texts(NAMES.fill("SELECT counter FROM ${state}.versions WHERE k1 = 1")))
                .containsExactly("1");
        assertBoth("(1,1)", "(2,2)", "(4,1)");
    }

    @Test
    void aDiskThatLacksMoreThanTheJournalKeepsIsComparedWhole() throws SQLException {
        rig.start().fill();
        Database.Backup backup = rig.awaitMark().backUp(next);
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));
        // Entries that are cleared together share a row of the journal.
        Rig.served(rig.awaitMark().send(Kind.PATCH, "2", "{\"tries\": 2}"));
        Journal journal = rig.awaitMark().side(true).journal();
        Journal.Mark mark = journal.past().marks().getLast();
        assertThat(journal.setMark(mark.readmit(), mark.inOld(), mark.inNew(), 1))
                .isTrue();
        assertThat(rig.old.texts(NAMES.fill("SELECT keys FROM ${move}.journal")))
                .containsExactly("{(2)}");

        rig.restore(backup);

        assertBoth("(1,1)", "(2,2)", "(3,0)", "(4,0)");
    }

    @Test
    void aJournalOfManyPagesIsReadToItsEnd() throws SQLException {
        rig.start().fill();
        Database.Backup backup = rig.awaitMark().backUp(next);
        Rig.served(rig.wrapped("INSERT INTO jobs SELECT generate_series(5, 45000)"));

        rig.restore(backup);

        assertThat(next.texts("SELECT count(*) FROM jobs")).containsExactly("45000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatIsRestoredWhileItsServerRunsIsReadmitted(boolean isOld) throws SQLException {
        rig.start().fill().cutOver();
        Database.Backup dump = (isOld ? rig.old : next).backUpWhole();
        rig.verify();
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));

        rig.restore(dump);

        assertBoth("(1,1)", "(2,0)", "(3,0)", "(4,0)");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aDatabaseThatIsPutBackInALaterOnesPlaceIsReadmitted(boolean isOld, boolean cutOver) throws SQLException {
        rig.start().fill();
        Database.Backup first = (isOld ? rig.old : next).setAside();
        rig.readmit().awaitRoutes().verify();
        Rig.served((cutOver ? rig.cutOver() : rig).send(Kind.PATCH, "1", "{\"tries\": 1}"));

        rig.restore(first);

        assertBoth("(1,1)", "(2,0)", "(3,0)", "(4,0)");
    }

    @Test
    void aDatabaseFromBeforeTheMoveThatIsPutBackIsReadmitted() throws SQLException {
        Database.Backup first = rig.old.setAside();
        rig.readmitAlone().awaitFacts(ShardFacts::admitted).start().fill();
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));

        rig.restore(first);

        assertBoth("(1,1)", "(2,0)", "(3,0)", "(4,0)");
    }

    @Test
    void whatSqlWroteInADatabaseThatWasPutBackIsKeptOrNamed() throws SQLException {
        rig.start().fill();
        Database.Backup first = rig.old.setAside();
        rig.readmit().awaitRoutes();
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));

        rig.restoreAccepting(first.writtenAtOnce("UPDATE jobs SET tries = 7 WHERE id < 3"));

        assertThat(next.texts(ROWS)).containsExactly("(1,1)", "(2,7)", "(3,0)", "(4,0)");
        assertThat(rig.verify().faultyKeys("displaced_writes")).containsExactly("1");
    }

    @Test
    void aVersionThatALaterDatabaseSentClearsNoEntryOfOneThatWasPutBack() throws SQLException {
        rig.start().fill().stopAgent();
        rig.old.write("UPDATE jobs SET tries = 7 WHERE id = 1");
        Epoch later =
                rig.side(true).fences().read().orElseThrow().highestEpoch().next();

        rig.side(true).outbox().clearOwn(Map.of(List.of("1"), new Version(later, 1)));

        assertThat(rig.old.texts(NAMES.fill("SELECT k1 FROM ${move}.outbox"))).containsExactly("1");
    }

    @Test
    void aNewStoreFromBeforeTheEndOfItsCopyStaysClosedAfterContract() throws SQLException {
        Database.Backup halfCopied = rig.start().backUp(next);
        rig.fill().cutOver().contract();

        halfCopied.restore();

        rig.readmitAlone().awaitWaiting("before the end of its copy");
        assertThat(next.texts(NAMES.fill("SELECT admitted FROM ${state}.boot"))).containsExactly("f");
    }

    private void assertBoth(String... rows) throws SQLException {
        assertThat(rig.old.texts(ROWS)).as("the old store").containsExactly(rows);
        assertThat(rig.verify().faults()).isEmpty();
        assertThat(next.texts(ROWS)).as("the new store").containsExactly(rows);
    }
}
