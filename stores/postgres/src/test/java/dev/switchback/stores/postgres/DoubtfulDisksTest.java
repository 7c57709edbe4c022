package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.agent.LoneAgent;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the stores show of a disk that may lack something, and which links an agent keeps closed by itself. */
class DoubtfulDisksTest {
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
    void theDisksReachTheReportedMarkUntilBothAreRestored() throws SQLException {
        Database.Backup ofOld = rig.backUp(rig.start().fill().old);
        Database.Backup ofNew = rig.backUp(rig.next.getFirst());
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 7}"));
        rig.awaitUntil(() -> rig.report().mark() != null && rig.report().mark().inNew() > 0);
        LinkMark reported = rig.report().mark();

        assertThat(restored(ofOld).lastMark().reaches(reported)).isTrue();
        assertThat(restored(ofNew).lastMark().reaches(reported)).isFalse();
    }

    @Test
    void whileTheCopyIsNotWholeADiskFromBeforeALoadHasAnotherFingerprint() throws SQLException {
        Database.Backup before = rig.backUp(rig.start().old);
        String unloaded = rig.report().facts().move().oldFingerprint();
        rig.old.alter(WayBackTest.load("jobs", "tries = 7"));
        rig.awaitFacts(facts -> !facts.move().oldFingerprint().equals(unloaded));
        Database.Backup after = rig.backUp(rig.old);
        String loaded = rig.report().facts().move().oldFingerprint();

        assertThat(restored(after).oldFingerprint()).isEqualTo(loaded);
        assertThat(restored(before).oldFingerprint()).isNotEqualTo(loaded);
    }

    @Test
    void aLoadIsReportedWhileTheCopyIsWholeTooSinceThatMayBeLost() throws SQLException {
        String unloaded = rig.start().fill().report().facts().move().oldFingerprint();

        rig.old.alter(WayBackTest.load("jobs", "tries = 7"));

        assertThat(unloaded).isNotNull();
        assertThat(rig.awaitFault("verdict_void").report().facts().move().oldFingerprint())
                .isNotEqualTo(unloaded);
    }

    @Test
    void aCopyThatHasBegunAgainTellsOfADiskFromBeforeASweptDelete() throws SQLException {
        Database.Backup empty = rig.backUp(rig.start().next.getFirst());
        Database.Backup before = rig.backUp(rig.fill().old);
        Rig.served(rig.send(Kind.DELETE, "2", null));
        rig.sweep().pause().restore(empty);
        Database.Backup after = rig.backUp(rig.old);

        assertThat(restored(after).oldPredatesSweep()).isFalse();
        assertThat(restored(before).oldPredatesSweep()).isTrue();
    }

    private MoveFacts restored(Database.Backup backup) throws SQLException {
        String run = rig.report().facts().boot();
        backup.restore();
        return rig.awaitFacts(facts -> !facts.boot().equals(run))
                .report()
                .facts()
                .move();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDirectWriteThatHasARivalKeepsTheLinkClosedUntilItIsAccepted(boolean putBack) throws SQLException {
        Database.Backup backup = putBack ? rig.start().fill().old.setAside() : rig.backUp(rig.old);
        Rig.served((putBack ? rig.readmit().awaitRoutes() : rig.start().fill().cutOver())
                .send(Kind.PATCH, "1", "{\"tries\": 1}"));

        backup.restore("UPDATE jobs SET tries = 7");
        rig.readmit().awaitWaitingOf(0, "--accept-disks");

        assertThat(rig.send(Kind.GET, "1", null)).isNotInstanceOf(DataReply.Served.class);
        assertThat(rig.awaitFault("displaced_writes").faultyKeys("displaced_writes"))
                .containsExactly("1");
        assertThat(rig.acceptDisks().awaitRoutes().old.texts("SELECT tries FROM jobs ORDER BY id"))
                .containsExactly("1", "7");
        rig.forgetTheOldRun();
        rig.readmit().awaitRoutes();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesOneInADatabaseFromBeforeTheMoveThatIsPutBack() throws SQLException {
        Database.Backup first = rig.old.setAside();
        rig.readmitAlone().awaitFacts(ShardFacts::admitted).start().fill();
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));

        rig.restoreAccepting(first.writtenAtOnce("UPDATE jobs SET tries = 7 WHERE id = 1"));

        assertThat(rig.verify().faultyKeys("displaced_writes")).containsExactly("1");
    }

    /** PostgreSQL replies as it commits, so no code of ours can come between. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAPlanThatAllowsDirectSqlLetsAWriteBeAcknowledgedWithOneCopy(boolean allowed) throws SQLException {
        (allowed ? rig : rig.refusingDirectSql()).start().fill().stopAgent();

        Throwable refusal = catchThrowable(() -> rig.old.write("UPDATE jobs SET tries = 7"));

        assertThat(refusal == null).isEqualTo(allowed);
        assertThat(rig.old.texts(FIRST)).containsExactly(allowed ? "7" : "0");
        assertThat(rig.next.getFirst().texts(FIRST)).containsExactly("0");
    }

    /** An agent that is cut off from the controllers still has the former primary's address, and the orders that admitted it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOtherStoreRejectsAFormerPrimary(boolean cutOver) throws Exception {
        rig.start().fill();
        Database authority = cutOver ? rig.cutOver().next.getFirst() : rig.old;
        Database mirror = cutOver ? rig.old : rig.next.getFirst();
        DatasetOrders stale = rig.orders();
        Operation write = rig.operation(Kind.PATCH, List.of("1"), "{\"tries\": 7}");
        Database.Backup former = authority.setAside();
        rig.readmit().awaitRoutes().stopAgent();
        former.restore();

        try (PostgresDriver driver = new PostgresDriver();
                LoneAgent cutOff = new LoneAgent(driver)) {
            assertThat(driver.openSide(stale, 0, !cutOver)
                            .fences()
                            .read()
                            .orElseThrow()
                            .valid())
                    .as("it takes itself for the primary")
                    .isTrue();
            cutOff.obey(stale);
            DataReply reply = cutOff.serve(new DataRequest(
                    stale.name(),
                    0,
                    List.of(write),
                    stale.shards().getFirst().routes().getFirst().authority()));

            assertThat(reply).isNotInstanceOf(DataReply.Served.class);
        }
        assertThat(mirror.texts(FIRST)).containsExactly("0");
        assertThat(authority.texts(FIRST)).containsExactly(cutOver ? "0" : "7");
    }

    @Test
    void aSettingOfTheNewStoreIsNamedWithTheStatementThatTakesItAlong() throws SQLException {
        assertThat(rig.start().fill().cutOver().report().facts().move().leftBehind())
                .isEmpty();
        rig.next
                .getFirst()
                .alter(
                        "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET array_nulls = off', current_database()); END $$");

        Blocker difference = awaitLeftBehind(1).getFirst();

        assertThat(difference.message()).contains("array_nulls");
        assertThat(difference.next()).startsWith("run in the old store: ");
        rig.old.alter(difference.next().substring("run in the old store: ".length()));
        awaitLeftBehind(0);
    }

    private List<Blocker> awaitLeftBehind(int differences) {
        return rig.awaitFacts(facts -> facts.move().leftBehind().size() == differences)
                .report()
                .facts()
                .move()
                .leftBehind();
    }
}
