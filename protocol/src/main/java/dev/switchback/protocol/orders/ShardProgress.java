package dev.switchback.protocol.orders;

import dev.switchback.protocol.Blocker;
import org.jspecify.annotations.Nullable;

/**
 * Figures for {@code status}, which never enter the log.
 *
 * @param totalRecords an estimate until the copy ends
 * @param verifiedRecords in the current round
 * @param recordsPerSecond copied or, once the copy has ended, verified
 * @param slowed why the throttle is holding back, if it is
 * @param waiting what the current step waits for: {@code held_up} by transactions, {@code store_unreachable}, or
 *     {@code step_failed} for an error that will not pass by itself
 * @param shadowReads absent until one has been made
 * @param lostCommits how many commits a move's new server has lost, since it was admitted, after the old store had taken them
 * @param averagePerSecond as {@code recordsPerSecond}, over the pass so far. Zero while that is not known, or no work goes on.
 */
public record ShardProgress(
        long totalRecords,
        long copiedRecords,
        long verifiedRecords,
        long recordsPerSecond,
        double writeP99Millis,
        @Nullable String slowed,
        @Nullable Blocker waiting,
        @Nullable ShadowFigures shadowReads,
        long lostCommits,
        long averagePerSecond) {

    /** With no shadow reads or lost commits. */
    public ShardProgress(
            long totalRecords,
            long copiedRecords,
            long verifiedRecords,
            long recordsPerSecond,
            double writeP99Millis,
            @Nullable String slowed,
            @Nullable Blocker waiting) {
        this(
                totalRecords,
                copiedRecords,
                verifiedRecords,
                recordsPerSecond,
                writeP99Millis,
                slowed,
                waiting,
                null,
                0,
                recordsPerSecond);
    }

    public ShardProgress with(@Nullable ShadowFigures reads, long lost) {
        return new ShardProgress(
                totalRecords,
                copiedRecords,
                verifiedRecords,
                recordsPerSecond,
                writeP99Millis,
                slowed,
                waiting,
                reads,
                lost,
                averagePerSecond);
    }

    public boolean waitsFor(String code) {
        return waiting != null && waiting.code().equals(code);
    }
}
