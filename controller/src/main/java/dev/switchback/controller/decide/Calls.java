package dev.switchback.controller.decide;

import dev.switchback.protocol.ProblemException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Calls to a node that may be paused, and so neither answers nor hangs up. */
public final class Calls {
    private static final Duration CHECK_EVERY = Duration.ofMillis(50);

    private Calls() {}

    /** Waits for the call only while it is worth waiting for, and then gives up with a 504. */
    public static <T> T whileWorthIt(String callee, Supplier<T> call, BooleanSupplier worthIt) {
        FutureTask<T> task = new FutureTask<>(call::get);
        Thread.startVirtualThread(task);
        try {
            do {
                try {
                    return task.get(CHECK_EVERY.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException stillWaiting) {
                    // The loop's condition decides.
                }
            } while (worthIt.getAsBoolean());
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof ProblemException problem ? problem : new IllegalStateException(failure);
        } finally {
            task.cancel(true);
        }
        throw new ProblemException(504, "outcome_unknown", callee + " stopped answering");
    }
}
