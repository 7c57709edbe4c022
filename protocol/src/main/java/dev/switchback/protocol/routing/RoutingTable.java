package dev.switchback.protocol.routing;

import dev.switchback.protocol.Past;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that a router needs.
 *
 * @param revision grows with each change, and is the same on every controller
 * @param stores those of the datasets' layouts, for the SQL port. An earlier release gives none.
 * @param changes an earlier release gives none
 * @param revokedKeys of certificates
 */
public record RoutingTable(
        long revision,
        Map<String, DatasetRoutes> datasets,
        Map<String, ServiceSpec> services,
        Map<String, IndexRoutes> indexes,
        List<Token> tokens,
        Map<String, StoreSpec> stores,
        @Nullable Past changes,
        List<String> revokedKeys) {
    public RoutingTable {
        stores = Objects.requireNonNullElse(stores, Map.of());
        revokedKeys = Objects.requireNonNullElse(revokedKeys, List.of());
    }

    public RoutingTable(
            long revision,
            Map<String, DatasetRoutes> datasets,
            Map<String, ServiceSpec> services,
            Map<String, IndexRoutes> indexes) {
        this(revision, datasets, services, indexes, List.of(), Map.of(), null, List.of());
    }

    public RoutingTable(
            long revision,
            Map<String, DatasetRoutes> datasets,
            Map<String, ServiceSpec> services,
            Map<String, IndexRoutes> indexes,
            List<Token> tokens,
            Map<String, StoreSpec> stores,
            @Nullable Past changes) {
        this(revision, datasets, services, indexes, tokens, stores, changes, List.of());
    }

    /** For sending and saving: a shard whose slices all have one route gives it once. */
    public RoutingTable brief() {
        return withRoutes((routes, slices) -> routes.stream().distinct().count() == 1 ? routes.subList(0, 1) : routes);
    }

    /** Undoes {@link #brief}, if that was done. */
    public RoutingTable whole() {
        return withRoutes((routes, slices) -> routes.size() == 1 ? Collections.nCopies(slices, routes.get(0)) : routes);
    }

    private RoutingTable withRoutes(BiFunction<List<Route>, Integer, List<Route>> ofShard) {
        Map<String, DatasetRoutes> changed = new TreeMap<>();
        datasets.forEach((name, dataset) -> changed.put(
                name,
                dataset.with(dataset.shards().stream()
                        .map(shard -> new DatasetRoutes.ShardRoutes(
                                shard.agents(),
                                ofShard.apply(shard.routes(), dataset.slicing().bucketsPerShard())))
                        .toList())));
        return with(changed);
    }

    public RoutingTable with(Map<String, DatasetRoutes> others) {
        return new RoutingTable(revision, others, services, indexes, tokens, stores, changes, revokedKeys);
    }

    public RoutingTable with(Past known) {
        return new RoutingTable(revision, datasets, services, indexes, tokens, stores, known, revokedKeys);
    }

    public RoutingTable withOnlySecrets(Set<String> hashes) {
        List<Token> left = tokens.stream()
                .map(token -> token.with(token.secrets().stream()
                        .filter(secret -> hashes.contains(secret.hash()))
                        .toList()))
                .toList();
        return new RoutingTable(revision, datasets, services, indexes, left, stores, changes, revokedKeys);
    }
}
