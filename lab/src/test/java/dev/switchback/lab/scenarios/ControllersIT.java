package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controller processes come back with disks, or a backup, that lack a confirmed cutover or contract. */
class ControllersIT extends OperationsScenario {

    @Test
    void twoDisksFromBeforeACutoverWaitForTheThird() {
        start("--wait");
        Runnable oldDisk = cluster.snapshotDisk("controller-0");
        cluster.kill("controller-1");
        awaitTrouble("controller_silent", "controller-1");
        run("cutover");

        cluster.freeze("controller-2");
        oldDisk.run();
        var restart = inBackground(cluster::restartWhatIsDown);
        await(
                "the two say whom they wait for",
                () -> operator.attempt("controllers").output().contains("no answer from controller-2"));
        records.put(ANN, employee(history(1))).expect(201);

        cluster.kill("controller-2");
        restart.join();
        MigrationStatus status = awaitRestAt(Phase.WINDOW);
        assertThat(status.slicesCutOver()).isEqualTo(status.slices());
        assertThat(operator.run("history", migration).output()).contains("cutover_reported");
    }

    @Test
    void withOneDeadASecondCrashesAndARollbackIsTaken() throws Exception {
        start("--wait");
        run("cutover");
        cluster.kill("controller-0");
        await(
                "it has lost its vote",
                () -> operator.attempt("controllers").output().contains("has no vote"));

        try (var _ = cluster.runInstead("controller-1", _ -> {})) {
            await(
                    "the two take a rollback",
                    () -> operator.attempt("rollback", migration).exitCode() == 0);
            assertThat(status().slicesCutOver()).isZero();
        }
        cluster.restartWhatIsDown();
    }

    @Test
    void routersAndAgentsThatRestartWithNoControllerServe() throws Exception {
        start("--wait");
        run("cutover");
        putUntilAcknowledged(ANN, 1);
        cluster.kill(CONTROLLERS);

        try (var _ = runAgain("router-0");
                var _ = runAgain("agent-0");
                var _ = runAgain("agent-1")) {
            await("the router listens", () -> catchThrowable(() -> records.get(ANN)) == null);
            assertThat(putUntilAcknowledged(ANN, 2).layout()).isEqualTo(migration);
        }

        cluster.restartWhatIsDown();
        run("rollback");
        assertThat(putUntilAcknowledged(ANN, 3).layout()).isNotEqualTo(migration);
    }

    @Test
    void anOverrideGoesOnWithoutTheOnlyDiskThatKnowsOfACutoverAndKeepsIt() {
        startLoad();
        start("--wait");
        Runnable oldDisk = cluster.snapshotDisk("controller-0");
        cluster.kill("controller-1");
        run("cutover");
        Epoch lost = status().epoch();
        cluster.freeze("controller-2");
        oldDisk.run();
        var restart = inBackground(cluster::restartWhatIsDown);
        await(
                "a majority is up",
                () -> operator.attempt("controllers", "recover", "--dry-run")
                        .output()
                        .contains("controller-0, controller-1"));

        operator.run("controllers", "recover", "--yes");
        restart.join();
        cluster.thaw("controller-2");

        awaitNoTrouble("controller_silent");
        awaitNoTrouble("controller_rejoining");
        expectCutoverKept(lost);
        assertThat(operator.run("history", "controllers").output()).contains("recover");
        run("rollback");
        expectPromisesKept(Layouts.BOTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupFromBeforeACutoverUndoesNeitherItNorALaterContract(boolean move) {
        moves = move;
        startLoad();
        start("--wait");
        String backup = cluster.file("backup.json", "");
        operator.run("controllers", "backup", backup);
        run("cutover");
        Epoch lost = status().epoch();

        restoreControllers(backup);
        expectCutoverKept(lost);
        assertThat(refused("contract", "--yes").codes()).contains("not_approved");
        load.checkpoint(Layouts.BOTH);

        finish();
        lost = status().epoch();
        restoreControllers(backup);
        assertThat(awaitRestAt(Phase.CONTRACTED).epoch()).isGreaterThan(lost);
        refused("rollback");
        letWritesThrough();
        assertThat(load.check(Layouts.NEW)).isEmpty();
    }

    @Test
    void aBackupFromBeforeAMoveLeavesItsStoresAlone() {
        moves = true;
        String early = cluster.file("early.json", "");
        String late = cluster.file("late.json", "");
        operator.run("controllers", "backup", early);
        startAndCutOver();
        records.put(ANN, employee(history(1))).expect(201);
        operator.run("controllers", "backup", late);

        restoreControllers(early);
        awaitTrouble("log_behind", "main-0");
        assertThat(blockersOf(Operator.REFUSED, "release", DATASET).codes()).contains("log_behind");

        restoreControllers(late);
        awaitRestAt(Phase.WINDOW);
        putUntilAcknowledged(ANN, 2);
        expectPayInBothStores(ANN, "2");
    }

    @Test
    void aDetachThatIsRestoredWithItsOldStoreDoesNotPassOverALaterCutover() {
        moves = true;
        String early = cluster.file("early.json", "");
        String late = cluster.file("late.json", "");
        start("--wait");
        run("rollback", "--detach");
        operator.run("controllers", "backup", early);
        List<Runnable> oldDisks = List.of(cluster.snapshotDisk("main-0"), cluster.snapshotDisk("main-1"));
        startAndCutOver();
        records.put(ANN, employee(history(1))).expect(201);
        operator.run("controllers", "backup", late);

        oldDisks.forEach(Runnable::run);
        restoreControllers(early);
        awaitTrouble("log_behind", "main-0");
        assertThat(blockersOf(Operator.REFUSED, "rollback", migration, "--all").codes())
                .contains("log_behind");

        restoreControllers(late);
        await("the write is read", () -> records.get(ANN).status() == 200);
        awaitRestAt(Phase.WINDOW);
        expectPayInBothStores(ANN, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void routersOutlastEmptyControllersAndKeepARestoreFromRevivingAToken(boolean restarting) {
        String secret = operator.run("tokens", "add", migration, "--role", "application,viewer")
                .output()
                .replaceFirst("(?s).*(sbt_\\w+).*", "$1");
        Records revoked = new Records(cluster.fleet().routers().getFirst(), DATASET, secret);
        await("the token works", () -> revoked.get(ANN).status() == 404);
        String backup = cluster.file("backup.json", "");
        operator.run("controllers", "backup", backup);
        operator.run("tokens", "revoke", migration);
        await("the token has ended", () -> revoked.get(ANN).status() == 401);

        Stream.of(CONTROLLERS).forEach(cluster::destroy);
        cluster.restartWhatIsDown();
        Path log = cluster.folder().resolve("logs/router-0.log");
        await(
                "a router has met the empty controllers",
                () -> Cluster.output(List.of("cat", log.toString())).matches("(?s).*(never heard of|was retired).*"));
        records.put(ANN, employee(history(1))).expect(201);

        if (restarting) {
            cluster.kill("router-0", "router-1");
        }
        restoreControllers(backup);
        await(
                "the token is revoked again",
                () -> operator.run("history", migration).output().contains("revoke_token"));
        assertThat(operator.run("tokens").output()).doesNotContain(migration);
        assertThat(revoked.get(ANN).status()).isEqualTo(401);
        putUntilAcknowledged(ANN, 2);
    }

    private AutoCloseable runAgain(String node) throws IOException {
        return cluster.runInstead(node, command -> {
            command.environment().put("SWITCHBACK_DATA", cluster.disk(node));
            command.environment()
                    .put("PGPASSFILE", cluster.folder().resolve("pgpass").toString());
        });
    }

    private void expectCutoverKept(Epoch lost) {
        MigrationStatus status = awaitRestAt(Phase.WINDOW);
        assertThat(status.slicesCutOver()).isEqualTo(status.slices());
        assertThat(status.epoch()).isGreaterThan(lost);
        assertThat(putUntilAcknowledged(ANN, 1).layout()).isEqualTo(migration);
    }
}
