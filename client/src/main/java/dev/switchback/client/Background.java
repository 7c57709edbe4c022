package dev.switchback.client;

import java.sql.SQLException;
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

    /** Whether it has ended by then, well or badly. */
    static boolean await(CompletableFuture<?> work, Duration patience) throws SQLException {
        try {
            work.get(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException toldByTheFuture) {
            // The caller looks at the future itself.
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw SqlFailures.noStore("interrupted", interrupted);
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
