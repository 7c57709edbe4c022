package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.sql.Connection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Old shards are lost in a window of two weeks, and an approver lets the new store go on without them. */
class WayForwardIT extends MoveScenario {
    private static final String[] OLD_SHARDS = {"main-0", "main-1"};

    /** A shape that is not lent again, since the old shards keep what the move made. */
    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(Cluster.SHARDS, 1, 2, Map.of(Side.NEW.store, 1));
    }

    @Override
    String plan() {
        return super.plan().replace("reversible_for: 1s", "reversible_for: 14d");
    }

    @AfterEach
    void bringEveryServerBack() {
        cluster.restartWhatIsDown();
    }

    @Test
    void oneOldShardDiesUnderLoadWithACommitInDoubt() {
        cutOver();
        startLoad();
        LinkEnd old = new LinkEnd(this, Side.OLD);
        SqlSession hold = old.holdLanding(ANN);
        CompletableFuture<Void> writer =
                inBackground(() -> records.put(ANN, employee(history(2))).expect(504));
        old.awaitBlockedBy(hold);
        cluster.kill("main-0");
        writer.join();

        assertThat(refused("contract", "--yes").codes()).contains("window_open");
        assertThat(refused("approve", "--end-window", "--without-old-store").codes())
                .containsExactly("not_verified_since_cutover");
        run("verify", "--no-wait");
        awaitApproval();
        run("contract", "--yes");

        assertThat(payIn(Side.NEW, ANN)).containsExactly("1");
        putUntilAcknowledged(ANN, 3);
        assertThat(session(1).text("SELECT to_regclass('employees') IS NULL")).isEqualTo("t");
        cluster.restartWhatIsDown();
        expectOldShardToTakeNoWrite();
        letWritesThrough();
        assertThat(load.check(Layouts.NEW)).isEmpty();
    }

    @Test
    void everyOldShardHangsWithACommitPreparedAndReturnsDuringTheContract() {
        cutOver();
        SqlSession next = session(Side.NEW);
        next.run("CREATE TABLE receipts (id int)");
        LinkEnd old = new LinkEnd(this, Side.OLD);
        SqlSession hold = old.holdLanding(ANN);
        SqlSession application = wrapped(Side.values()).begin(ANN, Connection.TRANSACTION_SERIALIZABLE);
        application.run("UPDATE employees SET pay_history = '%s' WHERE id = %d".formatted(history(2), ANN));
        application.run("INSERT INTO receipts VALUES (1)");
        CompletableFuture<Void> commit =
                inBackground(() -> assertThatThrownBy(application::commit).isInstanceOf(RuntimeException.class));
        // A commit that meets the silence before its landing is refused, and leaves nothing prepared.
        old.awaitBlockedBy(hold);
        cluster.freeze(OLD_SHARDS);
        try {
            commit.join();
            assertThat(next.texts("SELECT gid FROM pg_prepared_xacts")).hasSize(1);
            assertThat(awaitBlocker("old_store_lost").next()).contains("--without-old-store");
            awaitApproval();
            run("contract", "--yes", "--no-wait");
            await(
                    "the commit is dropped",
                    () -> next.texts("SELECT gid FROM pg_prepared_xacts").isEmpty());
        } finally {
            cluster.thaw(OLD_SHARDS);
        }
        hold.run("ROLLBACK");

        awaitRestAt(Phase.CONTRACTED);
        assertThat(payIn(Side.NEW, ANN)).containsExactly("1");
        assertThat(next.texts("TABLE receipts")).isEmpty();
        putUntilAcknowledged(ANN, 3);
        expectOldShardToTakeNoWrite();
    }

    @Test
    void theOldShardsComeBackEmptyAndTheNewServerRestarts() {
        cutOver();
        cluster.destroy("main-0");
        cluster.destroy("main-1");
        cluster.kill(Side.NEW.server);
        assertThat(refused("approve", "--end-window", "--without-old-store").codes())
                .containsExactly("new_store_unseen");

        cluster.restartWhatIsDown();
        awaitApproval();
        run("contract", "--yes");

        assertThat(firstAnswer(() -> records.get(ANN)).expect(200).json().findValuesAsString("gross"))
                .containsExactly("1");
        putUntilAcknowledged(ANN, 2);
    }

    @Test
    void aLinkThatARestartHasTiedToALostOneGoesOnWithIt() {
        cutOver();
        putUntilAcknowledged(ANN + 1, 2);
        cluster.destroy("main-0");
        cluster.kill(Side.NEW.server);
        cluster.restartWhatIsDown();

        awaitApproval();
        assertThat(operator.run("contract", migration, "--yes").output()).contains("without main-0, main-1");

        assertThat(payIn(Side.NEW, ANN + 1)).containsExactly("2");
        putUntilAcknowledged(ANN, 3);
        putUntilAcknowledged(ANN + 1, 3);
        assertThatThrownBy(() -> session(1).run(insert(BOB + 1, history(4))))
                .hasMessageContaining("not open as the authority");
    }

    @Test
    void aNewStoreThatGoesBackToAnEarlierDiskStaysClosed() {
        cutOver();
        Runnable goBack = cluster.snapshotDisk(Side.NEW.server);
        SqlSession next = session(Side.NEW);
        putUntilAcknowledged(ANN, 2);
        await("the write is marked", () -> next.text("""
                SELECT max(in_new) >= (SELECT max(place) FROM switchbackmv_employees.journal WHERE link = 0)
                FROM switchbackmv_employees.marks WHERE link = 0""").equals("t"));
        run("verify");
        cluster.kill(OLD_SHARDS);
        awaitApproval();
        SqlSession hold = new LinkEnd(this, Side.NEW).holdFence();
        run("contract", "--yes", "--no-wait");
        new LinkEnd(this, Side.NEW).awaitBlockedBy(hold);

        goBack.run();
        cluster.restartWhatIsDown();

        awaitStatus("the disk is doubted", status -> status.toString().contains("the new store is back on a disk"));
        records.get(ANN).expect(503);
        run("resume", "--accept-disks");
        awaitRestAt(Phase.CONTRACTED);
        putUntilAcknowledged(ANN, 3);
        expectOldShardToTakeNoWrite();
    }

    private void cutOver() {
        records.put(ANN, employee(history(1))).expect(201);
        startWithAuthority(Side.NEW);
    }

    private void awaitApproval() {
        await(
                "the approval is given",
                () -> operator.attempt("approve", migration, "--end-window", "--without-old-store")
                                .exitCode()
                        == 0);
    }

    private void expectOldShardToTakeNoWrite() {
        assertThatThrownBy(() -> session(0).run(insert(BOB, history(4))))
                .hasMessageContaining("not open as the authority");
    }
}
