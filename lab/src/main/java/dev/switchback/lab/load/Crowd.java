package dev.switchback.lab.load;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Connections that are kept open and used in turn, as those of many application servers are. One pool would use only
 * the few that it needs. It belongs to one event loop.
 */
final class Crowd {
    private final HttpClientAgent client;
    private final Deque<HttpClientConnection> idle = new ArrayDeque<>();

    private static final class AllBusy extends RuntimeException {
        private static final long serialVersionUID = 1;

        AllBusy() {
            super(null, null, false, false);
        }
    }

    Crowd(HttpClientAgent client) {
        this.client = client;
    }

    /** One after another, so that the server's backlog never overflows. */
    void grow(URI router, int more, Promise<Void> done) {
        if (more == 0) {
            done.complete();
            return;
        }
        client.connect(new HttpConnectOptions()
                        .setSsl("https".equals(router.getScheme()))
                        .setHost(router.getHost())
                        .setPort(router.getPort()))
                .onFailure(done::fail)
                .onSuccess(connection -> {
                    connection.exceptionHandler(_ -> {});
                    idle.addLast(connection);
                    grow(router, more - 1, done);
                });
    }

    /** Fails if every connection is waiting for a reply. One that breaks is not replaced. */
    Future<HttpClientRequest> request(RequestOptions options) {
        HttpClientConnection connection = idle.pollFirst();
        if (connection == null) {
            return Future.failedFuture(new AllBusy());
        }
        return connection
                .request(options)
                .onSuccess(request ->
                        request.response().compose(reply -> reply.end()).onSuccess(_ -> idle.addLast(connection)));
    }
}
