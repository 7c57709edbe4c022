package dev.switchback.client;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.Slicing;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the routes say of the records that a connection is for: those of one placement value, or all. */
final class Scope {
    private final DatasetRoutes routes;
    private final @Nullable SliceId slice;
    private final List<Route> slices;

    /** Fails with a {@link ProblemException} if the value cannot be the placement column's. */
    Scope(DatasetRoutes routes, @Nullable String placementValue) {
        this.routes = routes;
        this.slice = placementValue == null ? null : routes.slicing().sliceOfPlacement(placementValue);
        this.slices = slice != null
                ? List.of(routes.routeOf(slice))
                : routes.shards().stream()
                        .flatMap(shard -> shard.routes().stream())
                        .distinct()
                        .toList();
    }

    /** The stores that have the authority: two, if a canary divides the records. */
    Set<String> authorities() {
        return slices.stream()
                .flatMap(route -> routes.layout(route.authority()).stream())
                .map(LayoutName::store)
                .collect(Collectors.toSet());
    }

    /** The dataset's store, and during a move the new one after it. */
    List<String> stores() {
        return routes.layouts().stream().map(LayoutName::store).distinct().toList();
    }

    /** For one of {@link #stores}. */
    int shardsOf(String store) {
        Slicing target = routes.slicing().target();
        return target == null || isOld(store) ? routes.slicing().shards() : target.shards();
    }

    /** Empty if the records are on several of its shards, or the routes do not know the store. */
    OptionalInt shardIn(String store) {
        if (slice == null || !stores().contains(store)) {
            return OptionalInt.empty();
        }
        Link link = routes.slicing().link(slice.shard());
        return OptionalInt.of(isOld(store) ? link.from() : link.to());
    }

    /** A store that was detached while it was cut off goes on giving out tickets, at epochs that have been left behind. */
    boolean supersedes(SqlTicket ticket) {
        Epoch given =
                ticket.parts().stream().flatMap(part -> part.epochs().stream()).reduce(Epoch.NONE, Epoch::max);
        return slices.stream()
                .anyMatch(route -> !route.authority().equals(ticket.layout())
                        && route.epoch().isAfter(given));
    }

    private boolean isOld(String store) {
        return store.equals(routes.layouts().get(0).store());
    }
}
