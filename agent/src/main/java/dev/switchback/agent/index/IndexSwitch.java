package dev.switchback.agent.index;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of an index's orders that concerns no one shard: which layout searches use, and which are dropped. */
final class IndexSwitch {
    private static final Logger LOG = LoggerFactory.getLogger(IndexSwitch.class);

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration FIRST_HOLD = Duration.ofMillis(300);
    private static final Duration LONGEST_HOLD = Duration.ofMillis(2_400);

    /** Giving up on a target that is only as slow as usual would hold the same searches twice. */
    private static final int HOLD_PER_CATCH_UP = 4;

    /** A slow agent's late making of an index, or an old disk's alias, is no fence's concern, so it is put right now and then. */
    private static final Duration ALIAS_INTERVAL = Duration.ofSeconds(10);

    private final ServedIndex index;
    private final Feed fence;
    private final AliasGuard guard;
    private final SideAliasGuard sideGuard;
    private final Set<LayoutId> removed = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Route serving;
    private volatile boolean underWay;
    private volatile @Nullable Blocker failingAliases;
    private Duration hold = FIRST_HOLD;
    private long aliasDueNanos;

    IndexSwitch(ServedIndex index, Function<LayoutId, IndexWatch.Standing> standing) {
        this.guard = new AliasGuard(index, standing);
        this.sideGuard = new SideAliasGuard(index, standing);
        this.index = index;
        this.fence = index.feed(0);
    }

    @Nullable
    Route serving() {
        return serving;
    }

    /** Whether the fence was last seen other than open on the layout that should serve, or the aliases may be shut. */
    boolean isUnderWay() {
        return underWay;
    }

    /** It holds nothing up. */
    Optional<Blocker> failingAliases() {
        return Optional.ofNullable(failingAliases);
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
            underWay = false;
            return;
        }
        Feed.Fence found = fence.fence();
        underWay = !isOpenAt(found, wanted);
        // First, since the switch may wait long for its target.
        index.layout(found.serving())
                .ifPresent(layout -> guard.tend(layout, found.barred().contains(layout.id())));
        sideGuard.tend(found);
        if (underWay) {
            reopen(found, wanted);
            if (found.barred().contains(target.id())) {
                // Searches are off the other layout, and will be back on this one with no further switch.
                serving = isAt(found, wanted) ? wanted : serving;
                aliasDueNanos = System.nanoTime();
                return;
            }
            if (!isOpenAt(fence.fence(), wanted)) {
                handOver(wanted, target, index.layout(found.serving()).orElse(null));
            }
        }
        if (wanted.equals(serving) && guard.isStale(target)) {
            aliasDueNanos = System.nanoTime();
        } else if ((!wanted.equals(serving) || System.nanoTime() - aliasDueNanos > 0)
                && isOpenAt(fence.fence(), wanted)
                && index.store()
                        .pointAlias(
                                target,
                                wanted.epoch(),
                                () -> isOpenAt(fence.fence(), wanted),
                                new StableFilter(index, target))) {
            guard.openIfCurrent(target);
            noteFailingAliases(target);
            serving = wanted;
            aliasDueNanos = System.nanoTime() + ALIAS_INTERVAL.toNanos();
            hold = FIRST_HOLD;
            index.store().dropUnfinished(index.orders().name(), index::hasPassed);
        }
        underWay |= guard.mayBeShut();
    }

    private void noteFailingAliases(IndexLayout layout) {
        failingAliases = index.store().failingAliases(layout).orElse(null);
    }

    void removeLayouts() {
        IndexOrders orders = index.orders();
        remove(orders.dropped(), layout -> {
            index.store().drop(layout);
            Optional.ofNullable(serving)
                    .flatMap(route -> index.layout(route.authority()))
                    .ifPresent(this::noteFailingAliases);
        });
        remove(orders.kept(), index.store()::leave);
    }

    /** A suspension, or a try that was cut short, has left the fence closed, and the next may wait long for the target or a shard. */
    private void reopen(Feed.Fence found, Route wanted) {
        LayoutId previous = found.serving();
        if (!found.open()
                && previous != null
                && !found.barred().contains(previous)
                && !found.closedFor().isAfter(wanted.epoch())) {
            fence.open(found.turn(), new Route(found.epoch(), previous));
        }
    }

    /** The target first gets all that the other layout could have shown, acknowledged or not, while nobody searches. */
    private void handOver(Route wanted, IndexLayout target, @Nullable IndexLayout leaving) throws InterruptedException {
        if (leaving != null && leaving.id().value() < target.id().value()) {
            // The gate saw an earlier look.
            index.store().obstacleToCutover(target).ifPresent(IndexSwitch::halt);
        } else if (leaving != null && leaving.id().value() > target.id().value()) {
            if (index.orders().attached().stream()
                    .noneMatch(each -> each.detached() && each.layout().equals(leaving))) {
                index.store().obstacleToRollback(leaving, target).ifPresent(IndexSwitch::halt);
            }
            passSettingsBack(leaving, target);
        }
        // Before the close too, which shortens the hold, and closes nothing if the target is down.
        long began = System.nanoTime();
        catchUp(target);
        long usualNanos = Math.min(HOLD_PER_CATCH_UP * (System.nanoTime() - began), LONGEST_HOLD.toNanos());
        hold = Duration.ofNanos(Math.max(hold.toNanos(), usualNanos));
        if (leaving != null) {
            index.searches().awaitLull(leaving, hold);
        }
        Feed.Fence before = fence.fence();
        OptionalLong turn = isOpenAt(before, wanted) ? OptionalLong.empty() : fence.close(before, wanted.epoch());
        if (turn.isEmpty()) {
            return;
        }
        CompletableFuture<Void> caughtUp =
                CompletableFuture.runAsync(() -> catchUp(target), Thread::startVirtualThread);
        LayoutId previous = before.serving();
        try {
            caughtUp.get(
                    (previous == null || hold.compareTo(LONGEST_HOLD) > 0 ? PATIENCE : hold).toMillis(),
                    TimeUnit.MILLISECONDS);
            fence.open(turn.getAsLong(), wanted);
        } catch (ExecutionException | TimeoutException e) {
            hold = hold.compareTo(LONGEST_HOLD) > 0 ? hold : hold.multipliedBy(2);
            if (previous != null) {
                // At its own epoch, because the next try will open the target at the wanted one.
                fence.open(turn.getAsLong(), new Route(before.epoch(), previous));
            }
        }
    }

    private static void halt(Blocker obstacle) {
        throw new ProblemException(Problem.refused(List.of(obstacle)));
    }

    /** Nothing may stop a detach. */
    private void passSettingsBack(IndexLayout leaving, IndexLayout target) {
        try {
            index.store().passSettingsBack(leaving, target);
        } catch (StoreException e) {
            LOG.warn(
                    "{} goes without the settings of {}: {}",
                    target.concreteIndex(),
                    leaving.concreteIndex(),
                    e.getMessage());
        }
    }

    private void catchUp(IndexLayout target) {
        index.searches().refreshes(target).refreshNow();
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
        return fence.open() && isAt(fence, route);
    }

    private static boolean isAt(Feed.Fence fence, Route route) {
        return fence.epoch().equals(route.epoch()) && route.authority().equals(fence.serving());
    }
}
