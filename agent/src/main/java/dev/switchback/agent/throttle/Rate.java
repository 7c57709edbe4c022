package dev.switchback.agent.throttle;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** A counter's growth over the last few seconds. */
public final class Rate {
    private static final long SPAN_NANOS = Duration.ofSeconds(3).toNanos();

    private record Sample(long nanos, long count) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    public synchronized void observe(long count) {
        long now = System.nanoTime();
        // A counter that stands still or starts again has no history worth averaging over.
        if (!samples.isEmpty()
                && (count < samples.getLast().count()
                        || count == samples.getFirst().count())) {
            samples.clear();
        }
        samples.add(new Sample(now, count));
        while (samples.size() > 2 && now - samples.getFirst().nanos() > SPAN_NANOS) {
            samples.removeFirst();
        }
    }

    public synchronized long perSecond() {
        return samples.size() < 2
                ? 0
                : Math.round((samples.getLast().count() - samples.getFirst().count())
                        * 1e9
                        / (samples.getLast().nanos() - samples.getFirst().nanos()));
    }
}
