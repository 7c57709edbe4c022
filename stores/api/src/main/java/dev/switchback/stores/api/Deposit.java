package dev.switchback.stores.api;

/** Parcels that the new store takes all together or not at all, and lands later. Closing it gives up what is not committed. */
public interface Deposit extends AutoCloseable {

    void add(Parcel part);

    /** Fails unless each part could {@link Outbox#land} now. */
    void commit();

    @Override
    void close();
}
