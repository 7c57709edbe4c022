package dev.switchback.simulator;

import dev.switchback.simulator.fibers.Node;
import dev.switchback.simulator.fibers.Rewriter;
import dev.switchback.simulator.fibers.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** What all parts of one run share: the dice, the clock and the record. */
final class Run {
    static final Rewriter PRODUCT = new Rewriter("dev.switchback.agent", "dev.switchback.controller");

    private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

    final SplittableRandom random;
    final Scheduler scheduler;
    final Timeline timeline;

    /** The branches that it has taken. */
    final Set<String> reached = new TreeSet<>();

    /** The faults have ended. */
    boolean calm;

    /** A store may be restored again before its last restore has been mended. */
    boolean restoresOverlap;

    Run(long seed) {
        random = new SplittableRandom(seed);
        scheduler = new Scheduler(random);
        timeline = new Timeline(scheduler::nanos);
    }

    Instant now() {
        return START.plusNanos(scheduler.nanos());
    }

    /** Whether a fault that was to last until then is over. */
    boolean isPast(long nanos) {
        return calm || scheduler.nanos() >= nanos;
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    /** Each order of magnitude in the range is as likely as another. */
    Duration millis(double least, double most) {
        return Duration.ofNanos((long) (1e6 * least * StrictMath.pow(most / least, random.nextDouble())));
    }

    long nanosAfter(Duration time) {
        return scheduler.nanos() + time.toNanos();
    }

    void sleep(double leastMillis, double mostMillis) {
        scheduler.sleep(millis(leastMillis, mostMillis));
    }

    /** One message's way between two processes. A few are so late that later ones overtake them. */
    void travel() {
        sleep(0.1, !calm && chance(0.03) ? 3_000 : 2);
    }

    /** Starts a fiber that no fault stops. */
    void start(String name, Scheduler.Task task) {
        scheduler.start(new Node(name), task);
    }
}
