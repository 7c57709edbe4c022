package dev.switchback.stores.api;

/**
 * Tells when a look at a store could find something else than the last one did, so that looks can stop meanwhile. It may tell of a
 * change that made no difference, and it misses some rare ones, so nothing but promptness may rest on it. For one thread.
 */
public interface Watch extends AutoCloseable {
    /**
     * Follows a look, and begins to watch what that rested on. From any change until {@link #takeChange}, {@code changed} is called
     * several times a second, and must not block. The beginning counts as a change, since one may have come just before it.
     *
     * @return false if the looks must go on, because the last has left something for the next
     */
    boolean cover(Runnable changed);

    /**
     * Comes before a look, and says whether there has been a change since the last call. Fails with a {@link StoreException} if the
     * store has been silent for as long as that look would wait.
     */
    boolean takeChange();

    @Override
    void close();
}
