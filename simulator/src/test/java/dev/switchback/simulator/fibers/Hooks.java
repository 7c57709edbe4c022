package dev.switchback.simulator.fibers;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * What rewritten code calls in place of the JDK. Each public method replaces the JDK's of the same name and parameters; for
 * an instance method the receiver comes first. If the product takes up another way to wait, add it here.
 */
public final class Hooks {
    private Hooks() {}

    public static long nanoTime() {
        return scheduler().nanos();
    }

    public static long currentTimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime());
    }

    public static void sleep(Duration time) throws InterruptedException {
        block(() -> false, time.toNanos());
    }

    public static void sleep(long millis) throws InterruptedException {
        sleep(Duration.ofMillis(millis));
    }

    public static void parkNanos(long nanos) {
        scheduler().await(() -> false, nanos);
    }

    public static Thread start(Thread.Builder builder, Runnable task) {
        return startVirtualThread(task);
    }

    public static Thread startVirtualThread(Runnable task) {
        return scheduler().start(Scheduler.node(), task::run);
    }

    public static void interrupt(Thread thread) {
        scheduler().fiberOf(thread).ifPresent(fiber -> fiber.interrupted = true);
    }

    public static void join(Thread thread) throws InterruptedException {
        join(thread, Duration.ofNanos(Scheduler.FOREVER));
    }

    public static boolean join(Thread thread, Duration limit) throws InterruptedException {
        Scheduler scheduler = scheduler();
        return block(() -> scheduler.fiberOf(thread).isEmpty(), limit.toNanos());
    }

    public static ExecutorService newCachedThreadPool(ThreadFactory factory) {
        return new FiberPerTask();
    }

    public static ExecutorService newVirtualThreadPerTaskExecutor() {
        return new FiberPerTask();
    }

    public static void monitorEnter(Object lock) {
        Monitor.of(lock).enter();
    }

    public static void monitorExit(Object lock) {
        Monitor.of(lock).exit(lock);
    }

    public static void wait(Object lock, long millis) throws InterruptedException {
        Monitor.of(lock).await(millis == 0 ? Scheduler.FOREVER : TimeUnit.MILLISECONDS.toNanos(millis));
    }

    public static void wait(Object lock) throws InterruptedException {
        wait(lock, 0);
    }

    public static void timedWait(TimeUnit unit, Object lock, long limit) throws InterruptedException {
        Monitor.of(lock).await(unit.toNanos(limit));
    }

    public static void notifyAll(Object lock) {
        Monitor.of(lock).wakeAll();
    }

    public static void acquireUninterruptibly(Semaphore permits) {
        scheduler().await(() -> permits.availablePermits() > 0, Scheduler.FOREVER);
        permits.acquireUninterruptibly();
    }

    public static void acquire(Semaphore permits) throws InterruptedException {
        block(() -> permits.availablePermits() > 0, Scheduler.FOREVER);
        permits.acquire();
    }

    public static boolean tryAcquire(Semaphore permits, long limit, TimeUnit unit) throws InterruptedException {
        return block(() -> permits.availablePermits() > 0, unit.toNanos(limit)) && permits.tryAcquire();
    }

    public static boolean await(CountDownLatch latch, long limit, TimeUnit unit) throws InterruptedException {
        return block(() -> latch.getCount() == 0, unit.toNanos(limit));
    }

    public static <T> T get(Future<T> future) throws InterruptedException, ExecutionException {
        block(future::isDone, Scheduler.FOREVER);
        return future.get();
    }

    public static <T> T get(Future<T> future, long limit, TimeUnit unit)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (!block(future::isDone, unit.toNanos(limit))) {
            throw new TimeoutException();
        }
        return future.get();
    }

    public static <T> T join(CompletableFuture<T> future) {
        scheduler().await(future::isDone, Scheduler.FOREVER);
        return future.join();
    }

    public static <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long limit, TimeUnit unit) {
        after(future, unit.toNanos(limit), () -> future.completeExceptionally(new TimeoutException()));
        return future;
    }

    public static <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, T value, long limit, TimeUnit unit) {
        after(future, unit.toNanos(limit), () -> future.complete(value));
        return future;
    }

    /** Comes before a call that would wait, or start a thread, outside the scheduler. */
    @SuppressWarnings("DoNotCallSuggester")
    public static void unsupported(String call) {
        throw new AssertionError("the simulator has no hook for " + call + "; add one to Hooks");
    }

    static boolean block(BooleanSupplier condition, long limitNanos) throws InterruptedException {
        Scheduler.Fiber self = Scheduler.current();
        boolean inTime = self.scheduler.await(() -> self.interrupted || condition.getAsBoolean(), limitNanos);
        if (self.interrupted) {
            self.interrupted = false;
            throw new InterruptedException();
        }
        return inTime;
    }

    private static void after(Future<?> future, long limitNanos, Runnable late) {
        startVirtualThread(() -> {
            if (!scheduler().await(future::isDone, limitNanos)) {
                late.run();
            }
        });
    }

    private static Scheduler scheduler() {
        return Scheduler.current().scheduler;
    }

    /** An agent is only ever killed here, so this is never shut down. */
    private static final class FiberPerTask extends AbstractExecutorService {
        @Override
        public void execute(Runnable task) {
            startVirtualThread(task);
        }

        @Override
        public void shutdown() {
            unsupported("shutdown");
        }

        @Override
        public List<Runnable> shutdownNow() {
            shutdown();
            return List.of();
        }

        @Override
        public boolean isShutdown() {
            return false;
        }

        @Override
        public boolean isTerminated() {
            return false;
        }

        @Override
        public boolean awaitTermination(long limit, TimeUnit unit) {
            return false;
        }
    }
}
