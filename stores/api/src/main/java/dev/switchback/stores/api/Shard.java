package dev.switchback.stores.api;

import dev.switchback.protocol.orders.DatasetOrders;
import java.util.Optional;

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

    /** One small durable write, whose time stands in for that of traffic which the agent cannot see. */
    void probe();
}
