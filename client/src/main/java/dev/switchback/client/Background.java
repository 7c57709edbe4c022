package dev.switchback.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Threads for the calls that an application's thread must be able to walk away from. They end when they are idle. */
final class Background {
    private static final ThreadFactory DAEMONS = work -> {
        Thread thread = new Thread(work, "switchback-client");
        thread.setDaemon(true);
        return thread;
    };

    static final ExecutorService CALLS = Executors.newCachedThreadPool(DAEMONS);
    static final ScheduledThreadPoolExecutor TIMER = timer();

    private Background() {}

    /** Whether it has ended by then, well or badly. An interrupt ends the wait, and stays set. */
    static boolean await(CompletableFuture<?> work, Duration patience) {
        try {
            work.get(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException toldByTheFuture) {
            // The caller looks at the future itself.
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
        return work.isDone();
    }

    private static ScheduledThreadPoolExecutor timer() {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, DAEMONS);
        timer.setRemoveOnCancelPolicy(true);
        timer.setKeepAliveTime(1, TimeUnit.MINUTES);
        timer.allowCoreThreadTimeOut(true);
        return timer;
    }
}
