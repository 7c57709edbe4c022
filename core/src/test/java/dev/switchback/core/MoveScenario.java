package dev.switchback.core;

import static dev.switchback.core.Scenario.DATASET;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.migration.MoveSuspensions;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The rules with model servers, for moves between the three shards of {@code main} and the two of {@code leave}. */
final class MoveScenario {
    static final String MOVE = "move";
    static final StoreSpec LEAVE = new StoreSpec("leave", List.of("postgresql://x/db", "postgresql://y/db"));
    static final StoreSpec SAME_SIZE =
            new StoreSpec("leave", List.of("postgresql://x/db", "postgresql://y/db", "postgresql://z/db"));
    static final Command START = start(MOVE, LEAVE, null);
    static final Command CUTOVER = new Command.Cutover(MOVE, 100);
    static final Command ROLLBACK = rollback(false, false, false);
    static final Command DETACH = rollback(false, true, false);
    static final Command VOUCH = rollback(false, true, true);
    static final Command REMOVE = rollback(true, false, false);
    static final Command ABANDON = rollback(true, true, false);
    static final Command CONTRACT = new Command.Contract(MOVE);

    final Scenario rules = new Scenario();
    final List<ModelServer> main = List.of(new ModelServer("a"), new ModelServer("b"), new ModelServer("c"));
    List<ModelServer> leave = List.of(new ModelServer("x"), new ModelServer("y"));

    /** By the epoch that shaped them, so that an agent with old orders goes on describing what those name. */
    private final Map<Epoch, List<ModelLink>> links = new HashMap<>();

    private final Map<Epoch, Map<Integer, ShardFacts>> shards = new HashMap<>();
    private long looks;

    static Command start(String migration, StoreSpec store, Duration detachAfter) {
        return new Command.Start(plan(migration, store.name(), null, detachAfter), Throttle.DEFAULT, false, store);
    }

    static Command start(WhenDown whenDown, Duration detachAfter) {
        return new Command.Start(plan(MOVE, LEAVE.name(), null, detachAfter, whenDown), Throttle.DEFAULT, false, LEAVE);
    }

    static Plan plan(String migration, String store, Placement placement, Duration detachAfter) {
        return plan(migration, store, placement, detachAfter, WhenDown.SUSPEND);
    }

    static Plan plan(String migration, String store, Placement placement, Duration detachAfter, WhenDown whenDown) {
        return new Plan(
                migration,
                DATASET,
                Duration.ZERO,
                store,
                List.of(),
                List.of(),
                null,
                List.of(),
                null,
                null,
                null,
                placement,
                detachAfter,
                whenDown);
    }

    static Command rollback(boolean all, boolean detach, boolean lostNothing) {
        return new Command.Rollback(MOVE, all, false, false, detach, lostNothing);
    }

    static MoveScenario adopted() {
        return new MoveScenario().run(Scenario.ADOPT).settle();
    }

    static MoveScenario verified() {
        return adopted().run(START).settle();
    }

    static MoveScenario verified(StoreSpec store) {
        MoveScenario move = adopted();
        move.leave = store.shards().stream()
                .map(url -> new ModelServer(URI.create(url).getHost()))
                .toList();
        return move.run(start(MOVE, store, null)).settle();
    }

    static MoveScenario cutOver() {
        return verified().run(CUTOVER).settle();
    }

    MoveScenario approve(String migration) {
        return run(new Command.Verify(migration)).settle().run(new Command.Approve(migration));
    }

    MoveScenario run(Command command) {
        rules.run(command);
        return this;
    }

    MoveScenario restart(ModelServer server) {
        server.restart();
        links.values().stream()
                .flatMap(List::stream)
                .filter(link -> link.old.equals(server))
                .forEach(link -> link.inDoubt |= !link.away);
        return this;
    }

    /** Paused, and under a new layout, for which the new store is emptied. */
    MoveScenario attachAgainAsAnEarlierRelease() {
        Draft draft = new Draft(rules.state, rules.state.at());
        Dataset dataset = rules.state.dataset(DATASET);
        Epoch epoch = draft.raiseAll(DATASET);
        MigrationOrders was = dataset.running().orders();
        MigrationOrders afresh = new MigrationOrders(
                was.plan(),
                was.layout().withId(LayoutId.addedAt(epoch)),
                MigrationOrders.Stage.MIRRORING,
                true,
                was.throttle(),
                1,
                null,
                false,
                false,
                was.move(),
                null);
        draft.emit(new Event.MigrationSet(new Migration(afresh, null, null, null, null)));
        Detaches.forgetFacts(draft, dataset, _ -> true);
        rules.state = draft.state();
        return this;
    }

    MoveScenario kill(ModelServer server) {
        server.up = false;
        return this;
    }

    /** Lets the agents do and report all that they can. */
    MoveScenario settle() {
        for (int round = 0; round < 10; round++) {
            stepAll();
        }
        return this;
    }

    MoveScenario stepAll() {
        DatasetOrders orders = rules.orders();
        IntStream.range(0, orders.shards().size()).forEach(number -> step(orders, number));
        return report();
    }

    MoveScenario report() {
        rules.input(new Input.Observe(lookAtAll(), Map.of()));
        return this;
    }

    List<ShardReport> lookAtAll() {
        DatasetOrders orders = rules.orders();
        return IntStream.range(0, orders.shards().size())
                .mapToObj(number -> look(orders, number))
                .toList();
    }

    /** The controller has heard the present reports, unchanged, for this long. */
    MoveScenario hear(Duration lasted) {
        lookAtAll()
                .forEach(report -> rules.heard.put(
                        report.shard(),
                        new Progress.Heard(
                                report.ordersEpoch(), report.progress(), true, Progress.Reach.of(report), lasted)));
        rules.pass(lasted);
        return report();
    }

    /** Does what the leader does at each tick. */
    MoveScenario tick() {
        Detaches.due(rules.state, rules.progress()).forEach(rules::input);
        MoveSuspensions.due(rules.state, rules.progress()).forEach(rules::input);
        return this;
    }

    MigrationStatus status() {
        return rules.statuses().migration(MOVE);
    }

    List<ModelLink> links() {
        return links(rules.orders());
    }

    List<ModelLink> links(DatasetOrders orders) {
        return links.computeIfAbsent(
                orders.shapedAt(),
                _ -> IntStream.range(0, orders.shards().size())
                        .mapToObj(number -> {
                            Link link = orders.slicing().link(number);
                            return new ModelLink(
                                    servers(orders.store()).get(link.from()),
                                    servers(orders.migration().move().store()).get(link.to()),
                                    Collections.nCopies(
                                            Slicing.BUCKETS,
                                            new Route(
                                                    Epoch.NONE, orders.layout().id())));
                        })
                        .toList());
    }

    void step(DatasetOrders orders, int number) {
        ShardOrders intent = orders.shards().get(number);
        if (orders.migration() != null) {
            links(orders).get(number).step(orders, intent);
            return;
        }
        ModelServer server = servers(orders.store()).get(number);
        ShardFacts held = shards(orders).get(number);
        if (!server.up || (held != null && held.epoch().isAfter(intent.epoch()))) {
            return;
        }
        if (held != null && !server.boot().equals(held.boot()) && !server.boot().equals(intent.boot())) {
            return;
        }
        String boot = held == null ? server.admittedBoot : server.boot();
        server.admittedBoot = boot;
        boolean leftovers = orders.leftovers() != null && (held == null || (held.move() != null && !canClear(orders)));
        shards(orders)
                .put(
                        number,
                        new ShardFacts(
                                boot,
                                true,
                                intent.epoch(),
                                intent.routes(),
                                orders.layout().id(),
                                null,
                                leftovers ? new MoveFacts(true, true, List.of()) : null));
    }

    ShardReport look(DatasetOrders orders, int number) {
        if (orders.migration() != null) {
            return links(orders).get(number).look(orders, number, ++looks);
        }
        ModelServer server = servers(orders.store()).get(number);
        ShardFacts held = shards(orders).get(number);
        ShardFacts facts = held == null || !server.up
                ? null
                : new ShardFacts(
                        server.boot(),
                        server.boot().equals(held.boot()),
                        held.epoch(),
                        held.routes(),
                        held.layout(),
                        null,
                        held.move());
        Blocker waiting = orders.leftovers() == null || canClear(orders)
                ? null
                : Blocker.of("store_unreachable", "no answer", "");
        return new ShardReport(
                DATASET,
                number,
                ++looks,
                orders.shards().get(number).epoch(),
                facts,
                false,
                new ShardProgress(0, 0, 0, 0, 0, null, waiting),
                null);
    }

    private Map<Integer, ShardFacts> shards(DatasetOrders orders) {
        return shards.computeIfAbsent(orders.shapedAt(), _ -> new HashMap<>());
    }

    private boolean canClear(DatasetOrders orders) {
        return servers(orders.leftovers().store()).stream().allMatch(server -> server.up);
    }

    private List<ModelServer> servers(StoreSpec store) {
        return store.name().equals("main") ? main : leave;
    }
}
