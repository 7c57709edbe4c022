package dev.switchback.stores.postgres.jdbc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * The server ends a transaction that stays silent, so that a paused agent holds no lock. One that is only busy must
 * say so.
 */
public final class Heartbeat {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private static final int BEATS_IN_A_TURN = 4;

    private Heartbeat() {}

    /**
     * As {@link #during}, for a call to another server, whose outcome must be heard even if the session is lost. Its next use then
     * fails. After a second the session gives up its turn in the pool, or a few silent old shards would hold all of a new server's.
     */
    public static <T> T behind(Session session, Supplier<T> work) {
        CountDownLatch done = new CountDownLatch(1);
        CompletableFuture<Void> beating =
                CompletableFuture.runAsync(() -> beatUntil(done, session), Thread::startVirtualThread);
        try {
            return work.get();
        } finally {
            done.countDown();
            beating.handle((_, lost) -> lost == null).join();
        }
    }

    private static void beatUntil(CountDownLatch done, Session session) {
        try {
            for (int beats = 1; !done.await(INTERVAL.toNanos(), TimeUnit.NANOSECONDS); beats++) {
                if (beats == BEATS_IN_A_TURN) {
                    session.standAside();
                }
                session.execute("SELECT");
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    /** Does work that may take long, and that does not use the session, while the session keeps speaking. */
    public static <T> T during(Session session, Supplier<T> work) {
        Thread caller = Thread.currentThread();
        CompletableFuture<T> result = CompletableFuture.supplyAsync(
                work,
                task -> Thread.ofPlatform().daemon().name("long-work").start(() -> {
                    task.run();
                    LockSupport.unpark(caller);
                }));
        LockSupport.parkNanos(INTERVAL.toNanos());
        while (!result.isDone() && !caller.isInterrupted()) {
            session.execute("SELECT");
            LockSupport.parkNanos(result.isDone() ? 0 : INTERVAL.toNanos());
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
