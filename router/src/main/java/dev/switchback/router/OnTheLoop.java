package dev.switchback.router;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;

/** Time limits that fall due on the caller's event loop. */
final class OnTheLoop {
    private OnTheLoop() {}

    /**
     * Use it in the place of {@link Future#timeout}. For a future of a plain promise that one fails on a thread of Netty's, and
     * all that waits for it then runs beside the loop.
     */
    static <T> Future<T> within(Vertx vertx, Duration limit, Future<T> awaited) {
        Promise<T> limited = Promise.promise();
        long timer = vertx.setTimer(Math.max(1, limit.toMillis()), _ -> limited.tryFail("no answer in " + limit));
        awaited.andThen(_ -> vertx.cancelTimer(timer)).onComplete(limited::tryComplete, limited::tryFail);
        return limited.future();
    }
}
