package dev.switchback.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.data.Operation;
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
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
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
                writeUnsettled(true, LAST_KEY, null);
            });
            world.network.trap("divide", (_, _) -> restore.run());

            followAdviceUntil(MigrationStatus.Phase.VERIFIED);

            assertThat(run.reached).contains("log readmit");
            assertThat(next.rows(Items.NEW)).isEqualTo(old.rows(Items.OLD));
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
    void contractEndsThoughBothStoresRestartOverAWriteThatTheOldOneRejects() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.WINDOW);
            world.network.before("close", () -> {
                writeUnsettled(false, LAST_KEY, Items.ONLY_NEW);
                old.restart();
                next.restart();
            });

            followAdviceUntil(MigrationStatus.Phase.CONTRACTED);

            assertThat(run.reached).contains("land fails: " + StoreException.CANNOT_TAKE_BACK);
            assertThat(next.rows(Items.NEW)).containsEntry(LAST_KEY, Items.ONLY_NEW);
        });
    }

    @Test
    void aHandoffCarriesOverAWriteThatCommitsJustBeforeTheClose() {
        play(() -> {
            followAdviceUntil(MigrationStatus.Phase.VERIFIED);
            world.network.before("close", () -> writeUnsettled(true, LAST_KEY, "late"));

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

    /** A null value is a delete. */
    private void writeUnsettled(boolean inOld, int key, String value) {
        DatasetOrders orders = world.orders();
        Side side = world.stores.driver().openSide(orders, 0, inOld);
        Operation write = new Operation(
                value == null ? Operation.Kind.DELETE : Operation.Kind.PUT,
                Items.key(key),
                side.fences().read().orElseThrow().fences().getFirst().epoch(),
                value == null ? null : Items.record(key, value),
                null,
                null);
        side.shard().authority().write(List.of(write), Duration.ZERO);
        assertThat((inOld ? old.rows(Items.OLD) : next.rows(Items.NEW)).get(key))
                .isEqualTo(value);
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
        run.scheduler
                .run(() -> {
                    world = new World(run, new World.Shape(1, 1, 1, 0, null, WhenDown.WAIT), new MemoryStores());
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
