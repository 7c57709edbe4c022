package dev.switchback.router;

import io.vertx.core.Promise;

/** For the steps of a request that run in a timer or a callback. */
final class GuardedSteps {
    private GuardedSteps() {}

    /** What is thrown there would otherwise leave the client waiting for ever. */
    static void guarded(Promise<?> result, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException failure) {
            result.tryFail(failure);
        }
    }
}
