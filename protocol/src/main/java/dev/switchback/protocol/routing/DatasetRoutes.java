package dev.switchback.protocol.routing;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.spec.Slicing;
import java.util.List;
import java.util.Optional;

/**
 * A dataset's alias, as the stores have reported it.
 *
 * @param epoch every intent up to this epoch shows in {@code shards}
 * @param layouts each layout that is or may become an authority, the old one first
 * @param shards during a move, one for each of the slicing's links
 * @param shapedAt the epoch since which {@code shards} have been numbered as they are
 */
public record DatasetRoutes(
        Epoch epoch, Slicing slicing, List<LayoutName> layouts, List<ShardRoutes> shards, Epoch shapedAt) {

    public Route routeOf(SliceId slice) {
        return shards.get(slice.shard()).routes().get(slice.bucket());
    }

    public DatasetRoutes with(List<ShardRoutes> others) {
        return new DatasetRoutes(epoch, slicing, layouts, others, shapedAt);
    }

    public Optional<LayoutName> layout(LayoutId id) {
        return layouts.stream().filter(layout -> layout.id().equals(id)).findFirst();
    }

    /**
     * A layout, and where it is.
     *
     * @param name goes in the {@code Switchback-Layout} header
     * @param abandoned its store was detached with no wait for it, and may never answer
     */
    public record LayoutName(LayoutId id, String name, String store, boolean abandoned) {
        public LayoutName(LayoutId id, String name, String store) {
            this(id, name, store, false);
        }
    }

    /**
     * One shard's part of the alias.
     *
     * @param agents the URLs of the agents that can serve it, best first
     * @param routes one for each slice
     */
    public record ShardRoutes(List<String> agents, List<Route> routes) {}
}
