package dev.switchback.core;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Views;
import dev.switchback.core.query.Progress;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.IndexSuspension;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A {@link Scenario} with an index and a model of its cluster. */
final class IndexScenario {
    static final String INDEX = "finder";
    static final String FIRST = "finder-1";
    static final String REBUILD = "finder-2";
    static final SearchStoreSpec CLUSTER = new SearchStoreSpec("search", List.of("http://search:9200"));
    static final Command CUTOVER = new Command.Cutover(REBUILD, 100);
    static final Command ROLLBACK = rollback(REBUILD, false, false);
    static final Command DETACH = rollback(REBUILD, false, true);
    static final Command VERIFY = new Command.Verify(REBUILD);
    static final Command APPROVE = new Command.Approve(REBUILD);
    static final Command CONTRACT = new Command.Contract(REBUILD);
    private static final Blocker UNAVAILABLE = Blocker.of("mirror_unavailable", "no answer", "");
    private static final Blocker UNREACHABLE = Blocker.of("store_unreachable", "no answer", "");

    final Scenario rules;
    final List<ModelFeed> feeds;
    final Set<LayoutId> dead = new HashSet<>();
    final Set<LayoutId> removed = new HashSet<>();
    boolean clusterDown;

    /** Whether what is down has been so for long enough to be suspended. */
    boolean outageLasts;

    Route fence;

    IndexScenario(Scenario rules) {
        this.rules = rules;
        this.feeds = rules.shards.stream().map(ModelFeed::new).toList();
    }

    static IndexPlan plan(String migration, String index, String alias, String existing) {
        String json = existing == null ? "{}" : null;
        return new IndexPlan(
                migration,
                Scenario.DATASET,
                Scenario.WINDOW,
                index,
                alias,
                "search",
                existing,
                json,
                json,
                "SELECT 1",
                WhenDown.SUSPEND,
                Acknowledge.INDEXED);
    }

    static Command start(IndexPlan plan) {
        return new Command.StartIndex(plan, Throttle.DEFAULT, false, CLUSTER);
    }

    static Command start(String migration) {
        return start(plan(migration, INDEX, INDEX, null));
    }

    static Command rollback(String migration, boolean all, boolean detach) {
        return new Command.Rollback(migration, all, false, false, detach, false);
    }

    static IndexScenario none() {
        return new IndexScenario(Scenario.adopted());
    }

    static IndexScenario serving() {
        return none().run(start(FIRST)).settle();
    }

    static IndexScenario verified() {
        return serving().run(start(REBUILD)).settle();
    }

    static IndexScenario cutOver() {
        return verified().run(CUTOVER).settle();
    }

    /** Every gate of contract is open. */
    static IndexScenario approved() {
        IndexScenario world = cutOver().run(VERIFY).settle().run(APPROVE);
        world.rules.pass(Scenario.WINDOW);
        return world;
    }

    static List<LayoutId> attached(IndexOrders orders) {
        return orders.attached().stream().map(work -> work.layout().id()).toList();
    }

    IndexScenario run(Command command) {
        rules.run(command);
        return this;
    }

    boolean exists() {
        return rules.state.search().indexes().containsKey(INDEX);
    }

    IndexOrders orders() {
        return Views.orders(rules.state).indexes().getFirst();
    }

    LayoutId newest() {
        return attached(orders()).getLast();
    }

    MigrationStatus status(String name) {
        return rules.statuses().migration(name);
    }

    /** One round of a shard's agent. That of shard 0 also switches searches and removes layouts. */
    void act(int shard, IndexOrders orders) {
        feeds.get(shard).apply(orders);
        orders.suspensions().forEach(step -> follow(shard, step));
        if (clusterDown) {
            return;
        }
        feeds.get(shard).work(orders);
        Route wanted = orders.serving();
        if (shard == 0) {
            if (wanted != null
                    && !dead.contains(wanted.authority())
                    && !feeds.getFirst().barred.contains(wanted.authority())
                    && (fence == null || wanted.epoch().isAfter(fence.epoch()))) {
                fence = wanted;
            }
            removed.addAll(removable(orders));
        }
    }

    boolean isDown(LayoutId layout) {
        return clusterDown || dead.contains(layout);
    }

    /** Whenever a shard may acknowledge a write without a layout, it does. */
    private void follow(int shard, IndexSuspension step) {
        ModelFeed first = feeds.getFirst();
        ModelFeed own = feeds.get(shard);
        if (!step.lifted()) {
            if (step.equals(own.steps.get(step.layout())) || (first.take(step) && own.take(step))) {
                own.lacking.add(step.layout());
            }
        } else if (shard == 0 && feeds.stream().allMatch(feed -> feed.take(step)) && !isDown(step.layout())) {
            feeds.forEach(feed -> feed.lacking.remove(step.layout()));
            first.barred.remove(step.layout());
        }
    }

    private IndexReport.Condition condition(int shard, IndexOrders orders, LayoutId layout) {
        ModelFeed feed = feeds.get(shard);
        boolean well = orders.suspends(layout) && !isDown(layout);
        return new IndexReport.Condition(
                layout,
                outageLasts && isDown(layout) ? "no answer" : null,
                feed.stepOf(layout),
                shard == 0 && feed.barred.contains(layout),
                well,
                well);
    }

    static List<LayoutId> removable(IndexOrders orders) {
        return Stream.concat(orders.dropped().stream(), orders.kept().stream())
                .map(IndexLayout::id)
                .toList();
    }

    IndexReport look(int shard, IndexOrders orders) {
        Blocker waiting = null;
        if (attached(orders).stream().anyMatch(layout -> isDown(layout) && !orders.suspends(layout))) {
            waiting = UNAVAILABLE;
        } else if (clusterDown && shard == 0) {
            waiting = UNREACHABLE;
        }
        boolean first = shard == 0;
        List<LayoutId> done =
                removable(orders).stream().filter(removed::contains).toList();
        return feeds.get(shard)
                .look(
                        orders,
                        first && orders.serving() != null ? fence : null,
                        first ? done : List.of(),
                        waiting,
                        feeds.get(shard).layouts.keySet().stream()
                                .map(layout -> condition(shard, orders, layout))
                                .toList());
    }

    IndexScenario deliver(IndexReport report) {
        rules.heardOfIndex.put(
                report.shard(),
                new Progress.Heard(
                        report.ordersEpoch(), report.progress(), true, Progress.Reach.ALL, Duration.ofMinutes(1)));
        rules.input(new Input.ObserveIndexes(List.of(report)));
        return this;
    }

    IndexScenario step(int shard) {
        act(shard, orders());
        return deliver(look(shard, orders()));
    }

    /** Lets these shards do and report all that they can for the index, and nothing for the tables. */
    IndexScenario settle(int... shards) {
        for (int round = 0; round < 6; round++) {
            Arrays.stream(shards).filter(_ -> exists()).forEach(this::step);
        }
        return this;
    }

    IndexScenario settle() {
        rules.settle();
        return settle(0, 1, 2);
    }
}
