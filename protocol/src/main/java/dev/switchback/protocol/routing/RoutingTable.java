package dev.switchback.protocol.routing;

import dev.switchback.protocol.Past;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that a router needs.
 *
 * @param revision grows with each change, and is the same on every controller
 * @param stores those of the datasets' layouts, for the SQL port. An earlier release gives none.
 * @param changes an earlier release gives none
 */
public record RoutingTable(
        long revision,
        Map<String, DatasetRoutes> datasets,
        Map<String, ServiceSpec> services,
        Map<String, IndexRoutes> indexes,
        List<Token> tokens,
        Map<String, StoreSpec> stores,
        @Nullable Past changes) {
    public RoutingTable {
        stores = Objects.requireNonNullElse(stores, Map.of());
    }

    public RoutingTable(
            long revision,
            Map<String, DatasetRoutes> datasets,
            Map<String, ServiceSpec> services,
            Map<String, IndexRoutes> indexes) {
        this(revision, datasets, services, indexes, List.of(), Map.of(), null);
    }

    public RoutingTable with(Past known) {
        return new RoutingTable(revision, datasets, services, indexes, tokens, stores, known);
    }
}
