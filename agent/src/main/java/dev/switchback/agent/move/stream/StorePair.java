package dev.switchback.agent.move.stream;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Link;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of one link, and the ways between them.
 *
 * @param courier carries the old store's writes to the new one
 * @param commit takes the new store's writes to the old one
 * @param ofLink opens another link of the move, for its caller to retire
 */
public record StorePair(
        int link,
        End old,
        End next,
        Courier courier,
        Commit commit,
        Resolver resolver,
        Distance distance,
        Changeover changeover,
        IntFunction<StorePair> ofLink) {

    public static final String BETWEEN_AMENDMENTS = "one of the stores has yet to take in an amendment";

    /** Longer than the new store lets a paused holder keep its transaction. */
    private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(10);

    static int linksPerNewShard(DatasetOrders orders) {
        return Math.ceilDiv(
                orders.shards().size(), Ordered.move(orders).store().shards().size());
    }

    public static StorePair open(StoreDriver driver, DatasetOrders orders, int link, Executor threads) {
        return open(driver, orders, link, threads, new SealWatch());
    }

    /** The same, with the watch that the links of its new server share. */
    public static StorePair open(
            StoreDriver driver, DatasetOrders orders, int link, Executor threads, SealWatch watch) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        Link shards = orders.slicing().link(link);
        String oldName = orders.store().shardName(shards.from());
        String newName = Objects.requireNonNull(migration.move()).store().shardName(shards.to());
        Distance distance = new Distance(linksPerNewShard(orders));
        Side old = driver.openSide(orders, link, true);
        Decisions decisions = old.decisions();
        Seals seals = driver.openSide(orders, link, false).seals();
        Resolver resolver = new Resolver(link, oldName, decisions, seals, watch);
        Commit commit = new Commit(oldName, decisions, old.fences(), seals, resolver::keepRunning, threads);
        Side next = driver.openNewSide(orders, link, new RoutedHolder(commit, distance));
        End oldEnd = new End(oldName, orders.layout().id(), old);
        End newEnd = new End(newName, migration.layout().id(), next);
        return new StorePair(
                link,
                oldEnd,
                newEnd,
                new Courier(
                        old.outbox(),
                        next.outbox(),
                        newName,
                        threads,
                        new Express(distance, Rounds.HANGING.dividedBy(2), threads),
                        () -> LinkSequences.tell(old, next),
                        new LinkMisfits(oldEnd, newEnd)),
                commit,
                resolver,
                distance,
                new Changeover(),
                other -> open(driver, orders, other, threads));
    }

    /** It goes on only for those who are waiting. */
    public void retire() {
        courier.retire();
        resolver.retire();
    }

    public List<End> both() {
        return List.of(old, next);
    }

    public End other(End end) {
        return end.equals(old) ? next : old;
    }

    /** Returns once the other store has all that this one has written so far, and this one too. Gives this one's epochs at that moment. */
    public List<Epoch> drain(End end) throws InterruptedException {
        return end.equals(old)
                ? courier.drain().epochs()
                : resolver.drain(DRAIN_PATIENCE)
                        .orElseThrow(() -> StoreException.notReady(next.name() + " has a commit that does not end"))
                        .epochs();
    }

    /** Carries over all that either store has committed so far. */
    public void settle() {
        try {
            for (End end : both()) {
                drain(end);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw new StoreException(
                    StoreException.Kind.NOT_READY, "shard_not_ready", "the agent is stopping", stopped);
        }
    }

    /** Gives the record a version above one of that epoch in both stores, if its slice has passed the epoch. */
    public boolean resendPast(List<String> key, int bucket, Epoch past) {
        for (End end : both()) {
            Epoch open = openAt(end.fences().read().orElse(null), bucket);
            if (open.isAfter(past)) {
                end.contents().resend(List.of(key));
                return true;
            } else if (open.isAfter(Epoch.NONE)) {
                return false;
            }
        }
        throw StoreException.notReady("no store is open for the record");
    }

    /** The reply to a request at a stale epoch. It never fails: the other writes of the group have committed, and must be answered. */
    DataReply stale(boolean detached) {
        changeover.outlast();
        try {
            Standing ofOld = old.fences().read().orElse(null);
            if (ofOld == null) {
                return DataReply.failed(503, "stale_epoch", "the epoch is stale");
            }
            boolean askNew = !detached && !ofOld.fences().stream().allMatch(Standing.Fence::authority);
            return new DataReply.Stale(
                    routes(ofOld, askNew ? next.fences().read().orElse(null) : null));
        } catch (StoreException e) {
            return DataReply.failed(
                    503, "stale_epoch", "the epoch is stale, and the routes could not be read: " + e.getMessage());
        }
    }

    /** The route of each slice: that of the store which has it open, or one at epoch 0. */
    public List<Route> routes(@Nullable Standing ofOld, @Nullable Standing ofNew) {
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

    public void retryMisfits(List<List<String>> keys) {
        if (!new LinkMisfits(old, next).send(keys)) {
            throw StoreException.notReady(old.name() + " is being readmitted");
        }
    }
}
