package dev.switchback.core;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One shard's part of an index with its agent, as far as the controller can tell. */
final class ModelFeed {
    Epoch epoch = Epoch.NONE;
    final Map<LayoutId, MirrorFacts> layouts = new LinkedHashMap<>();

    /** The latest orders that it has ever applied, which a restore does not take back. */
    IndexOrders furthest;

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
            if (!work.paused()) {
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

    void setFaults(LayoutId layout, Blocker... faults) {
        layouts.computeIfPresent(layout, (id, held) -> facts(id, held.copied(), held.verifiedRound(), List.of(faults)));
    }

    /** To a backup from before the index. */
    void restore() {
        tables.restart();
        epoch = Epoch.NONE;
        layouts.clear();
        looks = 0;
    }

    IndexReport look(IndexOrders orders, Route serving, List<LayoutId> removed, Blocker waiting) {
        return new IndexReport(
                orders.name(),
                tables.number,
                ++looks,
                orders.epoch(),
                new IndexReport.Facts(epoch, List.copyOf(layouts.values()), serving, removed),
                new ShardProgress(0, 0, 0, 0, 0, null, waiting));
    }

    private static MirrorFacts facts(LayoutId id, boolean copied, long round, List<Blocker> faults) {
        return new MirrorFacts(id, copied, copied, false, round, faults, List.of());
    }
}
