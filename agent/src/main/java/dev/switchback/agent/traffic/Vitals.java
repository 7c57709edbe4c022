package dev.switchback.agent.traffic;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a store that is lost from one that is slow. While a call to it is overdue, both it and the shard whose writes it
 * takes are pinged. It is lost if it refuses call after call, or answers nothing, or holds a write for longer than its
 * {@link SlowStoreLimit}. Time counts only while the shard's own answers come promptly: when they do not, the cause is this
 * process, its machine or the network, and writers would gain nothing by a suspension.
 */
public final class Vitals {
    private static final Duration OVERDUE = Duration.ofMillis(250);

    /** What a call may have waited by the time it is first seen overdue. Any more, and this process stood still. */
    private static final Duration UNSEEN = Duration.ofMillis(450);

    /** A new process loads its client and connects during its first calls, which on a busy machine takes seconds. */
    private static final Duration FIRST_ANSWER = Duration.ofSeconds(10);

    /** The pings of one store. */
    public interface Pings {
        /** They stop soon after the last of these calls. */
        void keepGoing();

        long answers();

        /** By how much their answers have been late, in all. */
        long lateNanos();
    }

    private final Pings ofStore;
    private final Pings ofShard;
    private final LongSupplier clockNanos;
    private final SlowStoreLimit slowStoreLimit;
    private final Wait write = new Wait();
    private final Wait look = new Wait();
    private long answers;
    private long answeredNanos;

    public Vitals(Pings ofStore, Pings ofShard, SlowStoreLimit slowStoreLimit, LongSupplier clockNanos) {
        this.ofStore = ofStore;
        this.ofShard = ofShard;
        this.slowStoreLimit = slowStoreLimit;
        this.clockNanos = clockNanos;
        this.answeredNanos = countedNanos();
    }

    /**
     * Why the store is lost, if it has refused or been silent for {@code limit}. To be asked several times a second.
     *
     * @param looks calls that no writer waits for, and that may therefore take any time
     */
    public synchronized Optional<String> loss(Duration limit, Outage writes, Outage looks) {
        long now = countedNanos();
        long heard = ofStore.answers() + writes.answers() + looks.answers();
        if (heard != answers) {
            answers = heard;
            answeredNanos = now;
        }
        boolean silent = now - answeredNanos >= (heard == 0 ? FIRST_ANSWER : limit).toNanos();
        Duration ofWrite = write.of(writes, now);
        Duration ofLook = look.of(looks, now);
        if (ofWrite.compareTo(slowStoreLimit.patience()) >= 0 || isLost(writes, ofWrite, limit, silent)) {
            return writes.lasting(Duration.ZERO);
        }
        return isLost(looks, ofLook, limit, silent) ? looks.lasting(Duration.ZERO) : Optional.empty();
    }

    private static boolean isLost(Outage calls, Duration waited, Duration limit, boolean silent) {
        return waited.compareTo(limit) >= 0 && (silent || calls.isRefusedFor(limit.dividedBy(2)));
    }

    private long countedNanos() {
        return clockNanos.getAsLong() - ofShard.lateNanos();
    }

    /** How long an outage has lasted, in the time that counts. */
    private final class Wait {
        private @Nullable Long outage;
        private long beganNanos;

        Duration of(Outage calls, long now) {
            Long since = calls.sinceNanos();
            long age = since == null ? 0 : clockNanos.getAsLong() - since;
            if (since == null || age < OVERDUE.toNanos()) {
                return Duration.ZERO;
            }
            ofStore.keepGoing();
            ofShard.keepGoing();
            if (!since.equals(outage)) {
                outage = since;
                beganNanos = now - Math.min(age, UNSEEN.toNanos());
            }
            return Duration.ofNanos(now - beganNanos);
        }
    }
}
