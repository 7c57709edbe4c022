package dev.switchback.stores.api;

import dev.switchback.protocol.orders.DatasetOrders;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One dataset on one shard. Every call may fail with a {@link StoreException}. */
public interface Shard extends Sessions {

    Authority authority();

    Mirror mirror();

    /** Empty if the store holds nothing of ours for the dataset. */
    Optional<Look> look(DatasetOrders orders);

    /** Brings the structures and fences up to the orders, unless they are there or past them. */
    void apply(DatasetOrders orders, LockAttempt attempt);

    /** During a migration within the store: takes in its amendment, and replaces an earlier release's functions. */
    void refit(DatasetOrders orders, LockAttempt attempt);

    /** The keys of some misfits, in order. */
    List<List<String>> misfitsAfter(@Nullable List<String> key, int most);

    /** Stores the record in the new layout if it fits by now, and else changes nothing. */
    void retryMisfit(List<String> key);

    /**
     * Forgets the deleted records of earlier epochs, among the next versions after this key, unless a copy or an index still needs them.
     * Gives the key to go on from, or nothing at the end. The first call has an empty key.
     */
    Optional<List<String>> collectTombstones(List<String> after);

    /**
     * One small durable write, whose time stands in for that of traffic which the agent cannot see.
     * Returns the mean age of the applications' writing statements that are under way, or zero.
     */
    Duration probe();

    /** Returns once the server has answered something that takes no work and no lock. */
    void ping();
}
