package dev.switchback.protocol.routing;

import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.util.Map;

/**
 * A router's call to a controller.
 *
 * @param confirmed for each dataset, the {@link DatasetRoutes#epoch} that the router now routes by
 * @param revision the {@link RoutingTable#revision} that it holds, or 0
 * @param brief it takes a {@link RoutingTable#brief} table, which an earlier release does not
 */
public record RouterCall(String name, String url, Map<String, Epoch> confirmed, long revision, boolean brief) {
    /** Puts the router on the roll, through the log, and answers with the current {@link RoutingTable}. */
    public static final String JOIN = "/v1/routers/join";

    /**
     * Confirms, then answers with a {@link RoutingTable} once there is a later revision, or after {@link #WATCH_WAIT}
     * with one that is empty but for that controller's revision. A router that has been retired gets 410.
     */
    public static final String WATCH = "/v1/routers/watch";

    /** The code of the 503 that a watch gets from controllers which have never heard of the router. */
    public static final String UNKNOWN_ROUTER = "unknown_router";

    /** Takes the router off the roll at a clean shutdown, and answers {@code Done}. */
    public static final String LEAVE = "/v1/routers/leave";

    public static final Duration WATCH_WAIT = Duration.ofSeconds(2);

    public RouterCall(String name, String url, Map<String, Epoch> confirmed, long revision) {
        this(name, url, confirmed, revision, false);
    }
}
