package dev.switchback.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.simulator.fibers.Scheduler;
import dev.switchback.simulator.stores.Items;
import dev.switchback.simulator.stores.MemoryStores;
import dev.switchback.simulator.stores.Server;
import dev.switchback.stores.api.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Schedules that seeds found or missed, written out, because any change to the agent changes what a seed means. */
class FoundSchedulesTest {
    private static final int LAST_KEY = 34;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Run run = new Run(1);
    private World world;
    private Operator operator;
    private Server old;
    private Server next;
    private Runnable restore;

    @BeforeEach
    void strikeOnlyAsWritten() {
        run.calm = true;
    }

    @Test
    void theCopyCoversALastRecordWhoseDeleteARestoreTakesBack() {
        play(() -> {
            world.network.before("survey", () -> {
                restore = old.backup();
                writeUnsettled(LAST_KEY, null);
            });
            world.network.trap("divide", (_, _) -> restore.run());

            followAdviceUntil(MigrationStatus.Phase.VERIFIED);

            assertThat(run.reached).contains("log readmit");
            assertThat(next.rows(Items.NEW)).isEqualTo(old.rows(Items.OLD));
        });
    }

    @Test
    void aNewStoreThatWasNeverReportedOpenStillReadmitsTheOldOne() {
        play(WhenDown.SUSPEND, () -> {
            world.network.trap("attach", (_, _) -> next.restart());
            world.network.before("resume", () -> run.scheduler.sleep(Duration.ofSeconds(1)));
            world.network.trap("resume", (_, _) -> world.network.trap("endReadmit", (_, _) -> old.restart()));

            operator.followAdvice();

            awaitVerdict();
            assertThat(run.reached).contains("log suspend", "log readmit");
        });
    }

    @Test
    void aRepairTakesNoDeleteFromAStoreThatHasLostItsCopy() {
        play(() -> {
            world.network.trap("divide", (_, _) -> restore = next.backup());
            operator.followAdvice();
            awaitVerdict();
            Map<Integer, String> before = old.rows(Items.OLD);
            // The chunk's range has been read by then. The call is held until the restored store has been readmitted.
            world.network.before("digest", () -> {
                restore.run();
                world.network.before("copyIn", () -> run.scheduler.sleep(Duration.ofSeconds(1)));
                await(() -> run.reached.contains("log readmit")
                        && world.control.dataset().shards().getFirst().reported());
            });

            operator.give(new Command.Repair(Items.MIGRATION, MigrationOrders.RepairSource.NEW));

            await(() -> run.reached.contains("hashes"));
            awaitVerdict();
            assertThat(old.rows(Items.OLD)).isEqualTo(before);
            assertThat(next.rows(Items.NEW)).isEqualTo(before);
        });
    }

    @Test
    void contractEndsThoughARestoredOldStoreCannotTakeAWriteBack() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            restore = old.backup();
            old.widen();
            loseCommit(Items.ONLY_NEW);
            await(() -> Items.ONLY_NEW.equals(next.rows(Items.NEW).get(LAST_KEY)));
            world.network.before("close", restore);

            followAdviceUntil(MigrationStatus.Phase.CONTRACTED);

            assertThat(run.reached).contains("log readmit");
            assertThat(next.rows(Items.NEW)).containsEntry(LAST_KEY, Items.ONLY_NEW);
        });
    }

    @Test
    void aRollbackFirstGivesTheNewStoreTheCommitThatItHasLost() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            world.network.before("close", () -> loseCommit("late"));
            world.network.before("open", () -> assertThat(next.rows(Items.NEW)).containsEntry(LAST_KEY, "late"));

            operator.give(new Command.Rollback(Items.MIGRATION, false, false, false, false, false));

            awaitVerdict();
            await(() -> operator.status().notes().toString().contains("has lost a commit"));
        });
    }

    @Test
    void noMarkPassesACommitThatARestartThenLoses() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            await(() -> !operator.status().busy());
            holdAfterLanding("unmarked", () -> {
                run.scheduler.sleep(Duration.ofSeconds(3));
                next.restart();
            });

            await(() -> "unmarked".equals(next.rows(Items.NEW).get(LAST_KEY)));
        });
    }

    @Test
    void aListShowsNoWriteBeforeAReadByKeyWould() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            Client client = new Client(world, new Router(run, "router", world.control));
            world.registers.get(LAST_KEY).write("held");

            holdAfterLanding("held", () -> {
                client.list(LAST_KEY);
                assertThat(client.get(LAST_KEY)).isTrue();
            });

            assertThat(run.reached).doesNotContain("list served");
            client.list(LAST_KEY);
            assertThat(run.reached).contains("list served");
        });
    }

    @Test
    void theNewStoreAnswersNothingThatTheOldOneDoesNotVouchFor() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            Route route = world.orders().shards().getFirst().routes().getFirst();
            List<DataReply> replies = new ArrayList<>();
            world.network.before(
                    "beginReadmit",
                    () -> Stream.of(
                                    new Operation(
                                            Operation.Kind.GET, Items.key(LAST_KEY), route.epoch(), null, null, null),
                                    new Operation(Operation.Kind.DELETE, Items.key(1), route.epoch(), null, null, null),
                                    put(route, "fits"),
                                    put(route, Items.ONLY_OLD))
                            .forEach(operation -> replies.add(send(route, operation))));

            old.restart();

            await(() -> replies.size() == 4);
            assertThat(replies)
                    .extracting(reply -> reply instanceof DataReply.Failed failed
                            ? failed.problem().code()
                            : "")
                    .containsOnly(Blocker.MIRROR_UNAVAILABLE);
            assertThat(next.rows(Items.NEW)).isEqualTo(old.rows(Items.OLD));
        });
    }

    @Test
    void writesOfOneRecordShareACommitAndOnlyTheOneThatTheOldStoreRefusesFails() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            Route route = world.orders().shards().getFirst().routes().getFirst();
            List<Integer> statuses = new ArrayList<>();
            world.network.before("landSealed", () -> run.scheduler.sleep(Duration.ofMillis(100)));
            for (int i = 0; i < 24; i++) {
                Operation put = put(route, (i == 12 ? Items.ONLY_NEW : "v") + i);
                run.start("client", () -> {
                    DataReply reply = send(route, put);
                    statuses.add(
                            reply instanceof DataReply.Failed failed
                                    ? failed.problem().status()
                                    : 200);
                });
            }

            await(() -> statuses.size() == 24);

            assertThat(statuses).containsOnly(200, 422).containsOnlyOnce(422);
            assertThat(run.timeline.lines())
                    .filteredOn(line -> line.contains(": commit "))
                    .hasSizeBetween(1, 8);
            assertThat(old.versionOf(LAST_KEY).counter()).isEqualTo(23);
            assertThat(next.rows(Items.NEW)).isEqualTo(old.rows(Items.OLD));
        });
    }

    @Test
    void aHandoffCarriesOverAWriteThatCommitsJustBeforeTheClose() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.VERIFIED);
            world.network.before("close", () -> writeUnsettled(LAST_KEY, "late"));

            followAdviceUntil(MigrationStatus.Phase.WINDOW);

            assertThat(next.rows(Items.NEW)).containsEntry(LAST_KEY, "late");
        });
    }

    @Test
    void contractEndsThoughItsStepArrivesAfterAReadmitWasOrdered() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            world.network.before("contract", () -> {
                old.restart();
                await(() -> run.reached.contains("log readmit"));
            });
            // So that the agent's next step starts from a look which has found the new store alone.
            world.network.trap("contract", (_, _) -> run.scheduler.sleep(Duration.ofSeconds(1)));

            followAdviceUntil(MigrationStatus.Phase.CONTRACTED);

            assertThat(run.reached).contains("log readmit");
        });
    }

    @Test
    void contractIsRefusedWhileNoAgentCouldTellOfARestore() {
        play(() -> {
            reachContractWithAnEarlyBackup();
            world.hosts.forEach(host -> host.pauseUntil(run.nanosAfter(Duration.ofSeconds(10))));
            run.scheduler.sleep(Duration.ofSeconds(1));
            restore.run();

            operator.give(new Command.Contract(Items.MIGRATION));

            assertThat(operator.hasContracted()).isFalse();
            assertThat(run.reached).contains("refused not_seen");
            Map<Integer, String> before = old.rows(Items.OLD);
            await(() -> run.reached.contains("log readmit"));
            followAdviceUntil(MigrationStatus.Phase.CONTRACTED);
            assertThat(next.rows(Items.NEW)).isEqualTo(before);
        });
    }

    @Test
    void aRestoreAfterContractIsMendedByTheLaterDiskThatStatusAsksFor() {
        play(() -> {
            reachContractWithAnEarlyBackup();
            Map<Integer, String> before = old.rows(Items.OLD);
            Runnable later = next.backup();
            world.network.before("close", restore);

            operator.give(new Command.Contract(Items.MIGRATION));

            await(() -> operator.status().toString().contains("no longer holds every record"));
            assertThat(operator.status().toString()).contains("a later disk").doesNotContain("rollback --all");
            later.run();
            followAdviceUntil(MigrationStatus.Phase.CONTRACTED);
            assertThat(next.rows(Items.NEW)).isEqualTo(before);
        });
    }

    private void reachContractWithAnEarlyBackup() throws InterruptedException {
        world.network.trap("divide", (_, _) -> restore = next.backup());
        followAdviceUntil(MigrationStatus.Phase.WINDOW);
        while (!String.valueOf(operator.status().next()).contains("switchback contract")) {
            operator.followAdvice();
            run.sleep(200, 400);
        }
        run.scheduler.sleep(Items.WINDOW);
    }

    private static Operation put(Route route, String value) {
        return new Operation(
                Operation.Kind.PUT, Items.key(LAST_KEY), route.epoch(), Items.record(LAST_KEY, value), null, null);
    }

    private DataReply send(Route route, Operation operation) {
        DataRequest request = new DataRequest(Items.DATASET, 0, List.of(operation), route.authority());
        return world.hosts.getFirst().call(agent -> agent.serve(request));
    }

    private void loseCommit(String value) {
        holdAfterLanding(value, () -> {});
    }

    /** Its holder does this between the landing and the commit, and then dies. */
    private void holdAfterLanding(String value, Runnable meanwhile) {
        next.transact(new Server.Work(0, Items.NEW, LAST_KEY, value, false), held -> {
            Side ofOld = world.stores.driver().openSide(world.orders(), 0, true);
            assertThat(ofOld.decisions().land(held.sealed())).isEqualTo(Verdict.Yes.CONFIRMED);
            meanwhile.run();
        });
    }

    /** In the old store. A null value is a delete. */
    private void writeUnsettled(int key, String value) {
        DatasetOrders orders = world.orders();
        Side side = world.stores.driver().openSide(orders, 0, true);
        Operation write = new Operation(
                value == null ? Operation.Kind.DELETE : Operation.Kind.PUT,
                Items.key(key),
                side.fences().read().orElseThrow().fences().getFirst().epoch(),
                value == null ? null : Items.record(key, value),
                null,
                null);
        side.shard().authority().write(List.of(write), Duration.ZERO);
        assertThat(old.rows(Items.OLD).get(key)).isEqualTo(value);
    }

    private void followAdviceUntil(MigrationStatus.Phase phase) throws InterruptedException {
        long deadline = run.nanosAfter(PATIENCE);
        do {
            assertThat(run.scheduler.nanos()).as("the time to reach %s", phase).isLessThan(deadline);
            operator.followAdvice();
            run.sleep(200, 400);
        } while (operator.status().phase() != phase);
    }

    private void awaitVerdict() {
        await(() -> operator.status().phase() == MigrationStatus.Phase.VERIFIED);
    }

    private void await(BooleanSupplier condition) {
        assertThat(run.scheduler.await(condition, PATIENCE)).isTrue();
    }

    /** On an adopted dataset, whose first advice is to start a move from one shard to another. */
    private void play(Scheduler.Task scenario) {
        play(WhenDown.WAIT, scenario);
    }

    private void play(WhenDown whenDown, Scheduler.Task scenario) {
        run.scheduler
                .run(() -> {
                    world = new World(run, new World.Shape(1, 1, 1, 0, null, whenDown), new MemoryStores());
                    old = world.store(true).getFirst().server;
                    next = world.store(false).getFirst().server;
                    operator = new Operator(world);
                    operator.adopt();
                    await(() -> world.control.dataset().stage() == DatasetOrders.Stage.ACTIVE);
                    scenario.run();
                })
                .ifPresent(failure -> {
                    throw new AssertionError(String.join("\n", run.timeline.lines()), failure);
                });
    }
}
