package dev.switchback.agent.index;

import dev.switchback.protocol.search.SearchRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Whether one suspension of a layout is likely to end soon. A pause of the cluster then only delays searches, while an
 * outage refuses them at once, so that they do not pile up.
 */
final class ReturnOutlook {

    /** A layout that is well may be kept out for 30 s, if it has failed again and again. */
    private static final Duration LONGEST = Duration.ofSeconds(45);

    private final LongSupplier clockNanos;
    private final long beganNanos;
    private CompletableFuture<?> trial = CompletableFuture.completedFuture(true);
    private long wellNanos;

    ReturnOutlook(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.beganNanos = clockNanos.getAsLong();
        this.wellNanos = beganNanos;
    }

    /** @param isWell finds out in the background whether the layout could answer now; one runs at a time */
    synchronized boolean isGood(Supplier<CompletableFuture<Boolean>> isWell) {
        long now = clockNanos.getAsLong();
        if (now - beganNanos > LONGEST.toNanos() || now - wellNanos > SearchRequest.STALL_LIMIT.toNanos()) {
            return false;
        }
        if (trial.isDone()) {
            trial = isWell.get().thenAccept(this::note);
        }
        return true;
    }

    private synchronized void note(boolean well) {
        if (well) {
            wellNanos = clockNanos.getAsLong();
        }
    }
}
