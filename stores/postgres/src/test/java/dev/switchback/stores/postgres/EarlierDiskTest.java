package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move's store comes back on a disk that lacks changes which raised no record's version. */
class EarlierDiskTest {
    private static final List<String> TABLES = List.of("jobs", "steps");
    private static final String REWRITE = "ALTER TABLE jobs ALTER tries TYPE integer USING tries * 100";
    private static final String SAVED =
            Names.of(Fixtures.DATASET).template().fill("SELECT label FROM ${state}.repairs ORDER BY 1");

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE steps", "ALTER TABLE steps ALTER n TYPE integer USING n + 1", REWRITE})
    void aDiskFromBeforeTheMoveIsGivenWhatAStatementChanged(String statement) throws SQLException {
        try (MoveRig rig = jobs()) {
            Database.Backup backup = rig.backUp(rig.old);
            overhaul(rig, statement).start().fill().cutOver();
            Rig.served(rig.send(Kind.PUT, "2", "{\"tries\": 3}"));
            List<String> before = rig.newRows(TABLES);

            rig.restore(backup);

            assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(before);
            assertThat(rig.old.texts(SAVED)).containsExactly("1");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void soIsOneThatLacksALoadWithTheTriggersOff() throws SQLException {
        try (MoveRig rig = jobs()) {
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter("""
                    ALTER TABLE jobs DISABLE TRIGGER USER;
                    UPDATE jobs SET tries = 7 WHERE id = 1; DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (0, 0), (9, 9);
                    ALTER TABLE jobs ENABLE TRIGGER USER""");
            List<String> before = rig.start().fill().newRows(TABLES);

            rig.restore(backup);

            assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(before);
            assertThat(rig.old.texts(SAVED)).containsExactly("1");
        }
    }

    @Test
    void andSoIsOneWhoseChangedRecordsAreMisfits() throws SQLException {
        try (MoveRig rig = jobs()) {
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter("""
                    ALTER TABLE jobs DISABLE TRIGGER USER;
                    UPDATE jobs SET tries = 7 WHERE id = 1; INSERT INTO jobs VALUES (0, 9);
                    ALTER TABLE jobs ENABLE TRIGGER USER""");
            List<String> before = rig.old.rowsOf(TABLES);
            rig.start().next.getFirst().alter("ALTER TABLE jobs ADD CHECK (tries < 2)");
            assertThat(rig.fill().awaitMark().awaitFault("misfits").faultyKeys("misfits"))
                    .containsExactlyInAnyOrder("0", "1", "2");

            rig.restore(backup);

            assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(before);
            assertThat(rig.old.texts(SAVED)).containsExactly("1");
        }
    }

    @Test
    void evenWhereItsRowsHoldMoreThanTheirRecordTells() throws SQLException {
        try (MoveRig rig = jobs()) {
            rig.old.write("INSERT INTO steps VALUES (8, 1), (9, 1)");
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter(
                    "ALTER TABLE jobs DISABLE TRIGGER USER; INSERT INTO jobs VALUES (8, 9), (9, 9); ALTER TABLE jobs ENABLE TRIGGER USER");
            List<String> before = rig.old.rowsOf(TABLES);
            rig.start().next.getFirst().alter("ALTER TABLE jobs ADD CHECK (tries < 5)");
            rig.fill().awaitMark().awaitFault("misfits");

            rig.restore(backup);

            assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(before);
        }
    }

    @Test
    void oneOfWhichOnlyAPartCouldBeMendedStaysClosed() throws SQLException {
        try (MoveRig rig = jobs()) {
            Database.Backup backup = rig.backUp(rig.old);
            overhaul(rig, REWRITE).start().awaitMark();
            Copies old = rig.side(true).copies();
            Ranges next = rig.side(false).ranges();
            next.divide(rig.side(false).fences().read().orElseThrow().readmit(), old.survey());
            Ranges.Range first = next.unfinished(Ranges.Pass.COPY).getFirst();
            rig.side(false).copies().copyIn(first, old.copyOut(first, 1));

            backup.restore();
            rig.readmit().awaitWaiting("lacks a change to record 1 that raised no version");

            assertThat(rig.side(true).fences().read().orElseThrow().reconciling())
                    .isTrue();
            assertThat(rig.next.getFirst().texts("SELECT tries FROM jobs")).containsExactly("100");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPartitionThatWasMadeAgainWithRowsLosesItsEarlierOnes(boolean inOld) throws SQLException {
        String later = "CREATE TABLE later PARTITION OF logs FOR VALUES FROM (10) TO (20);";
        try (MoveRig rig = new MoveRig(
                """
                CREATE TABLE logs (id integer PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE early PARTITION OF logs FOR VALUES FROM (0) TO (10);""" + later + "INSERT INTO logs VALUES (1), (11)", Json.MAPPER.readTree("{\"logs\": [\"id\"]}"))) {
            rig.start().fill().awaitMark();
            Database store = inOld ? rig.old : rig.next.getFirst();
            Database.Backup backup = rig.backUp(store);
            rig.old.alter("DROP TABLE later");
            rig.next.getFirst().alter("DROP TABLE later");
            rig.amend().old.alter(later + "INSERT INTO logs VALUES (12)");

            rig.amend().awaitMark().restore(backup);

            assertThat(store.texts("SELECT id FROM logs ORDER BY id")).containsExactly("1", "12");
            assertThat(store.texts(SAVED)).containsExactly("11");
        }
    }

    @Test
    void aDefinitionThatWasReplacedBeforeItsAmendmentGivesWayToTheAmendedOne() throws SQLException {
        try (MoveRig rig = jobs()) {
            rig.start().fill().old.alter("ALTER TABLE jobs ALTER tries SET DEFAULT 1");
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter("ALTER TABLE jobs ALTER tries SET DEFAULT 2");

            rig.amend().restore(backup);

            assertThat(rig.old.texts("SELECT column_default FROM information_schema.columns"
                            + " WHERE (table_schema, table_name, column_name) = ('public', 'jobs', 'tries')"))
                    .containsExactly("2");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void oneThatHasChangedSinceAmendLookedOutlastsARestart() throws SQLException {
        try (MoveRig rig = jobs()) {
            rig.start().fill().old.alter("ALTER TABLE jobs ALTER tries SET DEFAULT 1");
            rig.inspectAmendment().stopAgent();
            rig.old.alter("ALTER TABLE jobs ALTER tries SET DEFAULT 2");
            rig.forgetTheOldRun();

            assertThatThrownBy(() -> rig.refit(true)).hasMessageContaining("altered again");

            assertThat(rig.inspectAmendment()
                            .startAgent()
                            .readmit()
                            .awaitRoutes()
                            .verify()
                            .faults())
                    .isEmpty();
            assertThat(rig.next
                            .getFirst()
                            .texts("SELECT column_default FROM information_schema.columns"
                                    + " WHERE (table_schema, table_name, column_name) = ('public', 'jobs', 'tries')"))
                    .containsExactly("2");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE badges RENAME CONSTRAINT one_code TO own_code",
                "ALTER TABLE badges DROP CONSTRAINT one_code; CREATE UNIQUE INDEX own_code ON badges (code)"
            })
    void withinOneDatabaseItOpensOnlyWithTheRuleThatTookAnothersPlace(String change) throws SQLException {
        try (Rig rig = new Rig(
                        "CREATE TABLE badges (id integer PRIMARY KEY, code integer CONSTRAINT one_code UNIQUE); INSERT INTO badges VALUES (1, 1)",
                        Json.MAPPER.readTree("{\"badges\": [\"id\"]}"))
                .adopt()) {
            rig.expand(rig.draft("ALTER TABLE badges ALTER id TYPE bigint"))
                    .copy()
                    .verify();
            Database.Backup backup = rig.database.backUp();
            rig.reconnect().database.alter(change);
            rig.amend();

            backup.restore();
            rig.reconnect().readmitMigrating();

            assertThat(
                            rig.database.texts(
                                    "SELECT indexname FROM pg_indexes WHERE (schemaname, tablename) = ('public', 'badges') ORDER BY 1"))
                    .containsExactly("badges_pkey", "own_code");
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    private static MoveRig overhaul(MoveRig rig, String statement) throws SQLException {
        rig.old.alter(statement);
        return rig.awaitFacts(facts -> !facts.admitted()).beginReadmit().awaitFacts(ShardFacts::admitted);
    }

    private static MoveRig jobs() throws SQLException {
        return new MoveRig("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 1), (2, 2);
                CREATE TABLE steps (job integer, n integer, PRIMARY KEY (job, n)); INSERT INTO steps VALUES (1, 1)""", Json.MAPPER.readTree("{\"jobs\": [\"id\"], \"steps\": [\"job\"]}"));
    }
}
