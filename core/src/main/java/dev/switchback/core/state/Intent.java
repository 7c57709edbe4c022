package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fences that a shard should have.
 *
 * @param readmit the latest readmit, if there has been one
 */
public record Intent(
        Epoch epoch, List<Route> routes, @Nullable Readmit readmit) {
    /** The epoch that admitted one run of the server. */
    public record Readmit(String boot, Epoch epoch) {}

    /** Raises every slice, and leaves each with its authority. */
    public Intent raised(Epoch next) {
        return new Intent(
                next,
                routes.stream().map(route -> new Route(next, route.authority())).toList(),
                readmit);
    }

    /** Raises every slice, for this run of the servers alone. */
    public Intent admitting(String boot, Epoch next) {
        return new Intent(next, raised(next).routes(), new Readmit(boot, next));
    }

    /** Raises the chosen buckets, and gives them to this authority. */
    public Intent handing(IntPredicate buckets, LayoutId authority, Epoch next) {
        List<Route> handed = IntStream.range(0, routes.size())
                .mapToObj(bucket -> buckets.test(bucket) ? new Route(next, authority) : routes.get(bucket))
                .toList();
        return new Intent(next, handed, readmit);
    }
}
