package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Pending;
import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexSuspension;
import dev.switchback.stores.api.Suspensions;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets one shard's writers go on without a suspended layout. Orders may be stale, so the shard is asked after each
 * commit. It says so only once shard 0 has barred searches, and stops saying so before the layout is sent what it missed.
 */
final class IndexExcuses {
    private static final Duration PAUSE_AFTER_A_NO = Duration.ofMillis(20);

    private final ServedIndex index;
    private final int shard;
    private final LayoutId layout;
    private final Rounds<Done> checks;
    private final Set<CompletableFuture<Done>> deliveries = ConcurrentHashMap.newKeySet();
    private volatile @Nullable IndexSuspension fenced;

    IndexExcuses(ServedIndex index, int shard, LayoutId layout, Executor threads) {
        this.index = index;
        this.shard = shard;
        this.layout = layout;
        this.checks = new Rounds<>("the search fence", threads, this::check);
    }

    /** Completes the delivery of a write that has committed, as soon as that need not wait for it. */
    @SuppressWarnings("UndefinedEquals") // A delivery equals only itself.
    CompletableFuture<Done> cover(CompletableFuture<Done> delivery) {
        deliveries.add(delivery);
        var _ = delivery.whenComplete((_, _) -> deliveries.remove(delivery));
        if (ordered().isPresent()) {
            excuse(delivery);
        }
        return delivery;
    }

    void ordersChanged() {
        if (ordered().isPresent()) {
            deliveries.forEach(this::excuse);
        }
    }

    /** Whether a write would be excused, as far as is known. If that is only a matter of asking, it is asked. */
    boolean areGiven() {
        IndexSuspension step = ordered().orElse(null);
        if (step != null && !step.equals(fenced)) {
            var _ = checks.next(PAUSE_AFTER_A_NO.multipliedBy(10));
        }
        return step != null && step.equals(fenced);
    }

    /** Brings the shard up to the orders, and says whether it now excuses what had committed before this call. */
    boolean takeStep() {
        IndexSuspension step = ordered().filter(this::isFenced).orElse(null);
        fenced = step;
        return step != null;
    }

    private void excuse(CompletableFuture<Done> delivery) {
        CompletableFuture<Done> excused = checks.next(Pending.PATIENCE);
        var _ = excused.thenAccept(delivery::complete);
        var _ = delivery.whenComplete((_, _) -> excused.cancel(false));
    }

    private void check(Rounds<Done>.Round round) {
        if (takeStep()) {
            round.answer(new Done());
        } else {
            LockSupport.parkNanos(PAUSE_AFTER_A_NO.toNanos());
        }
    }

    /** Any agent may take the step, so writers wait for no other agent. */
    private boolean isFenced(IndexSuspension step) {
        Suspensions own = index.feed(shard).suspensions(layout);
        return own.standing().filter(now -> now.epoch().equals(step.epoch())).isPresent()
                || (index.feed(0).suspensions(layout).take(step.epoch(), true) && own.take(step.epoch(), true));
    }

    private Optional<IndexSuspension> ordered() {
        return index.orders().suspension(layout).filter(step -> !step.lifted());
    }
}
