package dev.switchback.agent.move.recovery;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells an old server that has stopped answering from a slow look. A look that hangs fails only after minutes. */
public final class OldSilence {
    private static final Duration LOOK_IS_LATE = Duration.ofMillis(500);
    private static final Duration PING_IS_LATE = Duration.ofSeconds(1);

    private final Runnable ping;
    private final AtomicBoolean pinging = new AtomicBoolean();
    private volatile @Nullable Long lookBeganNanos;
    private volatile @Nullable Long unansweredSinceNanos;

    public OldSilence(Runnable ping) {
        this.ping = ping;
    }

    public <R> R during(Supplier<R> look) {
        lookBeganNanos = System.nanoTime();
        try {
            return look.get();
        } finally {
            lookBeganNanos = null;
            unansweredSinceNanos = null;
        }
    }

    /** To be asked a few times a second. It does not block. */
    public boolean lasts() {
        if (!isOver(lookBeganNanos, LOOK_IS_LATE)) {
            return false;
        }
        if (pinging.compareAndSet(false, true)) {
            Long since = unansweredSinceNanos;
            unansweredSinceNanos = since == null ? Long.valueOf(System.nanoTime()) : since;
            Thread.startVirtualThread(this::ask);
        }
        return isOver(unansweredSinceNanos, PING_IS_LATE);
    }

    private void ask() {
        try {
            ping.run();
            unansweredSinceNanos = null;
        } catch (StoreException silent) {
            // The silence goes on.
        } finally {
            pinging.set(false);
        }
    }

    private static boolean isOver(@Nullable Long sinceNanos, Duration limit) {
        return sinceNanos != null && System.nanoTime() - sinceNanos > limit.toNanos();
    }
}
