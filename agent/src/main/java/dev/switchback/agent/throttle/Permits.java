package dev.switchback.agent.throttle;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One shard's side of the throttle: it says when a chunk may run and how large. */
public final class Permits {
    private static final Duration CALM_COUNTS_FOR = Duration.ofMinutes(2);

    private final WriteLatency latency;
    private final Governor governor;
    private final Cap cap = new Cap();
    private volatile double targetMillis = Throttle.DEFAULT.targetP99Millis();
    private volatile @Nullable Stint stint;
    private volatile @Nullable Judge lastJudge;
    private volatile @Nullable Calm calm;

    /** The writes from before a migration's orders came. A shard that begins late would take the others' work for usual. */
    private record Calm(Writes writes, long untilNanos) {}

    public Permits(WriteLatency latency) {
        this.latency = latency;
        governor = latency.governor();
    }

    public void limit(Throttle throttle, int shards) {
        targetMillis = throttle.targetP99Millis();
        if (calmWrites() == null && !working()) {
            calm = new Calm(latency.lastWindow(), System.nanoTime());
        }
        // Under a cap the level is tried only for moments, so lifting the cap would otherwise start with a burst.
        if (cap.set((double) throttle.maxRecordsPerSecond() / shards) && working()) {
            governor.restart();
        }
    }

    private @Nullable Writes calmWrites() {
        Calm known = calm;
        return known != null
                        && known.writes().count() > 0
                        && System.nanoTime() - known.untilNanos() < CALM_COUNTS_FOR.toNanos()
                ? known.writes()
                : null;
    }

    /** For a try at a step. It takes no turn, so a rest beside it does not show how writes are without our work. */
    public Step beginStep() {
        governor.stepBegins();
        return governor::stepEnds;
    }

    /** Closed when the try has ended. */
    public interface Step extends AutoCloseable {
        @Override
        void close();
    }

    /** One at a time. */
    public Stint begin(Pace.Work work) {
        Judge last = lastJudge;
        Judge judge = last != null && governor.hasJustLeft(last.seat()) ? last : new Judge(latency, calmWrites());
        lastJudge = judge;
        judge.beginOtherWork();
        governor.join(judge.seat());
        Stint begun = new Stint(work, judge);
        stint = begun;
        return begun;
    }

    public boolean working() {
        return stint != null;
    }

    public Optional<String> slowed() {
        return Optional.ofNullable(stint).flatMap(Stint::slowed);
    }

    void observe(Duration replicaLag) {
        Stint current = stint;
        if (current != null && !isOff()) {
            current.judge.observe(targetMillis, replicaLag);
        }
    }

    private boolean isOff() {
        return targetMillis == 0;
    }

    /** One stretch of one kind of work. */
    public final class Stint implements AutoCloseable {
        private final Pace pace;
        private final Judge judge;

        private Stint(Pace.Work work, Judge judge) {
            pace = new Pace(work);
            this.judge = judge;
        }

        /**
         * Waits for a turn and runs a chunk, which takes a size and returns how many records it passed. Now and then the
         * {@code follower} gets the same turn, and the sizes of the chunks since its last. False if the chunk returned less than 0, or was no longer wanted.
         */
        public boolean run(IntUnaryOperator chunk, IntConsumer follower, BooleanSupplier wanted)
                throws InterruptedException {
            int size = cap.take(Pace.LARGEST_CHUNK, wanted);
            boolean off = isOff();
            Governor.Turn turn = off || size == 0 ? null : governor.take(judge.seat(), wanted);
            if (size == 0 || (turn == null && !off)) {
                return false;
            }
            int records = 0;
            long began = System.nanoTime();
            try {
                int asked = off ? size : Math.min(size, nextSize());
                records = chunk.applyAsInt(asked);
                chunkTook(size, records, (System.nanoTime() - began) / 1e6);
                int toFollow = records > 0 ? toFollow(asked) : 0;
                if (toFollow > 0) {
                    follower.accept(toFollow);
                }
                return records >= 0;
            } finally {
                if (turn != null) {
                    judge.worked(System.nanoTime() - began);
                    governor.giveBack(turn, records >= 0);
                }
            }
        }

        private synchronized int nextSize() {
            return pace.nextSize();
        }

        private synchronized int toFollow(int size) {
            return pace.toFollow(size);
        }

        private void chunkTook(int size, int records, double millis) {
            cap.chunkTook(size, records, millis / 1000);
            if (records > 0) {
                synchronized (this) {
                    pace.chunkTook(records, millis, targetMillis);
                }
            }
        }

        private Optional<String> slowed() {
            return Optional.ofNullable(isOff() ? null : judge.reason())
                    .or(() -> cap.isSet() ? Optional.of("at the rate limit") : Optional.empty());
        }

        @Override
        public void close() {
            stint = null;
            governor.leave(judge.seat());
        }
    }
}
