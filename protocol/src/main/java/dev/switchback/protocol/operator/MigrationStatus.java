package dev.switchback.protocol.operator;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.ShadowFigures;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One migration or one index, read through the log by {@code GET} on {@code /v1/status/NAME}.
 *
 * @param busy work is under way that will change this status unaided; {@code --wait} ends when it is false
 * @param blockers what stops the next step
 * @param waiting why work under way is slow or held up, each naming its shard
 * @param next the command to run next, if any
 * @param unwrappedWriters in a move, who has just written the old store by SQL that bypasses the port
 * @param notes which writes are, for now, acknowledged before both stores have them
 * @param index present for an index, and for a migration of one. Searches switch as a whole, so there is one slice.
 * @param shadowReads absent until one has been made since the last verification
 * @param whenDown present for a running move
 */
public record MigrationStatus(
        String name,
        String dataset,
        Phase phase,
        Epoch epoch,
        boolean busy,
        boolean paused,
        long totalRecords,
        long copiedRecords,
        long verifiedRecords,
        long recordsPerSecond,
        @Nullable Long etaSeconds,
        int slices,
        int slicesCutOver,
        int routers,
        int routersConfirmed,
        Throttle throttle,
        @Nullable Instant windowEndsAt,
        List<Blocker> blockers,
        List<String> waiting,
        @Nullable String next,
        List<String> unwrappedWriters,
        List<String> notes,
        @Nullable IndexSummary index,
        @Nullable ShadowFigures shadowReads,
        @Nullable WhenDown whenDown) {

    public MigrationStatus withNotes(List<String> more) {
        return new MigrationStatus(
                name,
                dataset,
                phase,
                epoch,
                busy,
                paused,
                totalRecords,
                copiedRecords,
                verifiedRecords,
                recordsPerSecond,
                etaSeconds,
                slices,
                slicesCutOver,
                routers,
                routersConfirmed,
                throttle,
                windowEndsAt,
                blockers,
                waiting,
                next,
                unwrappedWriters,
                Stream.concat(notes.stream(), more.stream()).toList(),
                index,
                shadowReads,
                whenDown);
    }

    /**
     * An index as it is now.
     *
     * @param migration the one that is running on it
     * @param layouts those that are written and are not on their way out, the old one first
     */
    public record IndexSummary(
            String name,
            String store,
            String alias,
            @Nullable String migration,
            List<Layout> layouts) {
        /**
         * One concrete index.
         *
         * @param name that of the migration which added it
         * @param suspended it may lack acknowledged writes, and answers no search
         */
        public record Layout(String name, String concreteIndex, boolean serving, boolean suspended) {}
    }

    /** Where a migration stands. */
    public enum Phase {
        EXPAND,
        BACKFILL,
        /** Verifying, or stopped by what verification found, with no slice cut over. */
        VERIFY,
        /** Cutover would be accepted. A rollback returns here. */
        VERIFIED,
        /** Slices are being handed to the new layout. */
        CUTOVER,
        /** Some slices are cut over. */
        CANARY,
        /** All slices are cut over, and rollback is still possible. */
        WINDOW,
        /** Slices are being handed back, or the migration is being removed. */
        ROLLBACK,
        /** The old store serves alone, so each write has one copy. */
        DETACHED,
        CONTRACT,
        CONTRACTED,
        /** {@code rollback --all} has finished. The name can be started again. */
        ROLLED_BACK,
        /** Of an index itself: it answers searches, and no verification is under way. */
        SERVING,
        /** Of an index itself. */
        RELEASING
    }
}
