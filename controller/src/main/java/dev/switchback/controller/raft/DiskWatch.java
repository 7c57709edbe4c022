package dev.switchback.controller.raft;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Notices a disk that has stopped answering. Ratis commits and applies nothing past its own flush, yet goes on with its
 * heartbeats, so such a member would keep the lead, or answer from an old state, for good.
 */
final class DiskWatch {
    static final Duration LIMIT = Duration.ofSeconds(5);

    private final LongSupplier appended;
    private final LongSupplier flushed;
    private final LongSupplier nanos;
    private long lastFlushed;
    private long wellAtNanos;

    /** When each end of the log was first seen, of those that have yet to be flushed. */
    private final NavigableMap<Long, Long> waitingSinceNanos = new TreeMap<>();

    /** The first two give the log's last index of each kind. */
    DiskWatch(LongSupplier appended, LongSupplier flushed, LongSupplier nanos) {
        this.appended = appended;
        this.flushed = flushed;
        this.nanos = nanos;
        this.wellAtNanos = nanos.getAsLong();
    }

    /** Whether an entry has waited this long for the disk, though that may be making its way. It must be asked often. */
    synchronized boolean hasHeldUp(Duration time) {
        long now = nanos.getAsLong();
        boolean heldUp = waitingSinceNanos.values().stream().anyMatch(since -> now - since > time.toNanos());
        long last = appended.getAsLong();
        waitingSinceNanos.tailMap(last, false).clear();
        waitingSinceNanos.putIfAbsent(last, now);
        waitingSinceNanos.headMap(flushed.getAsLong(), true).clear();
        return heldUp;
    }

    /** It must be asked often, or an entry that has only just come would seem to have waited since the last time. */
    synchronized boolean hangs() {
        long now = flushed.getAsLong();
        if (now != lastFlushed || now >= appended.getAsLong()) {
            lastFlushed = now;
            wellAtNanos = nanos.getAsLong();
        }
        return nanos.getAsLong() - wellAtNanos > LIMIT.toNanos();
    }
}
