package dev.switchback.agent.throttle;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The throttle's decisions, with no clock or thread of its own. Its one knob is the share: how many streams may be
 * busy on average, from a fraction of one up to {@link #STREAMS}. The size of a chunk follows from how long one takes.
 *
 * <p>Two things bound the share. It follows the writes' p90, which shows queueing at once and is steady over a hundred
 * writes, where their p99 is not. And it falls as the {@link SlowWrites} use up what a p99 allows.
 */
public final class Pace {
    public static final int STREAMS = 8;

    /** Work at this share slows no ordinary write, so what is left is not its doing. */
    private static final double QUIET_SHARE = 0.15;

    /** Never nothing, so that the copy ends. */
    private static final double LEAST_SHARE = 0.03;

    /** The part of the target that the p90 may take. Under queueing the p99 is about twice the p90. */
    private static final double P90_AIM = 0.45;

    /** How far the p90 may rise in any case, where writes are slow for reasons of their own. */
    private static final double LEAST_RISE = 0.25;

    /** The part of the target from which a write counts as slow, since the client's own part of it is an estimate. */
    private static final double SLOW = 0.9;

    /** A p90 of this many targets, and of this many times what it was with no work at all, is never excused. */
    private static final double SWAMPED_TARGETS = 5;

    private static final double SWAMPED_RISE = 4;

    private static final double FIRST_SHARE = 1;
    private static final double CARRIED_SHARE = 3;
    private static final int LARGEST_CHUNK = 4_000;

    /** Under a cap a chunk holds the records of this much time, so that the work is even. */
    private static final double SHORTEST_TURN_SECONDS = 0.1;

    private static final double LONGEST_TURN_SECONDS = 2;

    /** Where round trips are slow, small chunks would keep every stream and connection busy and still miss the cap. */
    private static final int STREAMS_FOR_A_CAP = 2;

    /** For a shard that has all of its own share. */
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);

    private static final double NOTABLE_PART = 0.5;
    private static final Duration LAG_LIMIT = Duration.ofSeconds(2);

    private final Baseline p90 = new Baseline(0.7);
    private final Baseline p90WithNoWork = new Baseline(5);
    private final SlowWrites slowWrites = new SlowWrites();
    private final Lulls lulls = new Lulls();
    private final SharedPace shared;
    private Throttle limits = Throttle.DEFAULT;
    private double unqueuedShare = FIRST_SHARE;
    private Work work = Work.COPY;
    private double chunk = 128;
    private double turnSeconds = SHORTEST_TURN_SECONDS;
    private boolean swamped;
    private @Nullable String slowed;

    Pace(SharedPace shared) {
        this.shared = shared;
    }

    /** A kind of chunk, and how long one should take as a part of the target. */
    public enum Work {
        /** A write to a record in the chunk waits for it, and so does the rest of that write's group. */
        COPY(0.45, 32),
        /** Its five calls cost as much as 650 rows, and a write meets it only in the new store. */
        COPY_BETWEEN_STORES(0.9, 32),
        VERIFY(1, 32),
        /** No write waits for it, and each call to the index has a cost of its own. */
        INDEX(2, 200);

        private final double partOfTarget;
        private final int smallestChunk;

        Work(double partOfTarget, int smallestChunk) {
            this.partOfTarget = partOfTarget;
            this.smallestChunk = smallestChunk;
        }
    }

    /** The share that the last work ended on says little: its last ranges could not keep that many streams busy. */
    void begin(Work next) {
        work = next;
        unqueuedShare = Math.clamp(unqueuedShare, FIRST_SHARE, CARRIED_SHARE);
        if (!isOff()) {
            shared.join(this, share());
        }
    }

    void end() {
        shared.leave(this);
    }

    /** Under a cap the share grows without being tried, so lifting the cap would otherwise start with a burst. */
    void limit(Throttle next) {
        if (next.maxRecordsPerSecond() != limits.maxRecordsPerSecond()) {
            unqueuedShare = Math.min(unqueuedShare, FIRST_SHARE);
        }
        limits = next;
    }

    /** Takes an interval in which no chunk ran. */
    void observeIdle(WriteLatency.Interval writes) {
        swamped = false;
        if (writes.writes() > 0) {
            p90WithNoWork.observe(writes.percentileMillis(90), writes.seconds(), true);
        }
        account(writes, true, 1);
    }

    /** Takes an interval in which chunks ran. */
    void observe(WriteLatency.Interval writes, Duration replicaLag) {
        if (isOff()) {
            slowed = null;
            shared.leave(this);
            return;
        }
        SharedPace.Strain strain = steer(writes, replicaLag);
        shared.observe(this, share(), strain);
    }

    private SharedPace.Strain steer(WriteLatency.Interval writes, Duration replicaLag) {
        if (isSwamped(writes)) {
            account(writes, share() <= QUIET_SHARE, 1);
            unqueuedShare = QUIET_SHARE;
            slowed = "writes are queueing for over %.0f ms".formatted(limits.targetP99Millis() * SWAMPED_TARGETS);
            return SharedPace.Strain.SWAMPED;
        }
        if (lulls.isOn()) {
            account(writes, lulls.hasDrained(), Lulls.WEIGHT);
            lulls.pass(writes.seconds(), true);
            return SharedPace.Strain.CALM;
        }
        boolean quiet = share() <= QUIET_SHARE;
        account(writes, quiet, 1);
        double idle = p90.value();
        double aim = limits.targetP99Millis() * P90_AIM;
        lulls.pass(writes.seconds(), !quiet && (idle > aim || slowWrites.excusesSome()));
        double room = Math.max(aim - idle, idle * LEAST_RISE);
        double used = Math.max(0, writes.percentileMillis(90) - idle) / room;
        if (used > 1) {
            unqueuedShare *= Math.max(0.6, 1 - (used - 1) / 3);
            slowed = "writes are queueing, p99 %.0f ms".formatted(writes.percentileMillis(99));
        } else if (replicaLag.compareTo(LAG_LIMIT) > 0) {
            unqueuedShare *= 0.7;
            slowed = "replica lag " + replicaLag.toSeconds() + " s";
        } else {
            unqueuedShare += (0.25 + unqueuedShare / 3) * (1 - used);
            slowed = affordedShare() < Math.min(unqueuedShare, STREAMS)
                    ? "too many writes have lately been near or over %.0f ms".formatted(limits.targetP99Millis())
                    : null;
        }
        // A share that the debt keeps from being tried must not grow.
        unqueuedShare = Math.clamp(unqueuedShare, QUIET_SHARE, Math.max(QUIET_SHARE, affordedShare()));
        return used > 1 ? SharedPace.Strain.QUEUEING : SharedPace.Strain.CALM;
    }

    /**
     * Where many shards share a machine, their quiet shares add up to a load, and each would learn to excuse the others'.
     * An interval in which no write ended is no sign that things are better.
     */
    private boolean isSwamped(WriteLatency.Interval writes) {
        if (writes.writes() > 0) {
            swamped = writes.percentileMillis(90)
                    > Math.max(limits.targetP99Millis() * SWAMPED_TARGETS, p90WithNoWork.value() * SWAMPED_RISE);
        }
        return swamped;
    }

    private void account(WriteLatency.Interval writes, boolean quiet, double weight) {
        if (writes.writes() > 0 && !swamped) {
            p90.observe(writes.percentileMillis(90), writes.seconds(), quiet);
        }
        long slow = isOff() ? 0 : writes.slowerThan(limits.targetP99Millis() * SLOW);
        slowWrites.observe(writes.writes(), slow, writes.seconds(), quiet, weight);
    }

    void chunkTook(int size, int records, Duration took) {
        if (records > 0) {
            turnSeconds =
                    Math.clamp(took.toNanos() / 1e9 / STREAMS_FOR_A_CAP, SHORTEST_TURN_SECONDS, LONGEST_TURN_SECONDS);
        }
        if (records == size && size == (int) chunk) {
            double ratio = limits.targetP99Millis() * work.partOfTarget * 1e6 / Math.max(1, took.toNanos());
            chunk = Math.clamp(chunk * Math.clamp(Math.sqrt(ratio), 0.5, 1.5), work.smallestChunk, LARGEST_CHUNK);
        }
    }

    /** {@code recordsPerSecond} is this shard's part of the cap, or 0. */
    int chunkSize(double recordsPerSecond) {
        int size = isOff() ? LARGEST_CHUNK : (int) chunk;
        return recordsPerSecond > 0 ? Math.clamp(Math.round(recordsPerSecond * turnSeconds), 1, size) : size;
    }

    int streams() {
        return (int) Math.ceil(share() * part());
    }

    /** How long a stream rests after a chunk, so that the streams together are busy for their share. */
    Duration restAfter(Duration took) {
        double part = part();
        double share = share() * part;
        return Duration.ofNanos((long) Math.min(
                took.toNanos() * (Math.ceil(share) / share - 1),
                LONGEST_REST.toNanos() * (part < 1 ? shared.shardsForEachStream() : 1)));
    }

    int probeSpacing() {
        return shared.probeSpacing();
    }

    private double part() {
        return isOff() ? 1 : shared.part();
    }

    Optional<String> slowed() {
        return Optional.ofNullable(slowed);
    }

    boolean isHeldBackByOthers() {
        return part() < NOTABLE_PART;
    }

    private double share() {
        return isOff() ? STREAMS : Math.min(lulls.isOn() ? QUIET_SHARE : unqueuedShare, affordedShare());
    }

    /** It falls slowly at first, for a small debt is no cause to slow down. */
    private double affordedShare() {
        return STREAMS * Math.pow(LEAST_SHARE / STREAMS, Math.pow(slowWrites.spent(), 3));
    }

    private boolean isOff() {
        return limits.targetP99Millis() == 0;
    }
}
