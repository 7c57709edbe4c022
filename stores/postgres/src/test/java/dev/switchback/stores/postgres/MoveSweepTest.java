package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move's tombstones are collected in both stores, and nothing brings their records back. */
class MoveSweepTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String IDS = "SELECT id FROM jobs ORDER BY 1";
    private static final String VERSIONED = NAMES.fill("SELECT k1 FROM ${state}.versions ORDER BY 1");

    private MoveRig rig;

    @BeforeEach
    void start() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer);
                INSERT INTO jobs SELECT i, 0 FROM generate_series(1, 5) i""", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}")).start();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tombstonesGoFromBothStoresAndVersionsStillOnlyGrow(boolean cutOver) throws SQLException {
        fill(cutOver);
        patch("1");
        Version last = patch("1");
        Version living = patch("2");
        Rig.served(rig.wrapped("INSERT INTO jobs SELECT generate_series(6, 4500)"));
        Rig.served(rig.wrapped("DELETE FROM jobs WHERE id NOT BETWEEN 2 AND 5"));
        assertBoth("SELECT count(*) FROM (" + VERSIONED + ") v", "4497");

        rig.sweep();

        assertBoth(VERSIONED, "2");
        assertThat(Rig.served(rig.send(Kind.GET, "2", null)).getFirst().version())
                .isEqualTo(living);
        assertThat(Rig.served(rig.send(Kind.PUT, "1", "{}")).getFirst().version())
                .isGreaterThan(last);
        Rig.served(rig.wrapped("INSERT INTO jobs VALUES (6)"));
        assertBoth(IDS, "1", "2", "3", "4", "5", "6");

        Rig.served(rig.wrapped("DELETE FROM jobs WHERE id IN (1, 6)"));
        rig.sweep();
        assertBoth(VERSIONED, "2");
        assertThat(rig.verify().faults()).isEmpty();
    }

    @Test
    void aSuspensionKeepsDeletesOnlyUpToItsBoundAndTheNewStoreStillLosesThem() throws SQLException {
        String versionRows = "SELECT count(*) FROM (" + VERSIONED + ") v";
        rig.fill().suspend();
        rig.old.write("UPDATE jobs SET tries = 7 WHERE id = 2; INSERT INTO jobs SELECT generate_series(6, 100004)");
        rig.old.write("DELETE FROM jobs WHERE id NOT BETWEEN 2 AND 5");
        assertThat(rig.staySuspendedForAMinute()).isFalse();
        assertThat(rig.old.texts(versionRows)).containsExactly("100001");

        rig.old.write("DELETE FROM jobs WHERE id = 3");
        assertThat(rig.staySuspendedForAMinute()).isTrue();
        assertThat(rig.old.texts(versionRows)).containsExactly("1");

        assertThat(rig.catchUp().verify().faults()).isEmpty();
        assertBoth("SELECT jobs::text FROM jobs ORDER BY id", "(2,7)", "(4,0)", "(5,0)");
    }

    @Test
    void nothingGoesBeforeTheCopyIsVerified() throws SQLException {
        Rig.served(rig.send(Kind.DELETE, "1", null));

        assertThat(rig.trySweep()).isFalse();

        assertBoth(VERSIONED, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCourierThatSleptThroughTheSweepBringsNothingBack(boolean cutOver) throws SQLException {
        fill(cutOver);
        patch("1");
        Parcel late = rig.side(!cutOver).contents().pack(List.of(List.of("1"), List.of("2")));
        Rig.served(rig.wrapped("DELETE FROM jobs WHERE id < 3"));

        rig.sweep().side(cutOver).outbox().land(late);

        assertBoth(IDS, "3", "4", "5");
    }

    @Test
    void aWriteFromASnapshotOlderThanTheSweepLands() throws SQLException {
        fill(false);
        try (Connection slow = rig.old.connectApplication()) {
            Database.execute(slow, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE jobs");
            rig.sweep();
            Database.execute(slow, "INSERT INTO jobs VALUES (6)");
            assertThat(rig.trySweep()).as("with a write open").isFalse();
            Database.execute(slow, "COMMIT");
        }
        rig.awaitEntries(0);
        assertBoth(IDS, "1", "2", "3", "4", "5", "6");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aDiskFromBeforeTheSweepLosesTheDeletedRecordsAndNoOthers(boolean ofOld, boolean cutOver) throws SQLException {
        fill(cutOver);
        Database store = ofOld ? rig.old : rig.next.getFirst();
        patch("1");
        patch("3");
        Rig.served(rig.send(Kind.DELETE, "5", null));
        Database.Backup backup = rig.backUp(store);
        Rig.served(rig.wrapped("DELETE FROM jobs WHERE id < 4; INSERT INTO jobs VALUES (6)"));
        rig.sweep();
        Rig.served(rig.send(Kind.PUT, "3", "{\"tries\": 7}"));

        backup.restore();
        rig.readmit().awaitRoutes();

        assertBoth("SELECT concat(id, ':', tries) FROM jobs ORDER BY id", "3:7", "4:0", "6:");
        assertThat(rig.verify().faults()).isEmpty();
        rig.sweep();
        assertBoth(VERSIONED, "3", "6");
    }

    @Test
    void aMisfitKeepsItsVersion() throws SQLException {
        rig.next.getFirst().alter("ALTER TABLE jobs ADD CHECK (tries < 1)");
        fill(false);
        patch("1");

        rig.sweep();

        assertBoth(VERSIONED, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitThatIsLostAfterASweepComesBackWithTheReadmit(boolean sweptBeforeCutover) throws SQLException {
        fill(!sweptBeforeCutover);
        patch("1");
        rig.sweep();
        if (sweptBeforeCutover) {
            rig.cutOver();
        }
        rig.lose("UPDATE jobs SET tries = 9 WHERE id = 1");
        rig.forgetTheOldRun();

        rig.readmit().awaitRoutes();

        assertBoth("SELECT tries FROM jobs WHERE id = 1", "9");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRuleOfAnEarlierDiskCostsAnAcknowledgedWrite(boolean sweptAfterTheWrite) throws SQLException {
        fill(true);
        Database.Backup backup = rig.backUp(rig.sweep().old);
        patch("1");
        if (sweptAfterTheWrite) {
            rig.sweep();
        }

        assertTheReadmitWaitsOn(backup);
    }

    @Test
    void norIfARestoreHadTakenTheFloorAwayBeforeThatWrite() throws SQLException {
        fill(false);
        Database.Backup beforeTheSweep = rig.backUp(rig.old);
        Database.Backup afterTheSweep = rig.backUp(rig.sweep().old);
        long floor = rig.side(true).tombstones().horizon().floor();
        beforeTheSweep.restore();
        rig.readmit().awaitRoutes();
        assertThat(rig.side(true).tombstones().horizon().floor()).isPositive().isGreaterThanOrEqualTo(floor);
        patch("1");
        rig.verify().cutOver();

        assertTheReadmitWaitsOn(afterTheSweep);
    }

    private void assertTheReadmitWaitsOn(Database.Backup backup) throws SQLException {
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 9}"));
        backup.restore("ALTER TABLE jobs ADD CONSTRAINT few CHECK (tries < 9)");

        rig.readmit().awaitWaiting("cannot take back record 1");

        rig.old.alter("ALTER TABLE jobs DROP CONSTRAINT few");
        rig.awaitRoutes();
        assertBoth("SELECT tries FROM jobs WHERE id = 1", "9");
    }

    private void fill(boolean cutOver) {
        rig.fill();
        if (cutOver) {
            rig.cutOver();
        }
    }

    private Version patch(String key) {
        return Rig.served(rig.send(Kind.PATCH, key, "{\"tries\": 1}"))
                .getFirst()
                .version();
    }

    private void assertBoth(String query, String... rows) throws SQLException {
        assertThat(rig.old.texts(query)).as("the old store").containsExactly(rows);
        assertThat(rig.next.getFirst().texts(query)).as("the new store").containsExactly(rows);
    }
}
