package dev.switchback.router.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a database name leads to: one link of a dataset, in whichever store has the authority. */
public interface Database {
    String dataset();

    /**
     * The store to try now. It is a hint, and the store's gate decides. A session asks when it logs in, when its gate has
     * gone, and when the routes change.
     *
     * @throws SqlRefusal if the name no longer leads anywhere
     */
    Destination destination();

    /**
     * That store was closed, or could not be reached. The result completes once {@link #destination} is worth asking
     * again, and within about 20 ms in any case.
     */
    CompletableFuture<?> foundClosed(Destination tried);

    /** Whether the routes have given that store up, as a detach does. Its sessions are cut, since it may hang. */
    boolean hasAbandoned(Destination store);

    /** Reads the row that {@link Destination#enterSql} gave. Null if the store is not open to this name. Throws {@link SqlRefusal} if waiting would not help. */
    @Nullable
    Entry entered(Destination store, List<@Nullable String> row);

    /** Statements that spare a session's first writes in a move's new store their planning. They may fail. */
    default List<String> warmingSql() {
        return List.of();
    }
}
