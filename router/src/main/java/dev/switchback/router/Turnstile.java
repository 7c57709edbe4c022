package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import io.micrometer.core.instrument.Counter;
import io.netty.channel.ChannelConfig;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Keeps refusals from taking all of an event loop's time. A loop serves its sockets in turn, so with thousands that ask
 * again at once, an agent's replies would be read once a second. When refusals come faster than a few for each turn, a
 * refused connection is not read again until those refused before it have been. Its next request waits in the kernel, at
 * no cost. One for each event loop.
 */
final class Turnstile {
    private static final int REFUSALS_AT_A_TURN = 32;

    /** A request that has waited this long may well have lost its client, which only a further read would show. */
    private static final long STALE_NANOS = Duration.ofSeconds(1).toNanos();

    /** A client that gives up waiting cannot know that its write was refused. */
    private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(4).toNanos();

    /** Few enough to be read within the next turn, after which their requests would pass for fresh ones. */
    private static final int OVERDUE_AT_A_TURN = 256;

    private final Vertx vertx;
    private final Counter pauses;
    private final SequencedMap<HttpConnection, Long> pausedAt = new LinkedHashMap<>();
    private final Set<HttpConnection> resumedLate = new HashSet<>();
    private int refusalsInTurn;
    private boolean timerIsSet;

    Turnstile(Vertx vertx, Counter pauses) {
        this.vertx = vertx;
        this.pauses = pauses;
    }

    /** Refuses a request that was waiting on a connection which was paused for long. */
    void requireFresh(HttpServerRequest request) {
        // A pipelined one comes though its connection is paused. Vert.x then decides when to read, and must not be
        // overruled.
        if (!pausedAt.isEmpty() && pausedAt.remove(request.connection()) != null) {
            socketOf(request.connection()).setAutoRead(true);
        }
        if (!resumedLate.isEmpty() && resumedLate.contains(request.connection())) {
            throw new ProblemException(Allowance.SHED);
        }
    }

    void noteRefused(HttpServerRequest request) {
        // An HTTP/2 connection carries other requests. One that has done its waiting is owed a chance with a fresh one.
        if (request.version() == HttpVersion.HTTP_2 || resumedLate.remove(request.connection())) {
            return;
        }
        setTimer();
        if (++refusalsInTurn > REFUSALS_AT_A_TURN || !pausedAt.isEmpty()) {
            ChannelConfig socket = socketOf(request.connection());
            if (socket.isAutoRead()) {
                socket.setAutoRead(false);
                pausedAt.put(request.connection(), System.nanoTime());
                pauses.increment();
            }
        }
    }

    /** A timer runs only between two rounds of the loop over its sockets, so the busier the loop, the rarer the turns. */
    private void setTimer() {
        if (!timerIsSet) {
            timerIsSet = true;
            vertx.setTimer(1, _ -> turn());
        }
    }

    private void turn() {
        timerIsSet = false;
        refusalsInTurn = 0;
        resumedLate.clear();
        if (!pausedAt.isEmpty()) {
            resumeSome();
            // Only now, or it could fall due before the sockets have been read.
            setTimer();
        }
    }

    private void resumeSome() {
        long now = System.nanoTime();
        for (int resumed = 0; resumed < OVERDUE_AT_A_TURN && !pausedAt.isEmpty(); resumed++) {
            if (resumed >= REFUSALS_AT_A_TURN && now - pausedAt.firstEntry().getValue() < LONGEST_PAUSE_NANOS) {
                return;
            }
            Map.Entry<HttpConnection, Long> first = pausedAt.pollFirstEntry();
            socketOf(first.getKey()).setAutoRead(true);
            if (now - first.getValue() > STALE_NANOS) {
                resumedLate.add(first.getKey());
            }
        }
    }

    /** Vert.x's own pause goes on reading, and keeps what it reads in the heap. */
    private static ChannelConfig socketOf(HttpConnection connection) {
        return ((ConnectionBase) connection).channel().config();
    }
}
