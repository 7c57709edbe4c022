package dev.switchback.router;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.access.Keyring;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.routing.HeldTokens;
import dev.switchback.protocol.routing.KnownLayouts;
import dev.switchback.protocol.routing.LiveSecrets;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.protocol.spec.ServiceSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What a router routes by: the controllers' latest table, and whatever newer routes the stores have shown it since. */
final class Routes {
    private volatile RoutingTable table = new RoutingTable(0, Map.of(), Map.of(), Map.of());
    private volatile Keyring keyring = new Keyring(List.of());
    private HeldTokens tokens = HeldTokens.NONE;
    private volatile boolean aheadOfControllers;
    private final List<Runnable> watchers = new CopyOnWriteArrayList<>();

    private final LayoutNames names;

    /** The routes that a store has shown, and the controllers have yet to. */
    private final Map<Place, List<Route>> shown = new HashMap<>();

    Routes() {
        this(new LayoutNames(_ -> CompletableFuture.completedFuture(new KnownLayouts(Map.of()))));
    }

    Routes(LayoutNames names) {
        this.names = names;
    }

    RoutingTable table() {
        return table;
    }

    /** It is run after each change, and must not block. */
    void watch(Runnable watcher) {
        watchers.add(watcher);
    }

    long revision() {
        return table.revision();
    }

    boolean aheadOfControllers() {
        return aheadOfControllers;
    }

    Keyring keyring() {
        return keyring;
    }

    Map<String, Epoch> epochs() {
        Map<String, Epoch> epochs = new HashMap<>();
        table.datasets().forEach((name, routes) -> epochs.put(name, routes.epoch()));
        return epochs;
    }

    DatasetRoutes of(String dataset) {
        DatasetRoutes routes = table.datasets().get(dataset);
        if (routes == null) {
            throw new ProblemException(404, "no_such_dataset", "no dataset named '" + dataset + "' has been adopted");
        }
        return routes;
    }

    IndexRoutes index(String name) {
        IndexRoutes routes = table.indexes().get(name);
        if (routes == null) {
            throw new ProblemException(404, "no_such_index", "there is no index named '" + name + "'");
        }
        return routes;
    }

    Collection<ServiceSpec> services() {
        return table.services().values();
    }

    Optional<ServiceSpec> service(String name) {
        return Optional.ofNullable(table.services().get(name));
    }

    LayoutNames names() {
        return names;
    }

    synchronized HeldTokens heldTokens() {
        return tokens;
    }

    synchronized void recall(HeldTokens ofLastRun) {
        tokens = ofLastRun.afterARestart();
    }

    /**
     * Takes a later revision. A move's links report a handoff one by one, and each time the SQL sessions of the others would go back to
     * the store that they have left. So what the stores have shown of that very move is kept. Any other learned route is forgotten, which costs
     * one more rejection, whereas keeping it could carry it over into another dataset that was adopted under the same name.
     */
    synchronized void offer(RoutingTable offered) {
        if (offered.revision() > table.revision()) {
            shown.keySet()
                    .removeIf(link -> !isSameMove(
                            table.datasets().get(link.dataset()),
                            offered.datasets().get(link.dataset())));
            take(offered);
        }
    }

    /** That of its last run is no word of the controllers on any token. */
    synchronized void offerRecalled(RoutingTable recalled) {
        offer(recalled);
        tokens = tokens.afterARestart();
    }

    synchronized void replace(RoutingTable offered) {
        shown.clear();
        take(offered);
    }

    private static boolean isSameMove(@Nullable DatasetRoutes held, @Nullable DatasetRoutes offered) {
        return held != null
                && offered != null
                && offered.slicing().target() != null
                && offered.shapedAt().equals(held.shapedAt())
                && offered.layouts().equals(held.layouts())
                && offered.shards().size() == held.shards().size()
                && !held.epoch().isAfter(offered.epoch());
    }

    private void take(RoutingTable offered) {
        keyring = new Keyring(offered.tokens());
        tokens = tokens.with(offered);
        offered.datasets().forEach((dataset, routes) -> names.note(dataset, routes.layouts()));
        RoutingTable next = offered.whole();
        for (var link : List.copyOf(shown.entrySet())) {
            Optional<RoutingTable> ahead = withNewer(next, link.getKey(), link.getValue());
            next = ahead.orElse(next);
            if (ahead.isEmpty()) {
                shown.remove(link.getKey());
            }
        }
        table = next;
        aheadOfControllers = !shown.isEmpty();
        watchers.forEach(Runnable::run);
    }

    /** It only takes away: what a restore of the controllers has revived, they must hear of from this router first. */
    synchronized boolean keepOnly(LiveSecrets live) {
        RoutingTable kept = table.withOnlySecrets(live.hashes());
        if (live.revision() < table.revision() || kept.tokens().equals(table.tokens())) {
            return false;
        }
        table = kept;
        keyring = new Keyring(kept.tokens());
        return true;
    }

    List<String> agents() {
        return table.datasets().values().stream()
                .flatMap(routes -> routes.shards().stream())
                .flatMap(shard -> shard.agents().stream())
                .distinct()
                .toList();
    }

    /** Takes those of a shard's routes that are newer in the store than here, unless the shards have been numbered anew. */
    synchronized void learn(String dataset, Epoch shapedAt, int shard, List<Route> inStore) {
        DatasetRoutes routes = table.datasets().get(dataset);
        if (routes == null
                || !routes.shapedAt().equals(shapedAt)
                || shard >= routes.shards().size()) {
            return;
        }
        Place place = new Place(dataset, shard);
        withNewer(table, place, inStore).ifPresent(ahead -> {
            ShardRoutes merged = place.in(ahead);
            merged.routes().stream()
                    .map(Route::authority)
                    .distinct()
                    .forEach(layout -> names.askIfUnknown(dataset, layout, merged.agents()));
            shown.put(place, merged.routes());
            table = ahead;
            aheadOfControllers = true;
            watchers.forEach(Runnable::run);
        });
    }

    /** Empty if none of them is newer. */
    private static Optional<RoutingTable> withNewer(RoutingTable known, Place place, List<Route> inStore) {
        ShardRoutes held = place.in(known);
        List<Route> merged = new ArrayList<>(held.routes());
        for (int bucket = 0; bucket < Math.min(merged.size(), inStore.size()); bucket++) {
            if (inStore.get(bucket).epoch().isAfter(merged.get(bucket).epoch())) {
                merged.set(bucket, inStore.get(bucket));
            }
        }
        if (merged.equals(held.routes())) {
            return Optional.empty();
        }
        DatasetRoutes routes = Objects.requireNonNull(known.datasets().get(place.dataset()));
        List<ShardRoutes> shards = new ArrayList<>(routes.shards());
        shards.set(place.shard(), new ShardRoutes(held.agents(), merged));
        Map<String, DatasetRoutes> datasets = new HashMap<>(known.datasets());
        datasets.put(place.dataset(), routes.with(shards));
        return Optional.of(known.with(datasets));
    }

    private record Place(String dataset, int shard) {
        ShardRoutes in(RoutingTable table) {
            return Objects.requireNonNull(table.datasets().get(dataset))
                    .shards()
                    .get(shard);
        }
    }
}
