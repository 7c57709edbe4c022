package dev.switchback.stores.api;

/** Ends every transaction that writes records in a new store which has a mirror. That store commits none by itself. */
@FunctionalInterface
public interface Committer {

    /**
     * Returns once both stores have committed it. Its {@link StoreException} must reach the store's caller as it is, and the
     * transaction must not be run again on the way.
     */
    void commit(Held transaction);
}
