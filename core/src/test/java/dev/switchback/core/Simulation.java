package dev.switchback.core;

import static dev.switchback.core.Scenario.DATASET;
import static dev.switchback.core.Scenario.SPLIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.core.status.MigrationStanding;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A seeded run of operators, shards and routers, whose messages come late, twice and out of order. It judges each step
 * by its own record of what was sent, and never by the gates' code.
 */
final class Simulation {
    /** What some runs must reach, or the properties prove little. */
    enum Branch {
        CONTRACTED,
        ROLLED_BACK,
        RELEASED,
        READMIT,
        DECLINED,
        LATE_LOOK,
        OVERTAKING_ROLLBACK,
        ROLLBACK_AFTER_CONTRACT,
        ROUTER_ALONE_REFUSED,
        WINDOW_ALONE_REFUSED,
        APPROVAL_ALONE_REFUSED,
        DUPLICATE
    }

    private static final List<String> ROUTERS = List.of("router-0", "router-1");

    final Scenario scenario = Scenario.adopted();
    final Set<Branch> reached = new HashSet<>();

    private final Random random;
    private final List<ShardReport> looks = new ArrayList<>();
    private final List<DatasetOrders> ordersSeen = new ArrayList<>(List.of(scenario.orders()));
    private final Map<CommandRequest, Outcome> answered = new LinkedHashMap<>();
    final Map<String, Epoch> roll = new HashMap<>();
    private Instant cutoverAt = Instant.MAX;
    private long roundAfterCutover;
    private boolean approved;
    private boolean contracted;

    Simulation(long seed) {
        random = new Random(seed);
    }

    void step() {
        State before = scenario.state;
        int dice = random.nextInt(100);
        if (dice < 14) {
            command(nextCommand());
        } else if (dice < 16) {
            repeatCommand();
        } else if (dice < 54) {
            agentStep(pick(scenario.shards));
        } else if (dice < 88) {
            deliver();
        } else if (dice < 96) {
            routerStep(pick(ROUTERS));
        } else if (dice < 99) {
            scenario.pass(Scenario.WINDOW.multipliedBy(random.nextInt(4) - 1).dividedBy(2));
        } else if (random.nextBoolean()) {
            pick(scenario.shards).restart();
        } else {
            pick(scenario.shards).faults = List.of(ModelShard.MISFIT);
        }
        if (scenario.state.datasets().containsKey(DATASET) && !scenario.orders().equals(ordersSeen.getLast())) {
            ordersSeen.add(scenario.orders());
        }
        Invariants.check(before, scenario.state, scenario.shards);
    }

    /** Ends the faults, and notes the milestones that the run passed. */
    void finish() {
        scenario.settle();
        Map<String, Branch> milestones = Map.of(
                "contracted",
                Branch.CONTRACTED,
                "rolled_back",
                Branch.ROLLED_BACK,
                "released",
                Branch.RELEASED,
                "readmit",
                Branch.READMIT,
                "cutover_declined",
                Branch.DECLINED);
        scenario.actions().stream()
                .filter(milestones::containsKey)
                .map(milestones::get)
                .forEach(reached::add);
    }

    /** Mostly the step that leads on, so that runs get far; otherwise any. */
    private Command nextCommand() {
        if (scenario.state.migrating(SPLIT).isEmpty()) {
            return pick(List.of(Scenario.ADOPT, Scenario.START, Scenario.START, Scenario.RELEASE, Scenario.ROLLBACK));
        }
        if (random.nextInt(4) == 0) {
            return pick(List.of(
                    Scenario.CONTRACT,
                    Scenario.CONTRACT,
                    Scenario.APPROVE,
                    Scenario.VERIFY,
                    Scenario.CUTOVER,
                    Scenario.ROLLBACK,
                    new Command.Cutover(SPLIT, 1 + random.nextInt(99)),
                    new Command.Rollback(
                            SPLIT, random.nextBoolean(), random.nextBoolean(), random.nextBoolean(), false, false),
                    new Command.Pause(SPLIT),
                    new Command.Resume(SPLIT)));
        }
        return switch (String.valueOf(new MigrationStanding(scenario.state.dataset(DATASET)).nextCommand(false))) {
            case "switchback resume split" -> new Command.Resume(SPLIT);
            case "switchback repair split" -> Scenario.REPAIR;
            case "switchback cutover split" -> Scenario.CUTOVER;
            case "switchback verify split" -> Scenario.VERIFY;
            case "switchback approve split" -> pick(List.of(Scenario.APPROVE, Scenario.CONTRACT));
            default -> Scenario.CONTRACT;
        };
    }

    private void command(Command command) {
        State before = scenario.state;
        CommandRequest request = scenario.request(command);
        Outcome outcome = scenario.send(request);
        answered.put(request, outcome);
        if (command instanceof Command.Rollback && contracted) {
            assertThat(outcome).isInstanceOf(Outcome.Refused.class);
            reached.add(Branch.ROLLBACK_AFTER_CONTRACT);
        } else if (command instanceof Command.Rollback
                && before.migrating(SPLIT).isPresent()) {
            assertThat(outcome).isInstanceOf(Outcome.Accepted.class);
        }
        if (outcome instanceof Outcome.Accepted(CommandReply reply) && reply.changed()) {
            tookEffect(command, before);
        } else if (outcome instanceof Outcome.Refused(Problem problem)
                && command instanceof Command.Contract
                && problem.blockers().size() == 1) {
            Optional.ofNullable(Map.of(
                                    "router_unconfirmed",
                                    Branch.ROUTER_ALONE_REFUSED,
                                    "window_open",
                                    Branch.WINDOW_ALONE_REFUSED,
                                    "not_approved",
                                    Branch.APPROVAL_ALONE_REFUSED)
                            .get(problem.code()))
                    .ifPresent(reached::add);
        }
    }

    private void tookEffect(Command command, State before) {
        switch (command) {
            case Command.Start _ -> {
                contracted = false;
                handedOff(Instant.MAX);
            }
            case Command.Cutover _ -> {
                scenario.shards.stream()
                        .filter(shard -> scenario.orders()
                                .shards()
                                .get(shard.number)
                                .epoch()
                                .isAfter(before.dataset(DATASET).epoch()))
                        .forEach(shard -> assertThat(shard.built && shard.verifiedRound >= 1)
                                .isTrue());
                handedOff(scenario.state.at());
            }
            case Command.Rollback _ -> {
                if (!before.dataset(DATASET).shards().stream().allMatch(ShardRecord::reported)) {
                    reached.add(Branch.OVERTAKING_ROLLBACK);
                }
                handedOff(Instant.MAX);
            }
            case Command.Verify _, Command.Repair _ -> {
                approved = false;
                roundAfterCutover =
                        storesAreCutOver() ? scenario.orders().migration().verifyRound() : Long.MAX_VALUE;
            }
            case Command.Approve _ -> approved = true;
            case Command.Contract _ -> {
                // With no index, this is the dataset's counter, and no router can have confirmed a later one.
                Epoch current = before.dataset(DATASET).shards().stream()
                        .map(shard -> shard.intent().epoch())
                        .reduce(Epoch.NONE, Epoch::max);
                assertThat(storesAreCutOver()).isTrue();
                assertThat(roll.values()).noneMatch(current::isAfter);
                assertThat(scenario.shards).allMatch(shard -> shard.verifiedRound >= roundAfterCutover);
                assertThat(before.dataset(DATASET).shards())
                        .allMatch(
                                shard -> shard.seen().facts().mirror().faults().isEmpty());
                assertThat(scenario.state.at()).isAfterOrEqualTo(cutoverAt.plus(Scenario.WINDOW));
                assertThat(approved).isTrue();
                contracted = true;
            }
            default -> {}
        }
    }

    private void handedOff(Instant at) {
        cutoverAt = at;
        roundAfterCutover = Long.MAX_VALUE;
        approved = false;
    }

    private boolean storesAreCutOver() {
        return scenario.shards.stream()
                .allMatch(shard -> shard.routes.stream()
                        .allMatch(route -> route.authority().equals(shard.mirror)));
    }

    private void repeatCommand() {
        if (!answered.isEmpty()) {
            CommandRequest request = pick(List.copyOf(answered.keySet()));
            State before = scenario.state;
            assertThat(scenario.send(request)).isEqualTo(answered.get(request));
            assertThat(scenario.state).isSameAs(before);
            reached.add(Branch.DUPLICATE);
        }
    }

    private void agentStep(ModelShard shard) {
        DatasetOrders orders = recent(ordersSeen, 3);
        if (random.nextInt(8) > 0) {
            shard.fence(orders);
            shard.work(orders);
        }
        looks.add(shard.look(orders));
    }

    private void deliver() {
        if (!looks.isEmpty()) {
            List<ShardReport> batch = Stream.generate(() -> recent(looks, random.nextBoolean() ? 4 : 80))
                    .limit(3)
                    .toList();
            if (batch.stream()
                    .anyMatch(look -> look.facts() != null
                            && scenario.shards
                                    .get(look.shard())
                                    .epoch
                                    .isAfter(look.facts().epoch()))) {
                reached.add(Branch.LATE_LOOK);
            }
            scenario.input(new Input.Observe(batch, Map.of()));
        }
    }

    private void routerStep(String router) {
        if (!roll.containsKey(router)) {
            scenario.join(router);
            roll.put(router, Epoch.NONE);
        } else if (random.nextInt(10) == 0) {
            scenario.run(new Command.RetireRouter(router));
            roll.remove(router);
        } else if (scenario.routes() != null) {
            Epoch epoch = new Epoch(scenario.routes().epoch().value() - random.nextInt(2));
            scenario.confirm(router, epoch);
            roll.merge(router, epoch, Epoch::max);
        }
    }

    private <T> T recent(List<T> items, int few) {
        return recent(random, items, few);
    }

    /** Usually the last, and otherwise one of the last few. */
    static <T> T recent(Random random, List<T> items, int few) {
        int choices = random.nextBoolean() ? 0 : Math.min(few, items.size());
        return choices == 0 ? items.getLast() : items.get(items.size() - choices + random.nextInt(choices));
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
