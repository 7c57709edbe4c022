package dev.switchback.router;

import dev.switchback.node.Door;
import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.pgwire.SqlState;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.ClusterStatus.RouterStatus;
import dev.switchback.router.sql.Roster;
import dev.switchback.router.sql.SqlPort;
import dev.switchback.router.sql.SqlRefusal;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a SQL cancel to the router that has its session. The key only says which of the routers on the roll that is, so a
 * client cannot have us call an address of its choosing. Anyone may send a cancel, so their cost is bounded.
 */
final class CancelRelay implements Roster {
    private static final Logger LOG = LoggerFactory.getLogger(CancelRelay.class);
    private static final String CANCELS = "/v1/sql-cancels/";
    private static final Pattern CANCEL = Pattern.compile(CANCELS + "([0-7][0-9a-f]{15})");
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ROLL_KEPT = Duration.ofSeconds(5);
    private static final int MOST_AT_ONCE = 32;

    private final NodeConfig config;
    private final RollMembership roll;
    private final Semaphore turns = new Semaphore(MOST_AT_ONCE);
    private List<RouterStatus> routers = List.of();
    private long askedNanos = System.nanoTime() - ROLL_KEPT.toNanos();

    CancelRelay(NodeConfig config, RollMembership roll) {
        this.config = config;
        this.roll = roll;
    }

    /** Says whether the request was another router's cancel, which is then being answered. */
    static boolean servesCancel(HttpServerRequest request, Door door, SqlPort port) {
        if (!request.uri().startsWith(CANCELS)) {
            return false;
        }
        Matcher path = CANCEL.matcher(request.uri());
        if (!door.isClusterToken(Door.secretOf(request)) || !path.matches()) {
            throw Door.unauthorized();
        }
        var _ = Future.fromCompletionStage(port.cancel(Long.parseLong(path.group(1), 16)), Vertx.currentContext())
                .onComplete(_ -> NodeServer.end(request, Buffer.buffer(Json.text(new Done()))));
        return true;
    }

    @Override
    public void requireServing() {
        try {
            roll.requireServing();
        } catch (ProblemException off) {
            throw new SqlRefusal(SqlState.CANNOT_CONNECT_NOW, off.problem().detail());
        }
    }

    @Override
    public int ownNumber() {
        return numberOf(config.name());
    }

    private static int numberOf(String name) {
        return name.hashCode() & ((1 << NUMBER_BITS) - 1);
    }

    @Override
    public CompletableFuture<?> passOnCancel(int router, long key) {
        if (!turns.tryAcquire()) {
            return CompletableFuture.completedFuture(false);
        }
        return CompletableFuture.runAsync(() -> passOn(router, key), Thread::startVirtualThread)
                .whenComplete((_, _) -> turns.release());
    }

    private void passOn(int number, long key) {
        for (RouterStatus router : routers()) {
            if (numberOf(router.name()) == number && !router.name().equals(config.name())) {
                try {
                    config.client(List.of(URI.create(router.url())))
                            .post(CANCELS + Long.toHexString(key), new Done(), Done.class, TIMEOUT);
                } catch (ProblemException unheard) {
                    LOG.debug("{} did not take a cancel", router.name());
                }
            }
        }
    }

    /** With the controllers down, the last roll will do. */
    private synchronized List<RouterStatus> routers() {
        if (System.nanoTime() - askedNanos >= ROLL_KEPT.toNanos()) {
            try {
                routers = config.client(config.controllers())
                        .get(ClusterStatus.PATH, ClusterStatus.class, TIMEOUT)
                        .routers();
            } catch (ProblemException down) {
                LOG.debug("the roll cannot be read: {}", down.getMessage());
            }
            askedNanos = System.nanoTime();
        }
        return routers;
    }
}
