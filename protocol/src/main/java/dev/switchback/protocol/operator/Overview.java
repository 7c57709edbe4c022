package dev.switchback.protocol.operator;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.routing.PortSessions;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the console draws, by {@code GET} on {@link #PATH}, with {@code ?name=} for one migration or index. It is one
 * controller's own copy and does not pass through the log, so it is there without a majority too.
 *
 * @param inTouch false if this controller follows no leader, and so may be behind by any amount
 * @param roles those that the caller's token has, or includes
 * @param controllers the URL of each that answers, by name
 * @param attention for each migration, index and dataset, the blockers that have lasted and need an operator
 * @param detail absent unless the name is that of a migration or an index
 * @param groups the tables of each dataset that is a group, as its file names them
 * @param sessions those of the SQL port, if that one is a move; they may be a few seconds old
 * @param timeline of that one, oldest first
 * @param audit the latest entries about that one and an index's migrations or, with no name, about anything, oldest first
 */
public record Overview(
        Instant at,
        String controller,
        boolean inTouch,
        List<Role> roles,
        Map<String, URI> controllers,
        ClusterStatus cluster,
        Map<String, List<Blocker>> attention,
        @Nullable MigrationDetail detail,
        Map<String, List<String>> groups,
        @Nullable PortSessions sessions,
        List<Sample> timeline,
        List<History.Entry> audit) {
    public static final String PATH = "/v1/overview";

    /**
     * A second of the work, or a few seconds merged. Each shard's p99 is that of its last tenth of a second.
     *
     * @param medianP99Millis of the shards that had writes, or 0 if none had
     */
    public record Sample(long epochSecond, long recordsPerSecond, double medianP99Millis, double worstP99Millis) {}
}
