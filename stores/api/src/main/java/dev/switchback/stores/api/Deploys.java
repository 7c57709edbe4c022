package dev.switchback.stores.api;

import dev.switchback.protocol.orders.DatasetOrders;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One store's part in a deploy: a transaction of the SQL port's that changes a whole database's schema after cutover. Its script and
 * its record are in the store's own notation. Every call may be repeated, and may fail with a {@link StoreException}.
 */
public interface Deploys {

    /** Its record is null until the old store's yes has been noted. */
    record Offer(String id, @Nullable String record) {}

    /** False under an earlier release's functions, or with none. */
    boolean areKnown();

    /** In the new store: shuts it until the deploy is taken in or withdrawn. True if the deploy's holder still had it by then. */
    boolean offer(String script);

    /** In the old store: the commit point. It does nothing once the deploy has been decided. */
    void land(String script, DatasetOrders orders);

    /** In the old store: the deploy's record. If it is empty, the deploy has not landed, and now never will. */
    Optional<String> decide(String id);

    /** In the new store: keeps the record with the offer, so that it can finish alone. False if the offer has been withdrawn. */
    boolean note(String id, String record);

    /** In the new store: the offer that keeps it shut, once its holder has ended. It fails as contended if that takes long. */
    Optional<Offer> abandonedOffer();

    /** In the new store: opens it again, unless a record has been noted. */
    void withdraw(String id);

    /** The number of the last amendment that it has taken in. Each deploy is one. */
    int amendment();

    /** The record of the deploy that a store at this amendment needs next. */
    Optional<String> following(int amendment);

    /** Repeats the deploy unless it has committed here, and makes the store's functions for it. */
    void takeIn(String record, DatasetOrders orders);

    /** Builds an index beside the traffic, under a name that counts as no definition. */
    void buildIndex(String plan);

    void dropIndex(String plan);
}
