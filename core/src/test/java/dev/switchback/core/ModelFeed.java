package dev.switchback.core;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.IndexSuspension;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One shard's part of an index with its agent, as far as the controller can tell. */
final class ModelFeed {
    Epoch epoch = Epoch.NONE;
    final Map<LayoutId, MirrorFacts> layouts = new LinkedHashMap<>();

    /** The latest orders that it has ever applied, which a restore does not take back. */
    IndexOrders furthest;

    /** The last step that it has taken for each layout. */
    final Map<LayoutId, IndexSuspension> steps = new HashMap<>();

    final Set<LayoutId> barred = new HashSet<>();

    /** The layouts that lack a write which this shard has acknowledged. */
    final Set<LayoutId> lacking = new HashSet<>();

    private final ModelShard tables;
    private long looks;

    ModelFeed(ModelShard tables) {
        this.tables = tables;
    }

    void apply(IndexOrders orders) {
        if (furthest != null && furthest.epoch().isAfter(orders.epoch())) {
            return;
        }
        furthest = orders;
        epoch = orders.releasing() ? Epoch.NONE : orders.epoch();
        List<LayoutId> attached = IndexScenario.attached(orders);
        layouts.keySet().retainAll(attached);
        attached.forEach(id -> layouts.putIfAbsent(id, facts(id, false, 0, List.of())));
    }

    /** Takes one step on each layout. */
    void work(IndexOrders orders) {
        for (IndexOrders.Attached work : orders.attached()) {
            if (!work.paused() && !orders.suspends(work.layout().id())) {
                layouts.computeIfPresent(work.layout().id(), (id, held) -> {
                    if (!held.copied()) {
                        return facts(id, true, 0, held.faults());
                    }
                    return held.verifiedRound() >= work.verifyRound()
                            ? held
                            : facts(id, true, work.verifyRound(), work.repair() ? List.of() : held.faults());
                });
            }
        }
    }

    /** Returns whether it is now at that step. */
    boolean take(IndexSuspension step) {
        if (layouts.containsKey(step.layout()) && step.epoch().isAfter(stepOf(step.layout()))) {
            steps.put(step.layout(), step);
            barred.add(step.layout());
        }
        return step.equals(steps.get(step.layout()));
    }

    Epoch stepOf(LayoutId layout) {
        return steps.containsKey(layout) ? steps.get(layout).epoch() : Epoch.NONE;
    }

    void setFaults(LayoutId layout, Blocker... faults) {
        layouts.computeIfPresent(layout, (id, held) -> facts(id, held.copied(), held.verifiedRound(), List.of(faults)));
    }

    /** To a backup from before the index. */
    void restore() {
        tables.restart();
        epoch = Epoch.NONE;
        layouts.clear();
        steps.clear();
        barred.clear();
        lacking.clear();
        looks = 0;
    }

    IndexReport look(
            IndexOrders orders,
            Route serving,
            List<LayoutId> removed,
            Blocker waiting,
            List<IndexReport.Condition> conditions) {
        return new IndexReport(
                orders.name(),
                tables.number,
                ++looks,
                orders.epoch(),
                new IndexReport.Facts(epoch, List.copyOf(layouts.values()), serving, removed, conditions),
                new ShardProgress(0, 0, 0, 0, 0, null, waiting));
    }

    private static MirrorFacts facts(LayoutId id, boolean copied, long round, List<Blocker> faults) {
        return new MirrorFacts(id, copied, copied, false, round, faults, List.of());
    }
}
