package dev.switchback.agent.throttle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives all of an agent's shards their turns. They may share a machine, so they share one {@link Level}, and a shard with more to
 * do gets the turns that others leave. They may also not, so each has a level of its own too.
 */
public final class Governor {
    /** A shard's own level holds back only a shard that the work slows by this much more than the rest. */
    private static final double OWN_TOLERANCE = 1.15;

    /** Shards on separate machines may each have a queue. */
    private static final double MOST_USUAL_RISE = 1.6;

    /** Less than one stall leaves of one stream. */
    private static final double DOUBTFUL_STREAMS = 0.5;

    /** A chunk that takes longer is waiting for something, and keeps no other shard from its turn. No pause is longer either. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long RECHECK_NANOS = Duration.ofMillis(100).toNanos();

    private final List<Seat> seats = new ArrayList<>();
    private final List<Turn> waiting = new ArrayList<>();
    private final List<Turn> held = new ArrayList<>();
    private final Level level = new Level();
    private final List<Sample> samples = new ArrayList<>();
    private Rests rests = new Rests();
    private Floor floor = new Floor();
    private int steps;
    private @Nullable Long stepEndedNanos;

    /** One shard at work. The governor guards its fields. */
    static final class Seat {
        private final Level level = new Level();
        private int busy;
        private double p90Millis;
        private double rise = 1;
        private @Nullable Long leftNanos;
    }

    /**
     * How a shard's writes have just fared.
     *
     * @param rise the median write, over what it is at rest
     * @param mostStreams what is left of its window's slow writes affords no more
     * @param swamped its writes cannot tell what the work does to them, so one stream is all that is safe
     * @param amidNoise they miss the target with no work too, and show no queue
     */
    record Sample(
            double pressure, double rise, double mostStreams, double p90Millis, boolean swamped, boolean amidNoise) {}

    /** The right to run one chunk. Each waiter has its own signal, so that a turn wakes one thread. */
    static final class Turn {
        private final Seat seat;
        private final Semaphore granted = new Semaphore(0);
        private long beganNanos;
        private boolean running;

        private Turn(Seat seat) {
            this.seat = seat;
        }
    }

    synchronized void join(Seat seat) {
        if (seats.isEmpty() && !hasJustLeft(seat)) {
            level.restart();
            rests = new Rests();
            floor = new Floor();
        }
        seats.add(seat);
    }

    synchronized void leave(Seat seat) {
        // Its step and its build come next, and take no turns. The others get its share as their writes allow.
        level.scale(1 - 0.5 / seats.size());
        seats.remove(seat);
        seat.leftNanos = System.nanoTime();
    }

    /** If so, what its work has learned still holds, as when verification follows the copy. */
    synchronized boolean hasJustLeft(Seat seat) {
        return seat.leftNanos != null && System.nanoTime() - seat.leftNanos < Rests.APART.toNanos();
    }

    synchronized void restart() {
        level.restart();
    }

    synchronized int shardsAtWork() {
        return seats.size();
    }

    synchronized boolean holdsBack(Seat seat) {
        return level.isFalling() || isSqueezed(seat);
    }

    synchronized void steer(Seat seat, Sample sample) {
        int shards = Math.max(1, seats.size());
        seat.rise = sample.rise();
        double usualRise = Math.min(
                MOST_USUAL_RISE,
                seats.stream().mapToDouble(each -> each.rise).average().orElse(1));
        seat.level.steer(
                Math.min(sample.pressure(), sample.rise() / usualRise) / OWN_TOLERANCE,
                sample.amidNoise() ? floor.streams(shards) / shards : 0,
                sample.swamped() ? Math.min(1, sample.mostStreams()) : sample.mostStreams());
        seat.p90Millis = sample.p90Millis();
        samples.add(sample);
        if (samples.size() >= seats.size()) {
            double mean =
                    samples.stream().mapToDouble(Sample::pressure).average().orElseThrow();
            level.steer(
                    mean,
                    holdsForMost(Sample::amidNoise) ? floor.streams(shards) : 0,
                    holdsForMost(Sample::swamped) ? 1 : (double) Pace.STREAMS * seats.size());
            samples.clear();
        }
        grant();
    }

    private boolean holdsForMost(Predicate<Sample> fact) {
        return samples.stream().filter(fact).count() * 2 > samples.size();
    }

    /** Takes how many times as long a shard's median write took just before the latest rest as in it. */
    synchronized void weigh(double rise) {
        floor.weigh(rise, level.streams(), Math.max(1, seats.size()));
    }

    synchronized void askForALongRest() {
        rests.askForALongOne();
    }

    synchronized void stepBegins() {
        steps++;
    }

    synchronized void stepEnds() {
        steps--;
        stepEndedNanos = System.nanoTime();
    }

    synchronized boolean hasHadAStepSince(long nanos) {
        return steps > 0 || (stepEndedNanos != null && stepEndedNanos - nanos > 0);
    }

    synchronized boolean isResting() {
        double p90Millis =
                seats.stream().mapToDouble(seat -> seat.p90Millis).average().orElse(0);
        // A rest costs little where little runs, and may show that there is no cause to go so slowly.
        boolean doubt = seats.stream()
                                .filter(seat -> streamsOf(seat) < DOUBTFUL_STREAMS)
                                .count()
                        * 2
                >= seats.size();
        return rests.advance(
                held.stream().anyMatch(turn -> turn.running && !hangs(turn)), doubt, Math.min(PATIENCE_NANOS, (long)
                        (2 * p90Millis * 1e6)));
    }

    synchronized Rests.@Nullable Quiet latestRest() {
        return rests.latest();
    }

    synchronized boolean isSqueezed(Seat seat) {
        return streamsOf(seat) < 1;
    }

    private double streamsOf(Seat seat) {
        return Math.min(level.streams(), seat.level.streams());
    }

    /** Null once the work is no longer wanted. */
    @Nullable
    Turn take(Seat seat, BooleanSupplier wanted) throws InterruptedException {
        Turn turn = ask(seat);
        boolean taken = false;
        try {
            while (!taken && wanted.getAsBoolean()) {
                taken = turn.granted.tryAcquire(grant(), TimeUnit.NANOSECONDS);
            }
            taken = taken && wanted.getAsBoolean();
            return taken ? turn : null;
        } finally {
            if (!taken) {
                withdraw(turn);
            }
        }
    }

    /** After a chunk that {@code worked}, the turn is kept for the pause that each level asks for. */
    void giveBack(Turn turn, boolean worked) throws InterruptedException {
        long tookNanos = worked ? System.nanoTime() - turn.beganNanos : 0;
        long sharedNanos;
        long ownNanos;
        synchronized (this) {
            turn.running = false;
            sharedNanos = pauseNanos(level, held.size(), tookNanos);
            ownNanos = pauseNanos(turn.seat.level, turn.seat.busy, tookNanos);
        }
        try {
            sleep(sharedNanos);
            leaveToOtherShards(turn);
            sleep(ownNanos - sharedNanos);
        } finally {
            withdraw(turn);
        }
    }

    private static long pauseNanos(Level level, int busy, long tookNanos) {
        return busy <= level.streams() ? 0 : Math.min(PATIENCE_NANOS, (long) (tookNanos * level.pause()));
    }

    private static void sleep(long nanos) throws InterruptedException {
        if (nanos > 0) {
            Thread.sleep(Duration.ofNanos(nanos));
        }
    }

    private synchronized Turn ask(Seat seat) {
        waiting.add(new Turn(seat));
        return waiting.getLast();
    }

    private synchronized void leaveToOtherShards(Turn turn) {
        held.remove(turn);
        grant();
    }

    private synchronized void withdraw(Turn turn) {
        if (!waiting.remove(turn)) {
            turn.seat.busy--;
            leaveToOtherShards(turn);
        }
    }

    /** Starts the turns that may start, in the order of asking. Returns after how long to call again. */
    private synchronized long grant() {
        if (isResting()) {
            long left = rests.nanosLeft();
            return left > 0 ? Math.min(left, RECHECK_NANOS) : RECHECK_NANOS;
        }
        long busy = held.stream().filter(turn -> !hangs(turn)).count();
        for (Iterator<Turn> next = waiting.iterator(); next.hasNext() && level.admits(busy); ) {
            Turn turn = next.next();
            if (turn.seat.level.admits(turn.seat.busy)) {
                next.remove();
                held.add(turn);
                busy++;
                turn.seat.busy++;
                turn.running = true;
                turn.beganNanos = System.nanoTime();
                turn.granted.release();
            }
        }
        return RECHECK_NANOS;
    }

    private static boolean hangs(Turn turn) {
        return turn.running && System.nanoTime() - turn.beganNanos > PATIENCE_NANOS;
    }
}
