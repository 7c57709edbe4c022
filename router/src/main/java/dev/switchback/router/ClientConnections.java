package dev.switchback.router;

import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the clients' open connections, which take heap even while idle. Past the bound it is the oldest that goes, once
 * its request is answered: a new one has just sent a request, and old ones that sit idle must not keep everyone else out.
 * One for each event loop.
 */
final class ClientConnections {
    private static final int PLAIN_BYTES = 4 << 10;
    private static final int TLS_BYTES = 12 << 10;

    private final SequencedSet<HttpConnection> open = new LinkedHashSet<>();
    private final Budget budget;
    private final int bytesEach;
    private final Duration patience;

    ClientConnections(Budget budget, boolean tls, Duration patience) {
        this.budget = budget;
        this.bytesEach = tls ? TLS_BYTES : PLAIN_BYTES;
        this.patience = patience;
    }

    void noteUsed(HttpConnection connection) {
        if (!open.add(connection)) {
            return;
        }
        connection.closeHandler(_ -> forget(connection));
        budget.addConnection(bytesEach);
        if (budget.hasTooManyConnections()) {
            HttpConnection oldest = open.getFirst();
            forget(oldest);
            var _ = oldest.shutdown(patience.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private void forget(HttpConnection connection) {
        if (open.remove(connection)) {
            budget.removeConnection(bytesEach);
        }
    }
}
