package dev.switchback.router.sql;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The other datasets that are moving to or from a session's database, or have left a copy there. Its calls are as {@link Entry}'s. */
public interface Neighbourhood {
    /**
     * Null if there is none. It fails if the open transaction has used one's tables while they are only a copy, and otherwise gives
     * one text. It takes a snapshot.
     */
    @Nullable
    String readSql();

    /** Whether this may be the new store of one. */
    boolean mayHaveCopy();

    /** Whether that text says that it is. */
    boolean hasCopy(String read);

    /** By what the store could tell which tables were read. */
    enum Evidence {
        LOCKS,
        /** After an error. They miss a parallel worker's scans, and only a new store's sessions are kept from having any. */
        COUNTS,
        /** The reads were in earlier transactions. */
        NONE
    }

    /** True once all that the text names has settled, or has been vouched for. */
    CompletableFuture<Boolean> vouch(String read, Evidence evidence);
}
