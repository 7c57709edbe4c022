package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The way back when the new store is dead or cut off, under load. */
class DetachIT extends MoveScenario {
    private static final String STALE_ROUTER = "router-1";

    private String policy = "";

    @Override
    String plan() {
        return super.plan() + SUSPENDING + policy;
    }

    @Test
    void theNewStoreIsDestroyedAndEveryAcknowledgedWriteIsServedThenAnEmptyOneTakesItsPlace() {
        startLoad();
        startAndCutOver();
        WrappedSql application = wrapped(Side.values());
        letWritesThrough();
        records.put(ANN, employee(history(1))).expect(201);
        application.inTransaction(BOB, insert(BOB, history(2)));

        cluster.destroy(Side.NEW.server);
        records.get(ANN).expect(503);
        run("rollback", "--detach");

        assertThat(status().phase()).isEqualTo(Phase.DETACHED);
        assertThat(records.get(ANN).expect(200).layout()).isEqualTo(ORIGINAL);
        assertThat(payByRouter(BOB)).containsExactly("2");
        assertThat(application.inTransaction(ANN, selectPay(ANN))).containsExactly("1");
        application.inTransaction(ANN, update(ANN, history(3)));
        assertThat(refused("cutover").codes()).contains("detached");
        letWritesThrough();
        load.checkpoint(Layouts.OLD);

        cluster.restartWhatIsDown();
        reattachAndFinish("3");
    }

    @Test
    void theNewStoreWakesAfterTheDetachAndNobodyWhoStillTrustsItReadsFromIt() {
        startLoad();
        startAndCutOver();
        records.put(ANN, employee(history(1))).expect(201);
        records.put(BOB, employee(history(1))).expect(201);
        DataRequest staleRead = readAtTheCurrentRoute(ANN);
        Records staleRouter = cluster.router(1, DATASET);
        WrappedSql staleService =
                closedAtTheEnd(new WrappedSql(cluster, List.of(staleRouter.router()), DATASET, Side.NEW));
        SqlSession reader = closedAtTheEnd(staleService.begin(ANN));
        reader.run("SELECT 1");
        SqlSession writer = closedAtTheEnd(staleService.begin(BOB));
        writer.run(update(BOB, history(99)));
        String staleAgent = cluster.agentOf("main-0");

        cluster.freeze(Side.NEW.server, staleAgent, STALE_ROUTER);
        run("rollback", "--detach");
        assertThat(putUntilAcknowledged(ANN, 2).layout()).isEqualTo(ORIGINAL);

        // With the controllers frozen, only the old store can tell the sleepers that they are behind.
        cluster.freeze(CONTROLLERS);
        cluster.thaw(Side.NEW.server);
        assertThat(new LinkEnd(this, Side.NEW).isOpen())
                .as("it takes itself for the authority")
                .isTrue();
        assertThat(payIn(Side.NEW, ANN)).containsExactly("1");
        cluster.thaw(staleAgent, STALE_ROUTER);
        for (String agent : cluster.fleet().agents()) {
            assertThat(cluster.client(List.of(agent)).post(DataRequest.PATH, staleRead, DataReply.class, PATIENCE))
                    .isNotInstanceOf(DataReply.Served.class);
        }
        assertThatThrownBy(() -> reader.texts(selectPay(ANN))).isInstanceOf(SqlSession.Failure.class);
        assertThatThrownBy(writer::commit).isInstanceOf(SqlSession.Failure.class);
        assertThatThrownBy(() -> staleService.autoCommitted(ANN, selectPay(ANN)))
                .isInstanceOf(SqlSession.Failure.class);
        assertThat(firstAnswer(() -> staleRouter.get(ANN)).expect(200).json().findValuesAsString("gross"))
                .containsExactly("2");
        cluster.thaw(CONTROLLERS);

        assertThat(payByRouter(BOB)).containsExactly("1");
        letWritesThrough();
        load.checkpoint(Layouts.OLD);
        reattachAndFinish("2");
        assertThat(payByRouter(BOB)).containsExactly("1");
    }

    @Test
    void aDetachNeedsTheOperatorsStatementOnceTheOldStoreHasRestarted() {
        startLoad();
        startAndCutOver();
        records.put(ANN, employee(history(1))).expect(201);
        cluster.freeze(Side.NEW.server);
        cluster.kill(Side.OLD.server);
        cluster.restartWhatIsDown();

        await(
                "the restart is known",
                () -> operator.attempt("rollback", migration, "--detach", "--dry-run")
                        .output()
                        .contains("has restarted"));
        assertThat(refused("rollback", "--detach").get("old_store_restarted").toString())
                .contains(Side.OLD.server, "--old-store-lost-nothing");
        records.get(ANN).expect(503);

        run("rollback", "--detach", "--old-store-lost-nothing");
        assertThat(payByRouter(ANN)).containsExactly("1");
        assertThat(operator.run("history", migration).output()).contains("lost nothing");

        cluster.kill(Side.OLD.server);
        cluster.restartWhatIsDown();
        putUntilAcknowledged(ANN, 2);
        cluster.thaw(Side.NEW.server);
        expectPromisesKept(Layouts.OLD);
    }

    @Test
    void aRemovalWaitsForAnOldServerThatIsDownSoThatItsBackupLosesNothing() {
        startAndCutOver();
        records.put(ANN, employee(history(1))).expect(201);
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        putUntilAcknowledged(ANN, 2);
        awaitRest();

        restore.run();
        awaitStatus("the loss is seen", status -> status.waiting().toString().contains(Side.OLD.server + ": "));
        assertThat(refused("rollback", "--all").codes()).containsOnly("old_store_unreachable");

        cluster.restartWhatIsDown();
        firstAnswer(() -> records.get(ANN)).expect(200);
        expectPayInBothStores(ANN, "2");
    }

    @Test
    void aDetachThatWasCommittedInIgnoranceOfARestoreWaitsForTheNewStoreAndLosesNothing() {
        startAndCutOver();
        records.put(ANN, employee(history(1))).expect(201);
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        records.put(ANN, employee(history(2))).expect(200);

        cluster.freeze("agent-0", "agent-1", Side.NEW.server);
        restore.run();
        cluster.restartWhatIsDown();
        run("rollback", "--detach", "--no-wait");
        cluster.thaw("agent-0", "agent-1");

        awaitBlocker("old_store_restarted");
        records.get(ANN).expect(503);

        cluster.thaw(Side.NEW.server);
        awaitRestAt(Phase.DETACHED);
        assertThat(payByRouter(ANN)).containsExactly("2");
    }

    @Test
    void thePlansPolicyDetachesUnaidedAndRollbackAllGivesUpOnTheDeadStore() {
        policy = "detach_after: 3s\n";
        startLoad();
        startAndCutOver();
        records.put(ANN, employee(history(1))).expect(201);

        cluster.destroy(Side.NEW.server);
        awaitRestAt(Phase.DETACHED);

        assertThat(payByRouter(ANN)).containsExactly("1");
        assertThat(operator.run("history", migration).output()).contains("detach_after");
        run("rollback", "--all", "--detach");
        assertThat(status().phase()).isEqualTo(Phase.ROLLED_BACK);
        expectPromisesKept(Layouts.OLD);
        cluster.restartWhatIsDown();
        operator.run("release", DATASET);
        assertThat(cluster.schemas().subList(0, Cluster.SHARDS)).isEqualTo(schemasAsFound.subList(0, Cluster.SHARDS));
    }

    /** What a router sends to an agent while the new store is the authority. */
    private DataRequest readAtTheCurrentRoute(long id) {
        long layout = Long.parseLong(session(Side.NEW).text("SELECT layout FROM switchback_" + DATASET + ".state"));
        Operation get = new Operation(
                Operation.Kind.GET,
                List.of(Long.toString(id)),
                records.get(id).version().epoch(),
                null,
                null,
                null);
        DataRequest read = new DataRequest(DATASET, 0, List.of(get), new LayoutId(layout));
        assertThat(cluster.client(cluster.fleet().agents()).post(DataRequest.PATH, read, DataReply.class, PATIENCE))
                .isInstanceOf(DataReply.Served.class);
        return read;
    }

    private void reattachAndFinish(String payOfAnn) {
        start("--wait");
        expectPayInBothStores(ANN, payOfAnn);
        run("cutover");
        letWritesThrough();
        load.checkpoint(Layouts.BOTH);
        finish();
        assertThat(payByRouter(ANN)).containsExactly(payOfAnn);
        expectPromisesKept(Layouts.NEW);
    }
}
