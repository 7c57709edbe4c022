package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Processes die under load, each while a step is held halfway. */
class CrashIT extends QuillmarkScenario {
    enum Victim {
        LEADER,
        AGENT,
        ROUTER
    }

    @ParameterizedTest
    @EnumSource
    void theCopyTheCutoverAndTheContractEachEndWithoutIt(Victim victim) {
        startLoad();
        try (CopyHold copy = holdCopy()) {
            start();
            copy.awaitChunkRead();
            kill(victim);
        }
        awaitRestAt(Phase.VERIFIED);
        cluster.restartWhatIsDown();
        load.checkpoint(Layouts.BOTH);

        SqlSession writer = openTransaction(insert(ANN, history(1)));
        run("cutover", "--no-wait");
        awaitHeldUpBy(writer);
        kill(victim);
        writer.run("COMMIT");
        awaitRestAt(Phase.WINDOW);
        cluster.restartWhatIsDown();
        load.checkpoint(Layouts.BOTH);

        verifyAndApprove();
        awaitContractAllowed();
        SqlSession reader = openTransaction("SELECT count(*) FROM employees");
        run("contract", "--yes", "--no-wait");
        awaitHeldUpBy(reader);
        kill(victim);
        reader.run("COMMIT");
        awaitRestAt(Phase.CONTRACTED);
        cluster.restartWhatIsDown();

        assertThat(payByRouter(ANN)).containsExactly("1");
        expectPromisesKept(Layouts.NEW);
    }

    @Test
    void readsAndWritesGoOnWithEveryControllerDownInTheMiddleOfACutover() {
        startLoad();
        start("--wait");
        SqlSession writer = openTransaction(insert(ANN, history(1)));
        run("cutover", "--no-wait");
        awaitHeldUpBy(writer);

        cluster.kill(CONTROLLERS);
        letWritesThrough();
        writer.run("COMMIT");
        await(
                "a router has followed the store to the new layout",
                () -> !records.get(ANN).expect(200).layout().equals(ORIGINAL));
        records.put(ANN, employee(history(2))).expect(200);
        expectPayEverywhere(ANN, "2");
        letWritesThrough();

        cluster.restartWhatIsDown();
        awaitRestAt(Phase.WINDOW);
        run("rollback");
        expectPromisesKept(Layouts.BOTH);
        expectNoRequestFailed();
    }

    @Test
    void aShardThatCrashesIsReadmittedAtAFreshEpochAndUsesNoVersionTwice() {
        startLoad();
        start("--max-rate", "4");
        awaitStatus("it copies", status -> status.phase() == Phase.BACKFILL && status.copiedRecords() > 0);
        crashShardBetweenTwoWrites();
        run("throttle", "--max-rate", "unlimited");
        awaitRestAt(Phase.VERIFIED);

        run("cutover");
        crashShardBetweenTwoWrites();
        assertThat(awaitRestAt(Phase.WINDOW).slicesCutOver()).isEqualTo(status().slices());
        load.checkpoint(Layouts.BOTH);

        finish();
        expectPromisesKept(Layouts.NEW);
        assertThat(load.exchanges().stream()
                        .filter(write -> write.acknowledgedWrite() && write.version() != PackedVersions.NONE)
                        .map(write -> write.key() + " at " + PackedVersions.text(write.version())))
                .doesNotHaveDuplicates();
    }

    @Test
    void anAgentThatSleepsThroughItsCutoverAndTheRollbackChangesNothingWhenItWakes() {
        startLoad();
        start("--wait");
        SqlSession writer = openTransaction(insert(ANN, history(1)));
        run("cutover", "--no-wait");
        awaitHeldUpBy(writer);
        String sleeper = cluster.agentOf("main-0");
        cluster.freeze(sleeper);
        writer.run("COMMIT");
        awaitRestAt(Phase.WINDOW);
        run("rollback");

        cluster.thaw(sleeper);
        await("it reports again", () -> cluster.status().agents().stream().allMatch(ClusterStatus.AgentStatus::live));
        run("verify");
        assertThat(status().slicesCutOver()).isZero();
        assertThat(records.get(ANN).expect(200).layout()).isEqualTo(ORIGINAL);
        expectPromisesKept(Layouts.BOTH);
    }

    @Test
    void aCutoverEndsAfterEveryProcessHasDiedInTheMiddleOfIt() {
        startLoad();
        start("--wait");
        SqlSession writer = openTransaction(insert(ANN, history(1)));
        run("cutover", "--no-wait");
        awaitHeldUpBy(writer);

        cluster.killAll();
        cluster.restartWhatIsDown();
        awaitRestAt(Phase.WINDOW);
        records.get(ANN).expect(404);
        load.checkpoint(Layouts.BOTH);
        finish();
        expectPromisesKept(Layouts.NEW);
    }

    @Test
    void statusStillCountsTheRecordsOfAShardThatIsDown() {
        start("--wait");
        long copied = status().copiedRecords();

        cluster.kill("main-0");
        MigrationStatus meanwhile = awaitStatus(
                "it names the shard", status -> status.waiting().toString().contains("main-0"));
        cluster.restartWhatIsDown();

        assertThat(meanwhile.copiedRecords()).isPositive().isEqualTo(copied);
        awaitRestAt(Phase.VERIFIED);
    }

    private void crashShardBetweenTwoWrites() {
        Version before = records.put(ANN, employee(history(1))).version();
        cluster.kill("main-0");
        letWritesThrough();
        cluster.restartWhatIsDown();

        await("the shard serves again", () -> records.get(ANN).status() == 200);
        assertThat(records.get(ANN).version()).isEqualTo(before);
        Version after = records.put(ANN, employee(history(2))).expect(200).version();
        assertThat(after.epoch()).isGreaterThan(before.epoch());
    }

    private void kill(Victim victim) {
        cluster.kill(
                switch (victim) {
                    case LEADER -> cluster.status().leader();
                    case AGENT -> cluster.agentOf("main-0");
                    case ROUTER -> "router-1";
                });
        letWritesThrough();
    }
}
