package dev.switchback.core;

import static dev.switchback.core.MoveScenario.MOVE;
import static dev.switchback.core.Scenario.DATASET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.State;
import dev.switchback.core.status.MigrationStanding;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seeded run of a move, whose servers die and restart, and whose agents work from old orders and report late. It
 * judges each step by what the model servers hold, and never by the gates' code.
 */
final class MoveSimulation {
    /** What some runs must reach, or the properties prove little. */
    enum Branch {
        CONTRACTED,
        ROLLED_BACK,
        CUTOVER_DECLINED,
        DETACH,
        DETACHED,
        OLD_STORE_RESTARTED,
        DETACH_REFUSED,
        DETACH_LIFTED,
        VOUCHED_AFTER_DETACH,
        READMITTED_ALONE,
        REATTACHED,
        SUSPEND,
        CATCH_UP,
        READMIT_DURING_A_SUSPENSION,
        ROLLBACK_AS_READMIT,
        LOOK_OF_AN_EARLIER_SHAPE
    }

    private static final Duration LIMIT = Duration.ofSeconds(30);

    final MoveScenario world = MoveScenario.adopted();
    final Set<Branch> reached = new HashSet<>();

    private final Scenario rules = world.rules;
    private final Random random;
    private final int faultsPerThousand;
    private final WhenDown whenDown;
    private final Command start;
    private final List<ShardReport> looks = new ArrayList<>();
    private final List<DatasetOrders> ordersSeen = new ArrayList<>(List.of(rules.orders()));

    /** The runs of old servers that an operator has vouched for, by saying so after they began. */
    private final Set<String> vouched = new HashSet<>();

    MoveSimulation(long seed) {
        random = new Random(seed);
        faultsPerThousand = 2 + random.nextInt(30);
        whenDown = seed % 4 == 0 ? WhenDown.WAIT : WhenDown.SUSPEND;
        start = MoveScenario.start(whenDown, LIMIT);
    }

    void step() {
        State before = rules.state;
        DatasetOrders was = rules.orders();
        int dice = random.nextInt(100);
        if (random.nextInt(1000) < faultsPerThousand) {
            fault();
        } else if (dice < 10) {
            command(nextCommand());
        } else if (dice < 65) {
            agentStep();
        } else {
            deliver();
        }
        DatasetOrders orders = rules.orders();
        if (!orders.equals(was)) {
            ordersSeen.add(orders);
            checkOrders(was, orders);
        }
        Invariants.checkViews(before, rules.state);
    }

    /** Ends the faults, gives the one answer that only an operator can, and notes the milestones that the run passed. */
    void finish() {
        Stream.concat(world.main.stream(), world.leave.stream())
                .filter(server -> !server.up)
                .forEach(world::restart);
        world.settle().hear(Duration.ofHours(1));
        if (rules.state.migrating(MOVE).isPresent()
                && Scenario.codes(world.status().blockers()).contains("old_store_restarted")) {
            world.run(MoveScenario.VOUCH).settle().hear(Duration.ofHours(1));
        }
        if (rules.orders().migration() != null
                && rules.orders().migration().stage() == MigrationOrders.Stage.MIRRORING) {
            assertThat(world.run(MoveScenario.DETACH).settle().status().phase())
                    .as("a healthy move can be detached with no statement")
                    .isEqualTo(MigrationStatus.Phase.DETACHED);
        }
        List<String> actions = rules.state.audit().history(null).entries().stream()
                .filter(entry -> entry.actor().equals(Draft.CONTROLLER))
                .map(entry -> entry.action().toUpperCase(Locale.ROOT))
                .toList();
        Stream.of(Branch.values())
                .filter(branch -> actions.contains(branch.name()))
                .forEach(reached::add);
    }

    private void fault() {
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> world.restart(pick(world.main));
            case 3, 4 ->
                world.leave.stream()
                        .filter(server -> !server.up || random.nextBoolean())
                        .forEach(world::restart);
            case 5 -> world.kill(pick(world.leave));
            case 6 -> world.hear(random.nextBoolean() ? LIMIT : WhenDown.SUSPEND_AFTER);
            default -> {
                if (rules.orders().migration() != null
                        && rules.orders().migration().stage() == MigrationOrders.Stage.MIRRORING) {
                    pick(world.links()).faults = List.of(ModelShard.MISFIT);
                }
            }
        }
    }

    /** Mostly the step that leads on, so that runs get far; otherwise any. */
    private Command nextCommand() {
        if (rules.state.migrating(MOVE).isEmpty()) {
            return pick(List.of(start, start, start, MoveScenario.ABANDON));
        }
        if (random.nextInt(8) == 0) {
            return pick(List.of(
                    MoveScenario.ROLLBACK,
                    MoveScenario.ROLLBACK,
                    MoveScenario.DETACH,
                    MoveScenario.rollback(true, random.nextBoolean(), random.nextBoolean()),
                    new Command.Cutover(MOVE, 1 + random.nextInt(99)),
                    MoveScenario.CONTRACT));
        }
        if (Scenario.codes(world.status().blockers()).contains("old_store_restarted")) {
            return pick(List.of(MoveScenario.VOUCH, MoveScenario.DETACH, start));
        }
        return switch (String.valueOf(new MigrationStanding(rules.state.dataset(DATASET)).nextCommand(false))) {
            case "switchback start FILE" -> start;
            case "switchback repair move" -> new Command.Repair(MOVE, MigrationOrders.RepairSource.AUTHORITY);
            case "switchback cutover move" -> MoveScenario.CUTOVER;
            case "switchback verify move" -> new Command.Verify(MOVE);
            case "switchback approve move" -> new Command.Approve(MOVE);
            default -> MoveScenario.CONTRACT;
        };
    }

    private void command(Command command) {
        DatasetOrders was = rules.orders();
        boolean lifted = was.migration() != null
                && rules.state.dataset(DATASET).running().detachAgain() != null;
        Outcome outcome = rules.send(rules.request(command));
        if (outcome instanceof Outcome.Refused(Problem problem) && command instanceof Command.Rollback rollback) {
            assertThat(problem.code()).isIn("contracted", "no_such_migration", "old_store_restarted");
            if (problem.code().equals("old_store_restarted")) {
                assertThat(rollback.all() || rollback.detach()).isTrue();
                assertThat(rollback.oldStoreLostNothing()).isFalse();
                reached.add(Branch.DETACH_REFUSED);
            }
        } else if (command instanceof Command.Rollback rollback && was.migration() != null) {
            boolean raised = !rules.orders().shards().equals(was.shards());
            if (rollback.oldStoreLostNothing()) {
                world.main.forEach(server -> vouched.add(server.boot()));
                if (raised && lifted) {
                    reached.add(Branch.VOUCHED_AFTER_DETACH);
                }
            } else if (raised
                    && command.equals(MoveScenario.ROLLBACK)
                    && raisedLinks(was, rules.orders())
                            .anyMatch(link -> rules.orders().shards().get(link).readmit())) {
                reached.add(Branch.ROLLBACK_AS_READMIT);
            }
        }
    }

    private void agentStep() {
        DatasetOrders orders = recent(ordersSeen, 3);
        int number = random.nextInt(orders.shards().size());
        ModelLink link = orders.migration() == null ? null : world.links(orders).get(number);
        boolean wasDetached = link != null && link.detached;
        Epoch held = link == null ? null : link.epoch;
        world.step(orders, number);
        if (link != null && link.detached && link.epoch.isAfter(held)) {
            assertThat(!link.inDoubt || wasDetached || vouched.contains(link.old.boot()))
                    .as("an old server that may have lost writes is opened alone only on an operator's word")
                    .isTrue();
            if (link.inDoubt && wasDetached && !vouched.contains(link.old.boot())) {
                reached.add(Branch.READMITTED_ALONE);
            }
            link.inDoubt = false;
        }
        if (link != null && link.suspended && link.epoch.isAfter(held)) {
            if (link.open) {
                assertThat(link.inDoubt && !wasDetached)
                        .as("an old server that may have lost writes never goes on without the new one unasked")
                        .isFalse();
                link.inDoubt = false;
                assertThat(link.served || (whenDown == WhenDown.WAIT && !link.followsADetach(orders.migration())))
                        .as(
                                "a store is suspended only to end a detach, or if it has never served and the plan allows it")
                        .isFalse();
            } else {
                reached.add(Branch.READMIT_DURING_A_SUSPENSION);
            }
        }
        looks.add(world.look(orders, number));
    }

    private void deliver() {
        if (random.nextInt(10) == 0) {
            world.tick();
        } else if (!looks.isEmpty()) {
            List<ShardReport> batch = Stream.generate(() -> recent(looks, random.nextInt(4) > 0 ? 6 : 120))
                    .limit(6)
                    .toList();
            if (batch.stream().anyMatch(look -> rules.orders().shapedAt().isAfter(look.ordersEpoch()))) {
                reached.add(Branch.LOOK_OF_AN_EARLIER_SHAPE);
            }
            rules.input(new Input.Observe(batch, Map.of()));
        }
    }

    private void checkOrders(DatasetOrders was, DatasetOrders orders) {
        assertThat(orders.shards()).hasSize(orders.slicing().routedShards());
        if (was.migration() == null) {
            return;
        }
        List<ModelLink> links = world.links(was);
        if (orders.migration() == null) {
            boolean contracted = was.migration().stage() == MigrationOrders.Stage.CONTRACTING;
            assertThat(orders.store().name()).isEqualTo(contracted ? "leave" : "main");
            assertThat(links)
                    .as("a move ends only once no link needs the other store")
                    .allMatch(link -> link.alone && link.detached != contracted);
        } else if (was.migration().stage() == MigrationOrders.Stage.DETACHED
                && orders.migration().stage() == MigrationOrders.Stage.MIRRORING) {
            assertThat(orders.migration().layout())
                    .as("the new store keeps its records")
                    .isEqualTo(was.migration().layout());
            assertThat(orders.shards()).as("a detach ends in a suspension").allMatch(ShardOrders::suspension);
            reached.add(Branch.REATTACHED);
        } else {
            raisedLinks(was, orders)
                    .filter(link -> !orders.shards().get(link).readmit()
                            && !orders.shards().get(link).suspension())
                    .forEach(link -> {
                        assertThat(links.get(link).open
                                        && links.get(link)
                                                .epoch
                                                .equals(was.shards().get(link).epoch()))
                                .as("a handoff or contract overtakes nothing")
                                .isTrue();
                        assertThat(links.get(link).verified).isTrue();
                        assertThat(links.get(link).suspended)
                                .as("no step leads to a store that lacks writes")
                                .isFalse();
                    });
        }
    }

    private static IntStream raisedLinks(DatasetOrders was, DatasetOrders orders) {
        return IntStream.range(0, orders.shards().size())
                .filter(link -> orders.shards()
                        .get(link)
                        .epoch()
                        .isAfter(was.shards().get(link).epoch()));
    }

    private <T> T recent(List<T> items, int few) {
        return Simulation.recent(random, items, few);
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
