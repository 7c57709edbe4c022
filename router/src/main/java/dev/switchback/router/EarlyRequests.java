package dev.switchback.router;

import dev.switchback.node.NodeServer;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the requests that come while a router first asks the controllers for its routes, and connects to their agents. Clients come back as soon as it listens,
 * and would be refused for want of a moment. One for each event loop.
 */
final class EarlyRequests implements Handler<HttpServerRequest> {
    /** Nothing is known of their senders yet. */
    private static final int MOST_KEPT = 2_000;

    private final CompletableFuture<?> started;
    private final Handler<HttpServerRequest> next;
    private int kept;

    EarlyRequests(CompletableFuture<?> started, Handler<HttpServerRequest> next) {
        this.started = started;
        this.next = next;
    }

    @Override
    public void handle(HttpServerRequest request) {
        if (started.isDone() || ++kept > MOST_KEPT) {
            next.handle(request);
            return;
        }
        request.pause();
        Future.fromCompletionStage(started, Vertx.currentContext()).onComplete(_ -> {
            try {
                // One whose client has gone would never be told so, and would keep its room.
                if (!request.response().closed()) {
                    next.handle(request);
                }
            } catch (RuntimeException failure) {
                NodeServer.send(request, NodeServer.problemOf(failure));
            } finally {
                request.resume();
            }
        });
    }
}
