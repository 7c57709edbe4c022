package dev.switchback.protocol.orders;

import java.time.Duration;
import java.util.List;

/**
 * An agent's call to a controller.
 *
 * @param near the names of the shards that this agent should be first choice for, such as {@code main-3}
 * @param revision the {@link Orders#revision} that it holds, or 0
 * @param release its {@link #RELEASE}
 */
public record AgentCall(String name, String url, List<String> near, long revision, int release) {
    /** Raise it with each release that changes what an agent stores on a shard, since earlier agents cannot work there then. */
    public static final int RELEASE = 8;

    /**
     * Enrols the agent if need be, then answers with {@link Orders} once there is a later revision, or after
     * {@link #WATCH_WAIT} with one that is empty but for that controller's revision.
     */
    public static final String WATCH = "/v1/agents/watch";

    public static final Duration WATCH_WAIT = Duration.ofSeconds(2);
}
