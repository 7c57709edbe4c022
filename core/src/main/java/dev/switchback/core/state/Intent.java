package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.List;
import java.util.Objects;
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
    /**
     * The epoch that admitted one run of the server.
     *
     * @param suspension present if it did so by suspending a link's new store
     * @param awaySince present if the suspension names no run of the new store: the first of the unbroken series of such suspensions
     */
    public record Readmit(
            String boot,
            Epoch epoch,
            @Nullable Suspension suspension,
            @Nullable Epoch awaySince) {}

    /** How far a suspension has come. */
    public enum Suspension {
        IN_FORCE,
        CAUGHT_UP
    }

    /** Present if this intent is one. */
    public @Nullable Suspension suspension() {
        return readmit != null && readmit.epoch().equals(epoch) ? readmit.suspension() : null;
    }

    /** Whether this intent is a readmit that is no suspension. */
    public boolean readmits() {
        return readmit != null && readmit.epoch().equals(epoch) && readmit.suspension() == null;
    }

    /** Raises every slice, to be served by this run of the old server until the new one, if it names one, has caught up. */
    public Intent suspending(String boot, Epoch next) {
        Epoch away = ShardFacts.newBootOf(boot).isEmpty() ? Objects.requireNonNullElse(awaySince(), next) : null;
        return new Intent(next, raised(next).routes(), new Readmit(boot, next, Suspension.IN_FORCE, away));
    }

    /** The same for a new store that has been sent nothing since an earlier epoch. */
    public Intent suspendingSince(Epoch away, String boot, Epoch next) {
        return new Intent(next, raised(next).routes(), new Readmit(boot, next, Suspension.IN_FORCE, away));
    }

    /** Present if this intent has the old server go on alone. From that epoch on, the new one has been sent nothing. */
    public @Nullable Epoch awaySince() {
        return readmit != null && readmit.epoch().equals(epoch) ? readmit.awaySince() : null;
    }

    public Intent caughtUp() {
        return new Intent(
                epoch, routes, new Readmit(Objects.requireNonNull(readmit).boot(), epoch, Suspension.CAUGHT_UP, null));
    }

    /** Raises every slice, and leaves each with its authority. */
    public Intent raised(Epoch next) {
        return new Intent(
                next,
                routes.stream().map(route -> new Route(next, route.authority())).toList(),
                readmit);
    }

    /** Raises every slice, for this run of the servers alone. */
    public Intent admitting(String boot, Epoch next) {
        return new Intent(next, raised(next).routes(), new Readmit(boot, next, null, null));
    }

    /** Raises the chosen buckets, and gives them to this authority. */
    public Intent handing(IntPredicate buckets, LayoutId authority, Epoch next) {
        List<Route> handed = IntStream.range(0, routes.size())
                .mapToObj(bucket -> buckets.test(bucket) ? new Route(next, authority) : routes.get(bucket))
                .toList();
        return new Intent(next, handed, readmit);
    }
}
