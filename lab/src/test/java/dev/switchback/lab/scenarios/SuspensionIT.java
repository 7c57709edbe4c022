package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.scenarios.StoreOutageIT.Refusal;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new store that has never served is lost, and production goes on without it. */
class SuspensionIT extends MoveScenario {
    private static final long CAROL = BOB + Cluster.SHARDS;

    enum Loss {
        KILLED,
        PAUSED,
        READ_ONLY,
        FULL_DISK,
        OLD_DISK,
        EMPTY_DISK
    }

    @Override
    String plan() {
        return super.plan() + SUSPENDING;
    }

    @ParameterizedTest
    @EnumSource
    void writesGoOnAndTheStoreCatchesUpWhileTheOldOneStaysOpen(Loss loss) {
        startLoad();
        start("--wait");
        WrappedSql application = wrapped(Side.values());
        records.put(CAROL, employee(history(1))).expect(201);
        Runnable restore = loss == Loss.OLD_DISK ? cluster.snapshotDisk(Side.NEW.server) : () -> {};
        records.put(ANN + 10, employee(history(1))).expect(201);
        LinkEnd old = new LinkEnd(this, Side.OLD);
        old.refuseToClose();

        Runnable mend = lose(loss, restore);
        awaitStatus("the load has met the loss", status -> !status.notes().isEmpty());
        records.put(ANN, employee(history(2))).expect(201);
        application.inTransaction(BOB, insert(BOB, history(3)));
        sql.run("DELETE FROM employees WHERE id = " + CAROL);

        assertThat(awaitBlocker("suspended").message()).contains("each write has one copy");
        assertThat(refused("cutover").codes()).contains("suspended");
        assertThat(records.list()).isNotEmpty();

        mend.run();
        awaitRestAt(Phase.VERIFIED);
        old.closeAgain();
        expectPayInBothStores(ANN, "2");
        expectPayInBothStores(BOB, "3");
        expectPayInBothStores(CAROL);
        expectPayInBothStores(ANN + 10, "1");
        assertThat(operator.run("history", migration).output()).contains("suspend", "caught up");
        awaitStatus("the plain SQL is forgotten", status -> status.blockers().isEmpty());
        run("cutover");
        expectPromisesKept(Layouts.BOTH);
    }

    @Test
    void aStoreWhoseLooksHangIsNotSuspendedWhileItAnswersPings() {
        start("--wait");
        SqlSession holder = session(Side.NEW);
        SqlSession observer = session(Side.NEW);
        holder.run("BEGIN; LOCK switchbackmv_" + DATASET + ".fences");

        String overdue = "SELECT 1 FROM pg_stat_activity WHERE " + holder.pid()
                + " = ANY (pg_blocking_pids(pid)) AND query_start < now() - interval '5 s'";
        await(
                "a look has waited for longer than a silent store is given",
                () -> !observer.texts(overdue).isEmpty());

        assertThat(operator.run("history", migration).output()).doesNotContain("suspend");
        holder.run("COMMIT");
    }

    @Test
    void theWritesInFlightAreAcknowledgedThoughAnOpenTransactionHoldsTheFence() {
        start("--paused");
        awaitRestAt(Phase.BACKFILL);
        WrappedSql application = wrapped(Side.values());
        SqlSession batchJob = openTransaction(insert(CAROL, history(3)));

        cluster.freeze(Side.NEW.server);
        CompletableFuture<Void> bySql = inBackground(() -> application.inTransaction(BOB, insert(BOB, history(2))));
        records.put(ANN, employee(history(1))).expect(201);
        bySql.join();
        assertThat(payByRouter(BOB)).containsExactly("2");

        batchJob.run("COMMIT");
        cluster.thaw(Side.NEW.server);
        awaitStatus(
                "it has caught up, though paused",
                status -> status.notes().stream().noneMatch(note -> note.contains("one copy")));
        expectPayInBothStores(ANN, "1");
        expectPayInBothStores(BOB, "2");
        expectPayInBothStores(CAROL, "3");
    }

    @Test
    void anOldStoreThatIsRestoredMeanwhileStaysClosedUntilTheNewOneHasGivenBackWhatBothHad() {
        start("--wait");
        records.put(ANN, employee(history(1))).expect(201);
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        records.put(ANN, employee(history(2))).expect(200);
        cluster.freeze(Side.NEW.server);
        putUntilAcknowledged(BOB, 1);

        restore.run();
        cluster.restartWhatIsDown();
        awaitStatus("status says why", status -> status.blockers().toString().contains("has restarted since"));
        records.get(ANN).expect(503);

        cluster.thaw(Side.NEW.server);
        assertThat(firstAnswer(() -> records.get(ANN)).json().findValuesAsString("gross"))
                .containsExactly("2");
        awaitStatus(
                "the suspension is over, and only the write that it may have lost is noted",
                status -> !status.busy()
                        && status.notes().size() == 1
                        && status.notes().getFirst().contains("that its disk lacks are lost"));
    }

    @Test
    void withTheControllersAwayNoWriteIsAcknowledgedWithOneCopy() {
        start("--wait");
        cluster.freeze(CONTROLLERS);
        cluster.freeze(Side.NEW.server);
        assertThat(records.put(ANN, employee(history(1))).status()).isIn(503, 504);

        cluster.thaw(CONTROLLERS);
        putUntilAcknowledged(ANN, 2);
        run("rollback", "--all", "--detach");
        cluster.thaw(Side.NEW.server);
        assertThat(payByRouter(ANN)).containsExactly("2");
    }

    @Test
    void aColumnThatIsAddedMeanwhileIsCarriedByAnAmendmentAfterwards() {
        start("--wait");
        cluster.kill(Side.NEW.server);
        putUntilAcknowledged(ANN, 1);
        cluster.shards().execute("ALTER TABLE employees ADD nickname text");
        sql.run("UPDATE employees SET nickname = 'Annie' WHERE id = " + ANN);
        putUntilAcknowledged(BOB, 2);

        cluster.restartWhatIsDown();
        awaitStatus(
                "it has caught up",
                status -> status.blockers().stream()
                        .noneMatch(blocker -> blocker.code().equals("suspended")));
        run("amend");
        awaitRestAt(Phase.VERIFIED);
        assertThat(session(Side.NEW).texts("SELECT nickname FROM employees WHERE id = " + ANN))
                .containsExactly("Annie");
        expectPayInBothStores(BOB, "2");
    }

    /** Gives the step that brings the store back. */
    private Runnable lose(Loss loss, Runnable restore) {
        switch (loss) {
            case KILLED -> cluster.kill(Side.NEW.server);
            case OLD_DISK -> restore.run();
            case EMPTY_DISK -> cluster.destroy(Side.NEW.server);
            case PAUSED -> {
                cluster.freeze(Side.NEW.server);
                return () -> cluster.thaw(Side.NEW.server);
            }
            case READ_ONLY, FULL_DISK -> {
                Refusal refusal = Refusal.valueOf(loss.name());
                Refusal.administer(cluster, Side.NEW, refusal.cause);
                return () -> Refusal.administer(cluster, Side.NEW, refusal.cure);
            }
        }
        return cluster::restartWhatIsDown;
    }
}
