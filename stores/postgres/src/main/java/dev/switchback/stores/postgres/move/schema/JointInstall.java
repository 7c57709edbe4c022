package dev.switchback.stores.postgres.move.schema;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lets a link's old store make its functions while the new one does. It gets one try, so that a new store which keeps failing
 * does not keep the old one busy.
 */
public final class JointInstall {
    /** More links keep the processors busy by themselves. */
    private static final int MOST_LINKS = 4;

    /** The old store's open transaction holds up every other step. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private final AtomicBoolean tried = new AtomicBoolean();

    /** Returns once {@code first} has succeeded. {@code step} is given a question to ask before it commits: whether it has yet. */
    public void beside(Runnable first, int links, Consumer<BooleanSupplier> step) {
        if (links > MOST_LINKS || tried.getAndSet(true)) {
            first.run();
            return;
        }
        CompletableFuture<Void> running = CompletableFuture.runAsync(
                first, task -> Thread.ofPlatform().daemon().name("install").start(task));
        CompletableFuture<Boolean> succeeded = running.handle((_, failure) -> failure == null);
        try {
            step.accept(() -> succeeded
                    .copy()
                    .completeOnTimeout(false, LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                    .join());
        } catch (RuntimeException e) {
            if (succeeded.join()) {
                throw e;
            }
        }
        try {
            running.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
