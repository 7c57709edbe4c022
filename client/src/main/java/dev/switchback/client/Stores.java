package dev.switchback.client;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * What all connections of a data source share.
 *
 * @param autoCommit that of the first pool that was reached, with which each connection starts
 */
record Stores(
        String dataset,
        Map<String, List<Server>> servers,
        RouteCache routes,
        Settler settler,
        Duration patience,
        CompletableFuture<Boolean> autoCommit) {
    Stores(Dataset dataset, Map<String, List<DataSource>> shards, Duration patience) {
        this(
                dataset.name(),
                serversOf(shards),
                new RouteCache(dataset),
                new Settler(dataset),
                patience,
                new CompletableFuture<>());
    }

    /** Null while no router has answered. */
    @Nullable
    Scope scope(@Nullable String placementValue) throws SQLException {
        DatasetRoutes latest = routes.latest();
        try {
            return latest == null ? null : new Scope(latest, placementValue);
        } catch (ProblemException badValue) {
            throw new java.sql.SQLDataException(badValue.getMessage(), "22023", badValue);
        }
    }

    boolean pointAwayFrom(Server server, @Nullable String placementValue) throws SQLException {
        Scope scope = scope(placementValue);
        return scope != null && !scope.authorities().contains(server.store());
    }

    private static Map<String, List<Server>> serversOf(Map<String, List<DataSource>> shards) {
        Map<String, List<Server>> servers = new LinkedHashMap<>();
        shards.forEach((store, sources) -> servers.put(
                store, sources.stream().map(source -> new Server(store, source)).toList()));
        return servers;
    }
}
