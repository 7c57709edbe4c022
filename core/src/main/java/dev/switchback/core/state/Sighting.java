package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a store.
 *
 * @param look the look that brought {@code facts}
 * @param routes what routers are told: for each slice the highest fence ever reported, even if a restore has lost it
 * @param releasedAt the epoch of the orders under which the store was seen to hold nothing of ours, or 0
 * @param servers present exactly for a link
 */
public record Sighting(
        long look,
        @Nullable ShardFacts facts,
        List<Route> routes,
        Epoch releasedAt,
        @Nullable Servers servers) {

    /** Of a shard or link that has yet to report. */
    public static Sighting awaited(List<Route> routes, @Nullable Servers servers) {
        return new Sighting(0, null, routes, Epoch.NONE, servers);
    }

    public Sighting with(Servers next) {
        return new Sighting(look, facts, routes, releasedAt, next);
    }
}
