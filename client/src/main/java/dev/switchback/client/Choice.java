package dev.switchback.client;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which pool has the records of one placement value, or all records, by these routes.
 *
 * @param pools each store's, in the order of its parts
 */
record Choice(
        Map<String, List<ApplicationPool>> pools,
        DatasetRoutes routes,
        @Nullable String value) {
    ApplicationPool pool() throws SQLException {
        String authority = authority();
        if (!pools.containsKey(authority)) {
            throw new NotAuthorityException(
                    "the authority is the store " + authority + ", which this data source was not given", null);
        }
        ApplicationPool own = poolIn(authority);
        if (value == null || own.name().store() != null || outlastsAHandoff(own)) {
            return own;
        }
        for (LayoutName layout : routes.layouts()) {
            List<ApplicationPool> parts = pools.get(layout.store());
            if (parts != null && parts.size() % routes.slicing().routedShards() == 0) {
                ApplicationPool finer = poolIn(layout.store());
                if (outlastsAHandoff(finer)) {
                    return finer;
                }
            }
        }
        return own;
    }

    private String authority() throws SQLException {
        Stream<Route> slices;
        try {
            slices = value == null
                    ? routes.shards().stream().flatMap(shard -> shard.routes().stream())
                    : Stream.of(routes.routeOf(routes.slicing().sliceOfPlacement(value)));
        } catch (ProblemException badValue) {
            throw new SQLDataException(badValue.getMessage(), "22023", badValue);
        }
        List<String> stores = slices.map(Route::authority)
                .distinct()
                .flatMap(layout -> routes.layout(layout).stream())
                .map(LayoutName::store)
                .distinct()
                .toList();
        if (stores.size() != 1) {
            throw ApplicationPool.misuse("a canary divides the records, so a connection needs a placement value");
        }
        return stores.get(0);
    }

    /** A part of one link is on one server, whichever store has the authority. */
    private boolean outlastsAHandoff(ApplicationPool pool) throws SQLException {
        return pool.name().store() == null && pool.name().links(routes).size() == 1;
    }

    private ApplicationPool poolIn(String store) throws SQLException {
        List<ApplicationPool> parts = pools.getOrDefault(store, List.of());
        Slicing slicing = slicingOf(store);
        int shards = slicing.shards();
        boolean isDivisible = shards == 1 || slicing.rule() != Placement.Rule.RANGES;
        if (isDivisible ? parts.size() % shards != 0 : parts.size() != shards) {
            throw ApplicationPool.misuse("give a pool for each of the " + shards + " shards of " + store);
        }
        if (value == null && parts.size() > 1) {
            throw ApplicationPool.misuse(
                    "the store " + store + " has " + parts.size() + " pools, so a connection needs a placement value");
        }
        ApplicationPool pool = parts.get(value == null ? 0 : partOf(value, store, parts.size()));
        List<Integer> links = pool.name().links(routes);
        if (value == null
                ? links.size() < routes.slicing().routedShards()
                : !links.contains(routes.slicing().sliceOfPlacement(value).shard())) {
            throw ApplicationPool.misuse(
                    "a pool of " + store + " leads to " + pool.name().text() + ", which lacks these records;"
                            + " give one for each shard, in the order of the store's definition");
        }
        return pool;
    }

    private Slicing slicingOf(String store) {
        Slicing target = routes.slicing().target();
        return target == null || isOld(store) ? routes.slicing() : target;
    }

    private boolean isOld(String store) {
        return store.equals(routes.layouts().get(0).store());
    }

    private int partOf(String value, String store, int parts) {
        Slicing by = DatabaseName.ruleOfShares(routes.slicing(), !isOld(store), parts);
        return parts == 1
                ? 0
                : new Slicing(by.keyColumns(), by.column(), by.type(), by.rule(), by.bounds(), parts, null)
                        .sliceOfPlacement(value)
                        .shard();
    }
}
