package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move's store comes back on a disk from before some amendments, whose names may have meant other things then. */
class MissedAmendmentsTest {
    private static final String EARLY = "CREATE TABLE early PARTITION OF logs FOR VALUES FROM (0) TO (10);";
    private static final String LOGS =
            "CREATE TABLE logs (id integer PRIMARY KEY) PARTITION BY RANGE (id);" + EARLY + """
            CREATE TABLE late PARTITION OF logs FOR VALUES FROM (10) TO (20);
            INSERT INTO logs VALUES (1), (11);""";
    private static final String UNIQUE_RULES =
            "SELECT conname FROM pg_constraint WHERE conrelid = 'badges'::regclass AND contype = 'u' ORDER BY 1";

    @Test
    void aPartitionThatWasRenamedIsNotTakenForDropped() throws SQLException {
        try (MoveRig rig = logs()) {
            Database.Backup backup = rig.backUp(rig.old);
            amendBoth(rig, "ALTER TABLE early RENAME TO filled");
            amendBoth(rig, "ALTER TABLE filled RENAME TO sealed");

            assertThat(rig.restore(backup).verify().faults()).isEmpty();

            assertThat(rig.old.texts("SELECT tableoid::regclass || ' ' || id FROM logs ORDER BY id"))
                    .containsExactly("sealed 1", "late 11");
            assertThat(rig.records()).hasSize(2);
        }
    }

    @Test
    void oneWhoseBoundsChangedTooWaitsForTheOperator() throws SQLException {
        try (MoveRig rig = logs()) {
            String renames = """
                    ALTER TABLE early RENAME TO sealed; ALTER TABLE logs DETACH PARTITION sealed;
                    ALTER TABLE logs ATTACH PARTITION sealed FOR VALUES FROM (0) TO (5)""";
            Database.Backup backup = rig.backUp(rig.old);
            amendBoth(rig, renames);

            backup.restore();
            rig.readmit().awaitWaiting("may be the same table");

            assertThat(rig.old.texts("SELECT id FROM logs ORDER BY id")).containsExactly("1", "11");
            rig.old.alter(renames);
            assertThat(rig.awaitRoutes().verify().faults()).isEmpty();
            assertThat(rig.records()).hasSize(2);
        }
    }

    @Test
    void anotherTableInItsPlaceHasItsOwnRows() throws SQLException {
        try (MoveRig rig = logs()) {
            Database.Backup backup = rig.awaitMark().backUp(rig.old);
            amendBoth(rig, """
                    DROP TABLE early; CREATE TABLE loaded (LIKE logs); INSERT INTO loaded VALUES (2);
                    ALTER TABLE logs ATTACH PARTITION loaded FOR VALUES FROM (0) TO (10)""");

            rig.restore(backup);

            assertThat(rig.old.texts("SELECT id FROM logs ORDER BY id")).containsExactly("2", "11");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void rowsThatReferredToADroppedPartitionComeBackAsTheyWereLeft() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(LOGS + """
                CREATE TABLE notes (id integer PRIMARY KEY, log integer REFERENCES logs);
                INSERT INTO notes VALUES (1, 1), (2, 1), (3, 11)""")) {
            Database.Backup backup = rig.start().fill().backUp(rig.old);
            Rig.served(rig.wrapped("DELETE FROM notes WHERE id = 1; UPDATE notes SET log = 11 WHERE id = 2"));
            amendBoth(rig, "ALTER TABLE logs DETACH PARTITION early; DROP TABLE early");

            assertThat(rig.restore(backup).verify().faults()).isEmpty();

            assertThat(rig.old.rowsOf(List.of("logs", "notes")))
                    .containsExactlyInAnyOrder("logs(11)", "notes(2,11)", "notes(3,11)");
        }
    }

    @Test
    void aForeignKeyAndACheckThatWereChangedInBothStoresAreMadeAgain() throws SQLException {
        String rules =
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'notes'::regclass ORDER BY 1";
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE logs (id integer PRIMARY KEY); INSERT INTO logs VALUES (1);
                CREATE TABLE notes (id integer PRIMARY KEY CONSTRAINT few CHECK (id < 9), log integer CONSTRAINT of_log REFERENCES logs);
                INSERT INTO notes VALUES (1, 1)""")) {
            Database.Backup backup = rig.start().fill().cutOver().backUp(rig.old);
            amendBoth(
                    rig,
                    "ALTER TABLE notes DROP CONSTRAINT of_log, ADD CONSTRAINT of_log FOREIGN KEY (log) REFERENCES logs ON DELETE CASCADE");
            amendBoth(rig, "ALTER TABLE notes DROP CONSTRAINT few, ADD CONSTRAINT few CHECK (id < 99)");
            List<String> amended = rig.old.texts(rules);

            assertThat(rig.restore(backup).verify().faults()).isEmpty();

            assertThat(rig.old.texts(rules)).isEqualTo(amended);
        }
    }

    @Test
    void aPartitionThatWasMadeAgainDoesNotBringBackItsRecords() throws SQLException {
        try (MoveRig rig = logs()) {
            Database.Backup backup = rig.backUp(rig.old);
            amendBoth(rig, "DROP TABLE early");
            rig.old.alter(EARLY);
            Rig.served(rig.amend().send(Operation.Kind.PUT, "5", "{}"));

            assertThat(rig.restore(backup).verify().faults()).isEmpty();

            assertThat(rig.records()).containsOnlyKeys(List.of(List.of("5"), List.of("11")));
            String aside = rig.old
                    .texts("SELECT oid::regclass FROM pg_class WHERE relname = 'early' AND NOT relispartition")
                    .getFirst();
            assertThat(rig.old.texts("TABLE " + aside)).containsExactly("1");
            assertThat(rig.detach().attachAgain().fill().verify().faults()).isEmpty();
        }
    }

    @Test
    void aPartitionThatWasAttachedAgainKeepsItsRecords() throws SQLException {
        try (MoveRig rig = logs()) {
            Database.Backup backup = rig.backUp(rig.old);
            amendBoth(rig, "ALTER TABLE logs DETACH PARTITION early");
            amendBoth(rig, "ALTER TABLE logs ATTACH PARTITION early FOR VALUES FROM (0) TO (10)");

            assertThat(rig.restore(backup).verify().faults()).isEmpty();
            assertThat(rig.records()).hasSize(2);
        }
    }

    @Test
    void partitionsThatReferToEachOtherGoTogether() throws SQLException {
        try (MoveRig rig = new MoveRig(LOGS + """
                CREATE TABLE notes (id integer PRIMARY KEY REFERENCES logs) PARTITION BY RANGE (id);
                CREATE TABLE old_notes PARTITION OF notes FOR VALUES FROM (0) TO (10);
                CREATE TABLE new_notes PARTITION OF notes FOR VALUES FROM (10) TO (20);
                INSERT INTO notes VALUES (1), (11)""", Json.MAPPER.readTree("{\"logs\": [\"id\"], \"notes\": [\"id\"]}"))) {
            Database.Backup backup = rig.start().fill().backUp(rig.old);
            amendBoth(rig, "DROP TABLE old_notes; ALTER TABLE logs DETACH PARTITION early; DROP TABLE early");

            assertThat(rig.restore(backup).verify().faults()).isEmpty();
            assertThat(rig.records()).containsOnlyKeys(List.of(List.of("11")));
        }
    }

    @Test
    void anAddedColumnGetsItsFirstDefaultAsValueAndThenItsLatest() throws SQLException {
        try (MoveRig rig = logs()) {
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter("ALTER TABLE logs ADD days integer DEFAULT 25");
            rig.amend().old.alter("ALTER TABLE logs ALTER days SET DEFAULT 30");

            assertThat(rig.amend().restore(backup).verify().faults()).isEmpty();

            Rig.served(rig.send(Operation.Kind.PUT, "5", "{}"));
            assertThat(rig.old.texts("SELECT days FROM logs ORDER BY id")).containsExactly("25", "30", "25");
        }
    }

    @Test
    void aRuleThatTookAnothersPlaceIsBuiltInTheOldStoreToo() throws SQLException {
        try (MoveRig rig = badges()) {
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter("ALTER TABLE badges RENAME CONSTRAINT first TO second");

            assertThat(rig.amend().restore(backup).verify().faults()).isEmpty();
            assertThat(rig.old.texts(UNIQUE_RULES)).containsExactly("second");
        }
    }

    @Test
    void aRuleThatTheDisksRowsBreakIsBuiltOnceTheyHaveCaughtUp() throws SQLException {
        try (MoveRig rig = badges()) {
            Database.Backup backup = rig.backUp(rig.old);
            Rig.served(rig.send(Operation.Kind.PATCH, "2", "{\"desk\": 2}"));
            rig.old.alter("ALTER TABLE badges ADD CONSTRAINT own_desk UNIQUE (desk)");

            assertThat(rig.amend().restore(backup).verify().faults()).isEmpty();
            assertThat(rig.old.texts(UNIQUE_RULES)).containsExactly("first", "own_desk");
        }
    }

    @Test
    void rulesThatWereChangedUnderTheirNamesAreBuiltAgainInTheOldStore() throws SQLException {
        String rules = """
                SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'badges'::regclass AND contype IN ('c', 'u')
                UNION ALL SELECT pg_get_indexdef('by_desk'::regclass) ORDER BY 1""";
        try (MoveRig rig = badges()) {
            rig.old.alter("""
                    ALTER TABLE badges ADD CONSTRAINT small CHECK (code < 5), ADD CONSTRAINT seated CHECK (desk > 0);
                    CREATE INDEX by_desk ON badges (desk)""");
            Database.Backup backup = rig.amend().backUp(rig.old);
            rig.old.alter("ALTER TABLE badges DROP CONSTRAINT small, ADD CONSTRAINT small CHECK (code < 50)");
            rig.amend();
            Rig.served(rig.send(Operation.Kind.PATCH, "1", "{\"code\": 40, \"desk\": 2}"));
            Rig.served(rig.send(Operation.Kind.PATCH, "2", "{\"desk\": 3}"));
            rig.old.alter("""
                    ALTER TABLE badges DROP CONSTRAINT seated, ADD CONSTRAINT seated CHECK (desk > 1),
                      DROP CONSTRAINT first, ADD CONSTRAINT first UNIQUE (code, desk);
                    DROP INDEX by_desk; CREATE UNIQUE INDEX by_desk ON badges (desk)""");
            List<String> amended = rig.amend().old.texts(rules);

            assertThat(rig.restore(backup).verify().faults()).isEmpty();
            assertThat(rig.old.texts(rules)).isEqualTo(amended);
            assertThat(rig.old.texts("SELECT code FROM badges WHERE id = 1")).containsExactly("40");
        }
    }

    private static MoveRig badges() throws SQLException {
        return new MoveRig("""
                CREATE TABLE badges (id integer PRIMARY KEY, code integer CONSTRAINT first UNIQUE, desk integer);
                INSERT INTO badges VALUES (1, 1, 1), (2, 2, 1)""", Json.MAPPER.readTree("{\"badges\": [\"id\"]}"))
                .start()
                .fill();
    }

    private static MoveRig logs() throws SQLException {
        return new MoveRig(LOGS, Json.MAPPER.readTree("{\"logs\": [\"id\"]}"))
                .start()
                .fill();
    }

    private static void amendBoth(MoveRig rig, String change) throws SQLException {
        rig.old.alter(change);
        rig.next.getFirst().alter(change);
        rig.amend();
    }
}
