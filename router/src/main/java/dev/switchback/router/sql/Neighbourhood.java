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

    /**
     * True once all that the text names has settled, or has been vouched for.
     *
     * @param mayHaveReadAll the store could not see what was read, since that was in earlier transactions
     */
    CompletableFuture<Boolean> vouch(String read, boolean mayHaveReadAll);
}
