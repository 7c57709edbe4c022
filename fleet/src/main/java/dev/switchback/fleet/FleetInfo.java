package dev.switchback.fleet;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a fleet.
 *
 * @param stores for each store, its shards' libpq URLs, with the password of the role that owns the database
 * @param search the URL of the first OpenSearch node, if the fleet has any
 * @param searchNodes the URLs of them all
 * @param sql each router's PostgreSQL port, as {@code host:port}
 * @param processes those that are running or paused
 */
public record FleetInfo(
        Map<String, List<String>> stores,
        @Nullable String search,
        List<String> searchNodes,
        List<String> routers,
        List<String> sql,
        List<String> controllers,
        List<String> agents,
        String tokenFile,
        List<FleetProcess> processes) {}
