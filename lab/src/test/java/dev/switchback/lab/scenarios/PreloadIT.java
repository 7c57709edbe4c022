package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move whose first link is large enough to be preloaded, and what befalls it halfway. */
class PreloadIT extends MoveScenario {
    private static final long FIRST_OF_THE_MANY = ANN + 1_000L * Cluster.SHARDS;
    private static final long MANY = 150_000;
    private static final long PAST_THE_END = FIRST_OF_THE_MANY + 2 * MANY * Cluster.SHARDS;
    private static final String RANGES = "switchbackmv_employees.ranges";
    private static final String ONE_COPY = "one copy";

    @BeforeEach
    void growTheFirstShard() {
        sql.run("INSERT INTO employees SELECT %d + n * %d, 'Ann', '[]' FROM generate_series(0, %d) n"
                .formatted(FIRST_OF_THE_MANY, Cluster.SHARDS, MANY));
        sql.run(insert(ANN, history(1)) + ";" + insert(BOB, history(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"agent-0,agent-1", "other-0", "main-0"})
    void noAcknowledgedWriteIsLostToACrash(String nodes) {
        startLoad();
        SqlSession obstacle = stopBeforeTheLastRange();
        writeBehindIt();
        letWritesThrough();

        cluster.kill(nodes.split(","));
        cluster.restartWhatIsDown();
        if (!nodes.equals(Side.NEW.server)) {
            obstacle.run("ROLLBACK");
        }

        expectItsWritesInBothStores();
        expectPromisesKept(Layouts.BOTH);
    }

    @Test
    void aPauseAttachesTheMirror() {
        SqlSession obstacle = stopBeforeTheLastRange();
        writeBehindIt();

        run("pause");
        awaitStatus("each write has two copies", status -> !saysOneCopy(status));
        records.put(ANN, employee(history(2))).expect(200);
        expectPayInBothStores(ANN, "2");

        obstacle.run("ROLLBACK");
        run("resume");
        expectItsWritesInBothStores();
    }

    @Test
    void aRestoredNewStoreIsFilledAgain() {
        SqlSession obstacle = stopBeforeTheLastRange();
        writeBehindIt();
        Runnable restore = cluster.snapshotDisk(Side.NEW.server);
        obstacle.run("ROLLBACK");
        awaitRestAt(Phase.VERIFIED);

        restore.run();
        cluster.restartWhatIsDown();

        putUntilAcknowledged(ANN, 2);
        expectItsWritesInBothStores();
    }

    /** Those writes had one copy, as before the start. That some of them were preloaded brings back no half of a transaction. */
    @Test
    void aRestoredOldStoreIsCopiedAsItIs() {
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        putUntilAcknowledged(ANN, 2);
        SqlSession obstacle = stopBeforeTheLastRange();
        expectPayInBothStores(ANN, "2");

        restore.run();
        cluster.restartWhatIsDown();
        obstacle.run("ROLLBACK");

        putUntilAcknowledged(BOB, 3);
        awaitBlocker("verdict_void");
        run("verify");
        expectPayInBothStores(ANN, "1");
        expectPayInBothStores(BOB, "3");
    }

    /** Until the session's transaction ends, one range of the first link cannot be loaded. */
    private SqlSession stopBeforeTheLastRange() {
        SqlSession obstacle = session(Side.NEW);
        try (CopyHold hold = new CopyHold(cluster.shards(Side.NEW.store), 0, DATASET)) {
            start();
            awaitStatus("it says that writes have one copy", PreloadIT::saysOneCopy);
            hold.awaitBesideOtherLinks(
                    "the first link has begun its round",
                    () -> !obstacle.texts("SELECT link FROM switchbackmv_employees.links WHERE link = 0 AND round > 0")
                            .isEmpty());
            obstacle.run("BEGIN; SELECT FROM " + RANGES
                    + " WHERE link = 0 AND upto IS NOT NULL ORDER BY id DESC LIMIT 1 FOR UPDATE");
        }
        await(
                "every other range is loaded",
                () -> obstacle.texts("SELECT id FROM " + RANGES + " WHERE link = 0 AND NOT loaded")
                                .size()
                        == 1);
        awaitStatus("it shows the progress", status -> status.copiedRecords() > MANY / 2 && saysOneCopy(status));
        return obstacle;
    }

    private static boolean saysOneCopy(MigrationStatus status) {
        return status.notes().stream().anyMatch(note -> note.contains("main-0") && note.contains(ONE_COPY));
    }

    private void writeBehindIt() {
        records.put(ANN, employee(history(2))).expect(200);
        records.put(PAST_THE_END, employee(history(3))).expect(201);
        sql.run("DELETE FROM employees WHERE id = " + BOB);
        assertThat(payIn(Side.NEW, ANN)).containsExactly("1");
    }

    private void expectItsWritesInBothStores() {
        awaitRestAt(Phase.VERIFIED);
        expectPayInBothStores(ANN, "2");
        expectPayInBothStores(PAST_THE_END, "3");
        expectPayInBothStores(BOB);
        run("verify");
    }
}
