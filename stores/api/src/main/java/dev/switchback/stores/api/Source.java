package dev.switchback.stores.api;

import dev.switchback.protocol.search.IndexPlan;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One shard as the source of one layout's documents. Its records can change with no write, and then nothing is posted. */
public interface Source {
    /** The only obstacle that passes by itself. */
    String NOT_READY = "the shard waits for its readmit, or for its new functions";

    /** What can have become of the records since the layout was last known to match them. */
    enum Change {
        NONE,
        /** The shard has never been compared with the layout, or has forgotten that it was. */
        UNKNOWN,
        /** The server has restarted, so it may lack its latest writes. */
        LATEST,
        ALL
    }

    /**
     * The shard as it was seen.
     *
     * @param why in words, where there is a change
     * @param obstacle what keeps the layout from catching up yet
     * @param mark the shard has every write that the index had taken by then
     */
    record State(
            Change change, String why, @Nullable String obstacle, SearchStore.@Nullable Mark mark, Keeper keeper) {}

    /** Notes that the layout matches the shard as it was seen. */
    interface Keeper {
        /** The mark must have been read after the state, and before any catching up. */
        void keep(SearchStore.Mark mark);
    }

    /** Quick, for searches. It is also false for a harmless change, until a state has been kept. */
    boolean unchanged();

    /** How many of its records the layout holds without some of their values, up to 10,000. */
    long incompleteRecords();

    /** Absent if the layout is not attached here. */
    Optional<State> look(IndexPlan plan);
}
