package dev.switchback.agent.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Link;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Both ends of one link. */
public record Ends(int link, End old, End next, Commit commit, Resolver resolver) {

    public static Ends open(StoreDriver driver, DatasetOrders orders, int link, Executor threads) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        Link shards = orders.slicing().link(link);
        String oldName = orders.store().shardName(shards.from());
        String newName = Objects.requireNonNull(migration.move()).store().shardName(shards.to());
        Side old = driver.openSide(orders, link, true);
        Side next = driver.openSide(orders, link, false);
        Resolver resolver = new Resolver(oldName, old, next);
        Commit commit = new Commit(oldName, old, next, resolver::keepRunning, threads);
        return new Ends(
                link,
                new End(
                        oldName,
                        orders.layout().id(),
                        old,
                        old.fences(),
                        old.ranges(),
                        new Courier(old.outbox(), next.outbox(), newName, false, threads)),
                new End(
                        newName,
                        migration.layout().id(),
                        next,
                        next.fences(),
                        next.ranges(),
                        new Courier(next.outbox(), old.outbox(), oldName, true, threads)),
                commit,
                resolver);
    }

    public List<End> both() {
        return List.of(old, next);
    }

    End other(End end) {
        return end.equals(old) ? next : old;
    }

    /** Carries over all that either store has committed so far. */
    void settle() {
        try {
            for (End end : both()) {
                end.courier().drain();
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw new StoreException(
                    StoreException.Kind.NOT_READY, "shard_not_ready", "the agent is stopping", stopped);
        }
    }

    /** The route of each slice: that of the store which has it open, or one at epoch 0. */
    List<Route> routes(@Nullable Standing ofOld, @Nullable Standing ofNew) {
        int buckets =
                Objects.requireNonNull(ofOld != null ? ofOld : ofNew).fences().size();
        return IntStream.range(0, buckets)
                .mapToObj(bucket -> {
                    Epoch atOld = openAt(ofOld, bucket);
                    Epoch atNew = openAt(ofNew, bucket);
                    // The stores are read one after the other, so both may have been seen open.
                    return atNew.isAfter(atOld) ? new Route(atNew, next.layout()) : new Route(atOld, old.layout());
                })
                .toList();
    }

    private static Epoch openAt(@Nullable Standing standing, int bucket) {
        return standing != null
                        && standing.valid()
                        && standing.fences().get(bucket).authority()
                ? standing.fences().get(bucket).epoch()
                : Epoch.NONE;
    }

    /** Sends the new store these records again. */
    void retryMisfits(List<List<String>> keys) {
        old.ranges().parcels(keys).forEach(parcel -> next.side().outbox().land(parcel));
    }
}
