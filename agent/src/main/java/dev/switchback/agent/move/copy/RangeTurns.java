package dev.switchback.agent.move.copy;

import dev.switchback.stores.api.Ranges.Range;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps the workers of one old shard's links from reading the same range, though they may be in different agents and never
 * speak. They stand in a ring. Each range falls to one of them, and to the next for each moment that it stands still. Two that
 * meet even so only waste a read.
 */
final class RangeTurns {
    private static final Duration MOMENT = Duration.ofMillis(400);

    /** @param dueNanos from when this worker may take it */
    private record Sighting(Range range, long dueNanos) {}

    private final int place;
    private final int workers;
    private final LongSupplier clockNanos;
    private final Map<Integer, Sighting> sightings = new HashMap<>();

    RangeTurns(int place, int workers, LongSupplier clockNanos) {
        this.place = place;
        this.workers = workers;
        this.clockNanos = clockNanos;
    }

    /** Its own come first. It takes another's from the far end. */
    synchronized List<Range> due(List<Range> unfinished) {
        long now = clockNanos.getAsLong();
        return unfinished.stream()
                .filter(range -> workers == 1 || now - sight(range, now).dueNanos() >= 0)
                .sorted(Comparator.comparingInt(this::distance)
                        .thenComparingInt(range -> distance(range) == 0 ? range.id() : -range.id()))
                .toList();
    }

    private Sighting sight(Range range, long now) {
        Sighting last = sightings.get(range.id());
        if (last != null && last.range().equals(range)) {
            return last;
        }
        // Far round the ring the moments get shorter, for a link that has fallen out of step has nobody else to wait
        // for.
        double moments = (range.done() > 0 ? 2 : 0) + Math.sqrt(distance(range));
        Sighting fresh = new Sighting(range, now + Math.round(moments * MOMENT.toNanos()));
        sightings.put(range.id(), fresh);
        return fresh;
    }

    private int distance(Range range) {
        return Math.floorMod(place - range.id(), workers);
    }
}
