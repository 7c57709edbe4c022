package dev.switchback.lab.machines;

import java.util.List;
import java.util.function.IntPredicate;

/** The requests of one load, counted by the second in which they were due, their shard and their latency. */
record Latencies(List<Count> counts) {
    private static final double STEP = 1.05;

    /** A failed request counts as infinitely slow. */
    record Count(long second, int shard, boolean write, double millis, long requests) {}

    static Latencies of(List<Machine> machines) {
        return new Latencies(machines.stream()
                .flatMap(machine -> machine.rows("latencies").stream())
                .map(row -> new Count(
                        Long.parseLong(row[0]),
                        Integer.parseInt(row[1]),
                        row[2].equals("write"),
                        row[3].equals("failed")
                                ? Double.POSITIVE_INFINITY
                                : Math.pow(STEP, Integer.parseInt(row[3]) + 1) / 1e3,
                        Long.parseLong(row[4])))
                .sorted((one, other) -> Double.compare(one.millis(), other.millis()))
                .toList());
    }

    Latencies in(Span span) {
        return new Latencies(counts.stream()
                .filter(count -> count.second() >= span.from() / 1000 && count.second() <= span.to() / 1000)
                .toList());
    }

    Latencies ofShards(IntPredicate wanted) {
        return new Latencies(
                counts.stream().filter(count -> wanted.test(count.shard())).toList());
    }

    long writes() {
        return counts.stream().filter(Count::write).mapToLong(Count::requests).sum();
    }

    long failed() {
        return counts.stream()
                .filter(count -> Double.isInfinite(count.millis()))
                .mapToLong(Count::requests)
                .sum();
    }

    /** Of the requests that were answered. */
    double longestMillis() {
        return counts.stream()
                .mapToDouble(Count::millis)
                .filter(Double::isFinite)
                .max()
                .orElse(0);
    }

    /** The time within which that share of the writes was acknowledged. */
    double writeMillis(double share) {
        double left = writes() * share;
        for (Count count : counts) {
            left -= count.write() ? count.requests() : 0;
            if (left <= 0) {
                return count.millis();
            }
        }
        return 0;
    }
}
