package dev.switchback.protocol.operator;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records that a new layout cannot hold. {@code GET} {@code /v1/misfits/NAME} for those that a running migration or an
 * index has met, or {@code POST} a {@link Request} to {@link #PATH} for those that a plan would meet.
 *
 * @param triedRecords for a plan, how many records were put to it
 * @param incomplete why there may be more
 */
public record Misfits(
        List<Entry> misfits,
        @Nullable Long triedRecords,
        @Nullable String incomplete) {
    public static final String PATH = "/v1/misfits";
    public static final int MOST_LISTED = 100_000;

    /** The reason is free of the record's values. */
    public record Entry(String key, String shard, String reason) {}

    /** Each shard tries records for {@code lookAhead} at most. */
    public record Request(PlanPreview.Request plan, Duration lookAhead) {
        /** Well within the time that a controller waits for an agent's answer. */
        public static final Duration LONGEST = Duration.ofMinutes(20);
    }

    /** A {@link Request}, as a controller puts it to an agent. */
    public record OfPlan(Inspection.OfPlan plan, Duration lookAhead) {
        public static final String PATH = "/v1/inspect/misfits/plan";
    }

    /**
     * Asks an agent for the misfits that a store has noted.
     *
     * @param store for a move the new one, and else the dataset's
     */
    public record Noted(StoreSpec store, String dataset, Kind kind, List<LayoutId> layouts) {
        public static final String PATH = "/v1/inspect/misfits/noted";

        /** What the layouts are. */
        public enum Kind {
            IN_STORE,
            MOVE,
            INDEX
        }
    }
}
