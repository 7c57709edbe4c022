package dev.switchback.core;

import static dev.switchback.core.IndexScenario.INDEX;
import static dev.switchback.core.Scenario.DATASET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.migration.IndexSteps;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexMigration;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.State;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A {@link Simulation} of tables, with an index built, rebuilt and released beside it. Layouts die, shards are restored,
 * and reports come late, twice and out of order.
 */
final class IndexSimulation {

    /** What some runs must reach, or the properties prove little. */
    enum Branch {
        CONTRACTED,
        CONTRACTED_BESIDE_TABLES,
        DETACHED_WHILE_SERVING,
        REATTACHED,
        REMOVED,
        RELEASED,
        OVERTAKING_ROLLBACK,
        RESTORED,
        SUSPENDED,
        ATTACHED_AFTER_A_SUSPENSION,
        TABLES_STAYED_APPROVED
    }

    final IndexScenario world;
    final Set<Branch> reached = new HashSet<>();
    private final Simulation tables;
    private final Scenario rules;
    private final Random random;
    private final List<IndexOrders> ordersSeen = new ArrayList<>();
    private final List<IndexReport> looks = new ArrayList<>();
    private final Map<LayoutId, Map<Integer, Long>> roundsPassed = new HashMap<>();
    private int plans;
    private Instant cutoverAt = Instant.MAX;
    private long roundAfterCutover;
    private boolean approved;

    IndexSimulation(long seed) {
        tables = new Simulation(seed);
        rules = tables.scenario;
        world = new IndexScenario(rules);
        random = new Random(~seed);
    }

    void step() {
        State before = rules.state;
        if (random.nextInt(5) < 2) {
            tables.step();
            if (migration(before) != null && before.search().index(INDEX).own() != null) {
                assertThat(migration(rules.state))
                        .as("the tables leave a rebuild alone")
                        .isEqualTo(migration(before));
            }
        } else if (rules.routes() != null) {
            indexStep();
            checkSuspensions(before);
            Invariants.check(before, rules.state, rules.shards);
            Migration split = before.dataset(DATASET).migration();
            assertThat(rules.state.dataset(DATASET).migration())
                    .as("the index leaves the tables alone")
                    .isEqualTo(split);
            if (split != null
                    && split.approved()
                    && rules.state
                            .dataset(DATASET)
                            .epoch()
                            .isAfter(before.dataset(DATASET).epoch())) {
                reached.add(Branch.TABLES_STAYED_APPROVED);
            }
        }
        Invariants.checkShown(rules);
        if (!world.exists()) {
            ordersSeen.clear();
            world.fence = null;
        } else if (ordersSeen.isEmpty() || !world.orders().equals(ordersSeen.getLast())) {
            checkOrders(
                    world.orders(),
                    ordersSeen.isEmpty() ? null : ordersSeen.getLast().serving());
            ordersSeen.add(world.orders());
        }
    }

    /** Ends the faults. Following the advice of {@code status} must then take both migrations to their end. */
    void finish() {
        world.dead.clear();
        world.clusterDown = false;
        // The clock may have been set back, and the log's time does not follow it.
        rules.now = rules.state.at();
        for (int step = 0; step < 12; step++) {
            world.settle().settle();
            if (rules.routes() != null) {
                tables.roll.keySet().forEach(rules::confirm);
            }
            rules.pass(Scenario.WINDOW);
            ClusterStatus status = rules.statuses().cluster(null);
            assertThat(status.migrations()).noneMatch(MigrationStatus::busy);
            assertThat(status.indexes()).noneMatch(MigrationStatus::busy);
            List<MigrationStatus> unfinished = status.migrations().stream()
                    .filter(each -> each.next() != null)
                    .toList();
            if (!unfinished.isEmpty()) {
                rules.run(advised(unfinished.get(step % unfinished.size())));
            }
        }
        assertThat(migration(rules.state)).isNull();
        assertThat(rules.state.migrating(Scenario.SPLIT)).isEmpty();
        if (rules.actions().contains(IndexSteps.RELEASED)) {
            reached.add(Branch.RELEASED);
        }
    }

    private void indexStep() {
        int dice = random.nextInt(200);
        int shard = random.nextInt(world.feeds.size());
        if (dice < 22 || !world.exists()) {
            command(nextCommand());
        } else if (dice < 108) {
            agentStep(shard);
        } else if (dice < 194) {
            deliver();
        } else if (dice < 197) {
            world.dead.clear();
            world.clusterDown = false;
        } else if (dice < 198) {
            world.clusterDown = random.nextBoolean();
            world.outageLasts = random.nextBoolean();
            List<LayoutId> attached = IndexScenario.attached(world.orders());
            (random.nextInt(4) == 0
                            ? attached.stream().limit(1)
                            : attached.stream().skip(1))
                    .forEach(world.dead::add);
        } else if (dice < 199) {
            IndexScenario.attached(world.orders())
                    .forEach(layout -> world.feeds.get(shard).setFaults(layout, ModelShard.MISFIT));
        } else {
            world.feeds.get(shard).restore();
            reached.add(Branch.RESTORED);
        }
    }

    private void agentStep(int shard) {
        IndexOrders orders = Simulation.recent(random, ordersSeen, 3);
        world.act(shard, orders);
        world.feeds.get(shard).layouts.values().stream()
                .filter(facts -> facts.faults().isEmpty())
                .forEach(facts -> roundsPassed
                        .computeIfAbsent(facts.layout(), _ -> new HashMap<>())
                        .merge(shard, facts.verifiedRound(), Math::max));
        looks.add(world.look(shard, orders));
    }

    private void deliver() {
        if (!looks.isEmpty()) {
            rules.input(new Input.ObserveIndexes(
                    Stream.generate(() -> Simulation.recent(random, looks, random.nextBoolean() ? 4 : 80))
                            .limit(3)
                            .toList()));
        }
    }

    /** Mostly the step that leads on, so that runs get far; otherwise any. */
    private Command nextCommand() {
        IndexMigration migration = migration(rules.state);
        if (migration == null) {
            return switch (random.nextInt(8)) {
                case 0 -> new Command.ReleaseIndex(INDEX, random.nextBoolean());
                case 1 -> new Command.Repair(INDEX, MigrationOrders.RepairSource.AUTHORITY);
                default -> IndexScenario.start("finder-" + ++plans);
            };
        }
        String name = migration.name();
        MigrationStatus status = world.status(name);
        if (status.next() != null && random.nextInt(6) > 0) {
            return advised(status);
        }
        return switch (random.nextInt(24)) {
            case 0, 1 -> IndexScenario.rollback(name, random.nextInt(3) == 0, random.nextBoolean());
            case 2 -> new Command.Pause(name);
            case 3 -> new Command.Verify(INDEX);
            case 4, 5, 6, 7, 8, 9 -> new Command.Cutover(name, 100);
            case 10, 11, 12, 13 -> new Command.Approve(name);
            default -> new Command.Contract(name);
        };
    }

    private static Command advised(MigrationStatus status) {
        String name = status.name();
        return switch (status.next().split(" ", -1)[1]) {
            case "start" -> IndexScenario.start(name);
            case "resume" -> new Command.Resume(name);
            case "repair" -> new Command.Repair(name, MigrationOrders.RepairSource.AUTHORITY);
            case "cutover" -> new Command.Cutover(name, 100);
            case "verify" -> new Command.Verify(name);
            case "approve" -> new Command.Approve(name);
            case "contract" -> new Command.Contract(name);
            default -> throw new AssertionError(status.next());
        };
    }

    private void command(Command command) {
        IndexMigration before = migration(rules.state);
        IndexOrders orders = world.exists() ? world.orders() : null;
        boolean rebuilding = before != null && rules.state.search().index(INDEX).own() != null;
        boolean noWayBack = rebuilding && hasNoWayBack(rules.state.search().index(INDEX), command);
        Outcome outcome = rules.send(rules.request(command));
        if (command instanceof Command.Rollback && rebuilding) {
            assertThat(outcome)
                    .as("only a suspension of the old layout refuses a rollback")
                    .isInstanceOf(noWayBack ? Outcome.Refused.class : Outcome.Accepted.class);
        }
        if (outcome instanceof Outcome.Accepted(CommandReply reply) && reply.changed() && before != null) {
            tookEffect(command, before, orders);
        }
    }

    private static boolean hasNoWayBack(Index index, Command command) {
        return command instanceof Command.Rollback rollback
                && (rollback.all() || rollback.detach())
                && index.migration() != null
                && index.own() != null
                && (index.cutOver() || (!index.switched() && !index.running().detached()))
                && index.isSuspended(index.own().layout().id())
                && !(rollback.detach() && index.isSuspended(index.running().layoutId()));
    }

    private void checkSuspensions(State before) {
        if (!world.exists()) {
            return;
        }
        Index index = rules.state.search().index(INDEX);
        for (LayoutId layout : IndexScenario.attached(world.orders())) {
            assertThat(isWhole(layout) || index.isSuspended(layout))
                    .as("a layout that lacks an acknowledged write is on record as suspended")
                    .isTrue();
            mark(Branch.SUSPENDED, !isWhole(layout));
        }
        IndexMigration earlier = migration(before);
        if (earlier != null
                && index.migration() != null
                && before.search().index(INDEX).isSuspended(earlier.layoutId())
                && !index.isSuspended(earlier.layoutId())
                && !index.running().detached()) {
            assertThat(index.running().verifyRound()).as("it is verified again").isGreaterThan(earlier.verifyRound());
            reached.add(Branch.ATTACHED_AFTER_A_SUSPENSION);
            approved = false;
            roundAfterCutover =
                    index.cutOver() && index.switched() ? index.running().verifyRound() : Long.MAX_VALUE;
        }
    }

    private boolean isWhole(LayoutId layout) {
        return world.feeds.stream().noneMatch(feed -> feed.lacking.contains(layout));
    }

    private void tookEffect(Command command, IndexMigration before, IndexOrders orders) {
        boolean serves = world.fence != null
                && world.fence.equals(orders.serving())
                && world.fence.authority().equals(before.layoutId());
        switch (command) {
            case Command.StartIndex _ -> reached.add(Branch.REATTACHED);
            case Command.Cutover _ -> {
                assertThat(isWhole(before.layoutId())).isTrue();
                handedOff(rules.state.at());
            }
            case Command.Rollback rollback -> {
                mark(Branch.OVERTAKING_ROLLBACK, !Objects.equals(world.fence, orders.serving()));
                mark(Branch.DETACHED_WHILE_SERVING, serves && (rollback.detach() || rollback.all()));
                mark(Branch.REMOVED, rollback.all());
                handedOff(Instant.MAX);
            }
            case Command.Verify _, Command.Repair _ -> {
                long round = migration(rules.state).verifyRound();
                if (round > before.verifyRound()) {
                    approved = false;
                    roundAfterCutover = serves ? round : Long.MAX_VALUE;
                }
            }
            case Command.Approve _ -> approved = true;
            case Command.Contract _ -> {
                assertThat(serves && isWhole(before.layoutId())).isTrue();
                assertThat(tables.roll.values()).noneMatch(world.fence.epoch()::isAfter);
                assertPassed(before.layoutId(), roundAfterCutover);
                assertThat(rules.state.at()).isAfterOrEqualTo(cutoverAt.plus(Scenario.WINDOW));
                assertThat(approved).isTrue();
                reached.add(Branch.CONTRACTED);
                mark(
                        Branch.CONTRACTED_BESIDE_TABLES,
                        rules.state.migrating(Scenario.SPLIT).isPresent());
                handedOff(Instant.MAX);
            }
            default -> {}
        }
    }

    private void checkOrders(IndexOrders orders, Route servingBefore) {
        Route serving = orders.serving();
        if (serving != null && !orders.releasing()) {
            assertThat(IndexScenario.attached(orders))
                    .as("searches go to a layout that is written")
                    .contains(serving.authority());
            assertThat(world.fence == null || IndexScenario.attached(orders).contains(world.fence.authority()))
                    .as("a layout is written until searches are off it")
                    .isTrue();
        }
        if (serving != null && !serving.equals(servingBefore)) {
            assertPassed(serving.authority(), 1);
            assertThat(rules.shards)
                    .as("no agent serves without knowing the layout")
                    .allMatch(
                            shard -> shard.epoch.value() >= serving.authority().value());
        }
        for (LayoutId layout : IndexScenario.removable(orders)) {
            assertThat(world.feeds)
                    .as("no shard writes a layout that may be removed")
                    .allMatch(feed -> feed.furthest == null
                            || !IndexScenario.attached(feed.furthest).contains(layout));
        }
    }

    private void assertPassed(LayoutId layout, long round) {
        assertThat(roundsPassed.get(layout).values()).hasSameSizeAs(world.feeds).allMatch(passed -> passed >= round);
    }

    private void handedOff(Instant at) {
        cutoverAt = at;
        roundAfterCutover = Long.MAX_VALUE;
        approved = false;
    }

    private void mark(Branch branch, boolean reachedNow) {
        if (reachedNow) {
            reached.add(branch);
        }
    }

    private static IndexMigration migration(State state) {
        return state.search().named(INDEX).map(Index::migration).orElse(null);
    }
}
