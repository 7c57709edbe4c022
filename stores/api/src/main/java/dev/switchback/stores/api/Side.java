package dev.switchback.stores.api;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One end of a link: its records in the old store, or in the new. Every call may fail with a {@link StoreException}. */
public interface Side {
    /** How many chunks of an amendment's values are carried before the orders are looked at again. */
    int CHUNKS_AT_A_TURN = 50;

    /** The server as a whole. */
    Shard shard();

    /** The epoch of a new store that has left the move, and holds its layout as an ordinary shard. It changes nothing. */
    Optional<Epoch> epochSinceTheEnd();

    Fences fences();

    Outbox outbox();

    Ranges ranges();

    Copies copies();

    Contents contents();

    Versions versions();

    Tombstones tombstones();

    Journal journal();

    /** Empty if nothing ties one record to another, or under an earlier release's functions. */
    default Optional<Siblings> siblings() {
        return Optional.empty();
    }

    /** Present only if they move too, as with a whole database. */
    Optional<MaterializedViews> materializedViews();

    /** Present only if the move has any. */
    default Optional<Sequences> sequences() {
        return Optional.empty();
    }

    /** A digest of each table that moves with the database, and whose rows are not carried. */
    default Map<String, String> uncarriedRows() {
        return Map.of();
    }

    /** Of a new store: the old one's unique rules that contract will end, as {@code MirrorFacts} lists them. */
    default List<String> endingRules(DatasetOrders orders) {
        return List.of();
    }

    /** Present only for a new store whose capture of writes can be turned off. */
    default Optional<Loads> loads() {
        return Optional.empty();
    }

    /** Of the old store. */
    Decisions decisions();

    /** Of the new store. */
    Seals seals();

    /**
     * Empty if the server holds nothing of ours for the dataset or, in the new store, only an earlier move's leftovers.
     *
     * @param oldFingerprint for the new store, {@link SideLook#fingerprint} of the old one
     */
    Optional<SideLook> look(DatasetOrders orders, String oldFingerprint);

    /** Of the new store: what would have it refuse transactions that the old one takes. */
    List<Blocker> obstaclesToCutover();

    /** Gives the server the move's structures, unless it has them. An earlier move's leftovers go first. */
    void install(DatasetOrders orders, LockAttempt attempt);

    /** The same, but nothing changes here unless {@code first} has succeeded. That may run on another thread meanwhile. */
    default void installAfter(Runnable first, DatasetOrders orders, LockAttempt attempt) {
        first.run();
        install(orders, attempt);
    }

    /** Readies the session that will send and land records. This only saves time, so it never fails. */
    void warmCourier();

    /** The same for up to this many sessions that will serve clients. It takes those that may be serving them now, one at a time. */
    void warmTraffic(int sessions);

    /** Before it serves in the other store's place: the SQL port is to show each type by the number that it has been shown by there. */
    void takeTypeNumbers(Fences.Occasion occasion);

    /** Before it serves from that epoch on: nobody is to get an advisory lock here while a session has it in the other store. */
    void keepLocks(Epoch epoch);

    /** In the old store: it feeds no search index from now on. */
    void shutOutIndexes();

    /** Has plain SQL's reads of the tables fail, once no transaction is reading them. It fails if they could not be withdrawn. */
    void outlastReaders(LockAttempt attempt);

    /** After that, and once nothing more is to land: takes the tables' names away, which stops even a superuser's dump. */
    void withdrawTables(LockAttempt attempt);

    /** What a verdict rests on in one store. */
    record Basis(String fingerprint) {}

    /** As it is now. It matches no verdict while the store has a definition that the other lacks. */
    Basis basis();

    /** In the new store: voids the link's verdict unless it rests on this basis of the old store. */
    void requireBasis(Basis ofOld);

    /** Turns on again any of our triggers that was disabled, and returns the {@link SideLook#fingerprint}. */
    String armTriggers(DatasetOrders orders, LockAttempt attempt);

    /** Does ahead of {@link #refit} the part of it that takes long, and changes nothing for traffic. */
    void prepareRefit(DatasetOrders orders, LockAttempt attempt);

    /** Takes in the orders' amendment, and replaces an earlier release's functions. Ends that differ in it exchange no records. */
    void refit(DatasetOrders orders, LockAttempt attempt);

    /** In an old store that serves alone: replaces an earlier release's functions, which routers may need. */
    default void upgradeAlone(DatasetOrders orders, LockAttempt attempt) {}

    /** Once both ends are refitted: posts a chunk of the records with values in added columns. False if none are left, or they must wait. */
    boolean carryValues(DatasetOrders orders);

    /** Once both ends are refitted: builds those of the amendment's indexes and constraints that this one lacks. */
    void addRules(DatasetOrders orders, LockAttempt attempt);

    /** In the new store, builds the secondary indexes. False while any link of the server is still being copied. */
    boolean build();
}
