package dev.switchback.agent;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The throttle's decisions, with no clock or thread of its own. Its one knob is the share: how many streams may be
 * busy on average, from a fraction of one up to {@link #STREAMS}. The size of a chunk follows from how long one takes.
 */
final class Pace {
    static final int STREAMS = 8;

    /** Never nothing: if the writes are slow for reasons of their own, the copy still ends. */
    private static final double LEAST_SHARE = 0.2;

    /** The part of the target that the p99 may take. The agent does not see the router's or the client's share of it. */
    private static final double TAIL_AIM = 0.8;

    /**
     * The part of the target by which the median may rise. It does so when the processors or the disk run out, which
     * also slows the parts of a write that the agent does not see, and it is far steadier than a p99 of 200 writes.
     */
    private static final double MEDIAN_RISE = 0.05;

    /** Plain SQL passes no router, so the probe sees all that it does. */
    private static final double PROBED_MEDIAN_RISE = 0.2;

    private static final double IDLE_SMOOTHING = 0.1;
    private static final double FIRST_SHARE = 1;
    private static final double CARRIED_SHARE = 3;
    private static final int SMALLEST_CHUNK = 32;
    private static final int LARGEST_CHUNK = 4_000;
    private static final Duration LAG_LIMIT = Duration.ofSeconds(2);

    private Throttle limits = Throttle.DEFAULT;
    private double idleMedianMillis;
    private double share = FIRST_SHARE;
    private Work work = Work.COPY;
    private double chunk = 128;
    private @Nullable String slowed;

    /** A kind of chunk, and how long one should take as a part of the target. */
    enum Work {
        /** A write to a record in the chunk waits for it, and so does the rest of that write's group. */
        COPY(0.45),
        VERIFY(1),
        /** No write waits for it, and each call to the index has a cost of its own. */
        INDEX(2);

        private final double partOfTarget;

        Work(double partOfTarget) {
            this.partOfTarget = partOfTarget;
        }
    }

    /** The share that the last work ended on says little: its last ranges could not keep that many streams busy. */
    void begin(Work next) {
        work = next;
        share = Math.min(share, CARRIED_SHARE);
    }

    /** Under a cap the share grows without being tried, so lifting the cap would otherwise start with a burst. */
    void limit(Throttle next) {
        if (next.maxRecordsPerSecond() != limits.maxRecordsPerSecond()) {
            share = Math.min(share, FIRST_SHARE);
        }
        limits = next;
    }

    /** Takes an interval in which no chunk ran. */
    void observeIdle(WriteLatency.Interval writes) {
        if (writes.writes() > 0) {
            idleMedianMillis += (writes.medianMillis() - idleMedianMillis) * IDLE_SMOOTHING;
        }
    }

    /** Takes an interval in which chunks ran. */
    void observe(WriteLatency.Interval writes, boolean probed, Duration replicaLag) {
        if (isOff()) {
            slowed = null;
            return;
        }
        if (share == LEAST_SHARE) {
            // What is left is not our doing. This is also the only way to learn the probe's idle time.
            observeIdle(writes);
        }
        double target = limits.targetP99Millis();
        double tail = writes.p99Millis() / (target * TAIL_AIM);
        double queueing = Math.max(0, writes.medianMillis() - idleMedianMillis)
                / (target * (probed ? PROBED_MEDIAN_RISE : MEDIAN_RISE));
        if (tail > 1 || queueing > 1) {
            share *= tail > 2 || queueing > 2 ? 0.6 : 0.8;
            slowed = tail > 1
                    ? "write p99 %.0f ms".formatted(writes.p99Millis())
                    : "writes are queueing, median %.1f ms".formatted(writes.medianMillis());
        } else if (replicaLag.compareTo(LAG_LIMIT) > 0) {
            share *= 0.7;
            slowed = "replica lag " + replicaLag.toSeconds() + " s";
        } else {
            share += (0.5 + share / 3) * (1 - queueing);
            slowed = null;
        }
        share = Math.clamp(share, LEAST_SHARE, STREAMS);
    }

    void chunkTook(int size, int records, Duration took) {
        if (records == size && size == (int) chunk) {
            double ratio = limits.targetP99Millis() * work.partOfTarget * 1e6 / Math.max(1, took.toNanos());
            chunk = Math.clamp(chunk * Math.clamp(Math.sqrt(ratio), 0.5, 1.5), SMALLEST_CHUNK, LARGEST_CHUNK);
        }
    }

    /** {@code recordsPerSecond} is this shard's part of the cap, or 0. */
    int chunkSize(double recordsPerSecond) {
        int size = isOff() ? LARGEST_CHUNK : (int) chunk;
        return recordsPerSecond > 0 ? Math.clamp(Math.round(recordsPerSecond / 10), 1, size) : size;
    }

    int streams() {
        return isOff() ? STREAMS : (int) Math.ceil(share);
    }

    /** How long a stream rests after a chunk, so that the streams together are busy for their share. */
    Duration restAfter(Duration took) {
        return isOff() ? Duration.ZERO : Duration.ofNanos((long) (took.toNanos() * (streams() / share - 1)));
    }

    Optional<String> slowed() {
        return Optional.ofNullable(slowed);
    }

    private boolean isOff() {
        return limits.targetP99Millis() == 0;
    }
}
