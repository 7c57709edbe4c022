package dev.switchback.agent.throttle;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.stream.Stream;

/**
 * A p99 holds while under 1% of a window's writes are slow. This fits a line to a shard's share of slow writes against the streams
 * that ran. Its slope is what the work causes, as by stalls for new WAL files, and the rest comes anyway. So where a slower pace
 * does not help, it soon ends.
 */
final class SlowWriteBudget {
    static final Duration WINDOW = Duration.ofSeconds(10);

    private static final Duration MEMORY = WINDOW.multipliedBy(2);

    /** Under 1%, for the stall that is under way when it has been spent. */
    private static final double SLOW_SHARE = 0.007;

    /** Work that went too fast is made up for over this part of a window at least, and at no less than this part of the pace. */
    private static final double LEAST_PART = 0.25;

    private static final int FEWEST_FOR_A_TREND = 10;

    /** Standard errors. It is few, since the stalls that the work does cause become rare once it is slowed. */
    private static final double ERRORS_FOR_MORE_STALLS = 1.3;

    /**
     * The line starts from a rest of this length that is like the time before the work. So the work is blamed for any rise until
     * a slower pace has been tried.
     */
    private static final double PRESUMED_SECONDS = 1;

    private record Interval(long endedNanos, double seconds, double streams, int writes) {}

    private record Noted(Writes.Stall stall, double streams) {}

    /** The share of slow writes with no work, and its growth with each stream. */
    private record Line(double foreign, double slope, double writesPerSecond) {}

    private final Deque<Interval> intervals = new ArrayDeque<>();
    private final Deque<Noted> stalls = new ArrayDeque<>();
    private final Writes before;
    private double slowShareBefore;
    private long stallsBefore;
    private double streamsLately;

    SlowWriteBudget(Writes before) {
        this.before = before;
    }

    /** Takes the writes of an interval that has just ended, and how many streams ran in it on average. */
    void note(Writes latest, double slowMillis, double seconds, double streamsNow) {
        long now = System.nanoTime();
        // A stall lengthens the chunks that meet it, so it is laid to the pace before it. That also suits a delayed
        // effect.
        double streams = intervals.isEmpty() ? streamsNow : streamsLately;
        streamsLately = (streams + streamsNow) / 2;
        intervals.add(new Interval(now, seconds, streams, latest.count()));
        for (Writes.Stall stall : latest.stallsOver(slowMillis)) {
            if (!stalls.isEmpty() && stalls.getLast().stall().meets(stall)) {
                Noted begun = stalls.removeLast();
                stalls.add(new Noted(begun.stall().with(stall), begun.streams()));
            } else {
                stalls.add(new Noted(stall, streams));
            }
        }
        stallsBefore = countOfSeveralWrites(before.stallsOver(slowMillis).stream());
        slowShareBefore = before.usualShareOver(slowMillis);
        intervals.removeIf(interval -> now - interval.endedNanos() > MEMORY.toNanos());
        stalls.removeIf(noted -> now - noted.stall().endedNanos() > MEMORY.toNanos()
                // The rests have since shown that writes of that length are usual.
                || noted.stall().longestMillis() <= slowMillis);
    }

    /** Spreads the work that the window still affords over the time that it has left. For after {@link #note}. */
    double mostStreams() {
        double seconds = intervals.stream().mapToDouble(Interval::seconds).sum();
        Line line = fit(seconds);
        if (line.slope() <= 0 || !areStallsMoreThanBefore(seconds)) {
            return Pace.STREAMS;
        }
        // Where writes are often slow anyway, a smaller rise than this could not be told from chance.
        double evenPace = Math.max(SLOW_SHARE - line.foreign(), 3 * line.foreign()) / line.slope();
        double past = Math.min(seconds, WINDOW.toSeconds() * (1 - LEAST_PART));
        long now = System.nanoTime();
        double worked = intervals.reversed().stream()
                .takeWhile(interval -> (now - interval.endedNanos()) / 1e9 < past)
                .mapToDouble(interval -> interval.streams() * interval.seconds())
                .sum();
        double slow = stalls.reversed().stream()
                .takeWhile(noted -> (now - noted.stall().endedNanos()) / 1e9 < past)
                .mapToInt(noted -> noted.stall().writes())
                .sum();
        // Work that has cost under half of what the line says is charged less, so a faster pace is tried again.
        double charged = Math.min(worked, 2 * slow / line.writesPerSecond() / line.slope());
        double spread = (evenPace * WINDOW.toSeconds() - charged) / (WINDOW.toSeconds() - past);
        return Math.min(Pace.STREAMS, Math.max(spread, evenPace * LEAST_PART));
    }

    /** A steady pace gives the line little to go by, and then a few stalls that come anyway would tilt it. */
    private boolean areStallsMoreThanBefore(double seconds) {
        if (stallsBefore <= Writes.FREAKS) {
            return true;
        }
        long lately = countOfSeveralWrites(stalls.stream().map(Noted::stall));
        long all = lately + stallsBefore;
        double part = seconds / (seconds + WINDOW.toSeconds());
        return lately - all * part > ERRORS_FOR_MORE_STALLS * Math.sqrt(all * part * (1 - part));
    }

    private static long countOfSeveralWrites(Stream<Writes.Stall> some) {
        return some.filter(stall -> stall.writes() > 2).count();
    }

    /** By least squares, with each interval weighed by its length. */
    private Line fit(double seconds) {
        double work = 0;
        double squares = 0;
        double writes = 0;
        for (Interval interval : intervals) {
            work += interval.seconds() * interval.streams();
            squares += interval.seconds() * interval.streams() * interval.streams();
            writes += interval.writes();
        }
        // The freaks count for no more than the next largest.
        int largest = stalls.stream()
                .map(noted -> noted.stall().writes())
                .sorted(Comparator.reverseOrder())
                .skip(Writes.FREAKS)
                .findFirst()
                .orElse(0);
        if (largest * stalls.size() < FEWEST_FOR_A_TREND || work == 0 || writes == 0) {
            return new Line(0, 0, 0);
        }
        double slowSeconds = PRESUMED_SECONDS * slowShareBefore;
        double products = 0;
        double noise = 0;
        for (Noted noted : stalls) {
            double ofStall = Math.min(noted.stall().writes(), largest) * seconds / writes;
            slowSeconds += ofStall;
            noise += ofStall * ofStall;
            products += ofStall * noted.streams();
        }
        double weight = seconds + PRESUMED_SECONDS;
        double spread = squares - work * work / weight;
        double slope = (products - work * slowSeconds / weight) / spread;
        // One standard error, if these stalls had come at random times.
        double byChance = Math.sqrt(noise / weight / spread);
        return new Line((slowSeconds - slope * work) / weight, slope > byChance ? slope : 0, writes / seconds);
    }
}
