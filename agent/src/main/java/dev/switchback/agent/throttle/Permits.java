package dev.switchback.agent.throttle;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One shard's side of the throttle: it judges the shard's writes for the {@link Governor}, and says when a chunk may run and how large. */
public final class Permits {
    private static final Duration LAG_LIMIT = Duration.ofSeconds(2);

    /** Work follows a step, after which every session plans anew. Until that is over the level stays at its first value. */
    private static final Duration AFTER_A_STEP = Duration.ofMillis(400);

    private final WriteLatency latency;
    private final Governor governor;
    private final Cap cap = new Cap();
    private volatile double targetMillis = Throttle.DEFAULT.targetP99Millis();
    private volatile @Nullable Stint stint;

    public Permits(WriteLatency latency) {
        this.latency = latency;
        governor = latency.governor();
    }

    public void limit(Throttle throttle, int shards) {
        targetMillis = throttle.targetP99Millis();
        // Under a cap the level is tried only for moments, so lifting the cap would otherwise start with a burst.
        if (cap.set((double) throttle.maxRecordsPerSecond() / shards) && working()) {
            governor.restart();
        }
    }

    /** One at a time. */
    public Stint begin(Pace.Work work) {
        Stint begun = new Stint(work);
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
            current.observe(replicaLag);
        }
    }

    private boolean isOff() {
        return targetMillis == 0;
    }

    /** One stretch of one kind of work. What it learns is not kept, since a step between two may change what writes cost. */
    public final class Stint implements AutoCloseable {
        private final long judgedFromNanos = System.nanoTime() + AFTER_A_STEP.toNanos();
        private final Governor.Seat seat = governor.join();
        private final Pace pace;
        private final Baseline baseline =
                new Baseline(latency.between(judgedFromNanos - Tail.WINDOW_NANOS, judgedFromNanos));
        private long observedNanos = judgedFromNanos;
        private Tail tail = Tail.of(targetMillis, baseline);
        private volatile @Nullable String reason;

        private Stint(Pace.Work work) {
            pace = new Pace(work);
        }

        /**
         * Waits for a turn and runs a chunk, which takes a size and returns how many records it passed. If it passed any, the
         * {@code follower} gets the same size and turn. False if the chunk returned less than 0, or was no longer wanted.
         */
        public boolean run(IntUnaryOperator chunk, IntConsumer follower, BooleanSupplier wanted)
                throws InterruptedException {
            int size = cap.take(Pace.LARGEST_CHUNK, wanted);
            boolean off = isOff();
            Governor.Turn turn = off || size == 0 ? null : governor.take(seat, wanted);
            if (size == 0 || (turn == null && !off)) {
                return false;
            }
            int records = 0;
            try {
                int asked = off ? size : Math.min(size, nextSize());
                long began = System.nanoTime();
                records = chunk.applyAsInt(asked);
                chunkTook(size, records, (System.nanoTime() - began) / 1e6);
                if (records > 0) {
                    follower.accept(asked);
                }
                return records >= 0;
            } finally {
                if (turn != null) {
                    governor.giveBack(turn, records >= 0);
                }
            }
        }

        private synchronized int nextSize() {
            return pace.nextSize();
        }

        private void chunkTook(int size, int records, double millis) {
            cap.chunkTook(size, records, millis / 1000);
            if (records > 0) {
                synchronized (this) {
                    pace.chunkTook(records, millis, targetMillis);
                }
            }
        }

        /** For one thread. */
        private void observe(Duration replicaLag) {
            Rests.Quiet rest = governor.latestRest();
            if (governor.isResting()) {
                return;
            }
            if (rest != null && rest.toNanos() - observedNanos > 0) {
                baseline.add(latency.between(rest.fromNanos(), rest.toNanos()));
                observedNanos = rest.toNanos();
            }
            tail = Tail.of(targetMillis, baseline);
            long now = System.nanoTime();
            Writes latest = latency.between(observedNanos, now);
            if (latest.count() > 0) {
                observedNanos = now;
                steer(latest, spent(now), replicaLag);
            }
        }

        private double spent(long now) {
            long from = now - Tail.WINDOW_NANOS;
            return tail.spent(
                    latency.between(from, judgedFromNanos), latency.between(Math.max(from, judgedFromNanos), now));
        }

        private void steer(Writes latest, double spent, Duration replicaLag) {
            boolean lags = replicaLag.compareTo(LAG_LIMIT) > 0;
            boolean swamped = baseline.isSwamped(targetMillis);
            double mostStreams = lags ? 0 : Pace.STREAMS * (1 - spent * spent);
            governor.steer(
                    seat,
                    new Governor.Sample(tail.pressure(latest), mostStreams, latest.percentileMillis(90), swamped));
            if (lags) {
                reason = "replica lag " + replicaLag.toSeconds() + " s";
            } else if (mostStreams < 2) {
                reason = "too many writes have lately taken over %.0f ms".formatted(tail.slowMillis());
            } else {
                reason = swamped || governor.holdsBack(seat)
                        ? "writes are queueing, p99 %.0f ms".formatted(latest.percentileMillis(99))
                        : null;
            }
        }

        private Optional<String> slowed() {
            return Optional.ofNullable(isOff() ? null : reason)
                    .or(() -> cap.isSet() ? Optional.of("at the rate limit") : Optional.empty());
        }

        @Override
        public void close() {
            stint = null;
            governor.leave(seat);
        }
    }
}
