package dev.switchback.agent;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.stores.api.Feed;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of an index's orders that concerns no one shard: which layout searches use, and which are dropped. */
final class IndexSwitch {

    /** A slow agent's late move of the alias, or making of an index, is no fence's concern, so it is put right now and then. */
    private static final Duration ALIAS_INTERVAL = Duration.ofSeconds(10);

    private final Index index;
    private final Feed fence;
    private final Set<LayoutId> removed = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Route serving;
    private long aliasDueNanos;

    IndexSwitch(Index index) {
        this.index = index;
        this.fence = index.feed(0);
    }

    @Nullable
    Route serving() {
        return serving;
    }

    List<LayoutId> removed(IndexOrders orders) {
        return Stream.concat(orders.dropped().stream(), orders.kept().stream())
                .map(IndexLayout::id)
                .filter(removed::contains)
                .toList();
    }

    void switchSearches() throws InterruptedException {
        Route wanted = index.orders().serving();
        IndexLayout target =
                wanted == null ? null : index.layout(wanted.authority()).orElse(null);
        if (wanted == null || target == null) {
            return;
        }
        Feed.Fence found = fence.fence();
        if (!isOpenAt(found, wanted)) {
            reopen(found, wanted);
            handOver(wanted);
        }
        if (isOpenAt(fence.fence(), wanted) && (!wanted.equals(serving) || System.nanoTime() - aliasDueNanos > 0)) {
            index.store().pointAlias(target);
            serving = wanted;
            aliasDueNanos = System.nanoTime() + ALIAS_INTERVAL.toNanos();
            dropUnfinished();
        }
    }

    /** A layout that was added before these orders, and is not attached in them, never will be. */
    private void dropUnfinished() {
        IndexOrders orders = index.orders();
        index.store()
                .dropUnfinished(
                        orders.name(),
                        id -> id.value() <= orders.epoch().value()
                                && orders.attached().stream()
                                        .noneMatch(each -> each.layout().id().equals(id)));
    }

    void removeLayouts() {
        IndexOrders orders = index.orders();
        remove(orders.dropped(), index.store()::drop);
        remove(orders.kept(), index.store()::leave);
    }

    /** A try that was cut short has left the fence closed, and the next may wait long for the target or a shard. */
    private void reopen(Feed.Fence found, Route wanted) {
        LayoutId previous = found.serving();
        if (!found.open() && previous != null && !found.closedFor().isAfter(wanted.epoch())) {
            fence.open(found.turn(), new Route(found.epoch(), previous));
        }
    }

    /** The older layout always has all that the newer has, so nothing is held. The fence only names the route. */
    private void handOver(Route wanted) {
        Feed.Fence before = fence.fence();
        if (!isOpenAt(before, wanted)) {
            fence.close(before, wanted.epoch()).ifPresent(turn -> fence.open(turn, wanted));
        }
    }

    private void remove(List<IndexLayout> layouts, Consumer<IndexLayout> how) {
        for (IndexLayout layout : layouts) {
            if (!removed.contains(layout.id())) {
                how.accept(layout);
                removed.add(layout.id());
            }
        }
    }

    private static boolean isOpenAt(Feed.Fence fence, Route route) {
        return fence.open()
                && fence.epoch().equals(route.epoch())
                && route.authority().equals(fence.serving());
    }
}
