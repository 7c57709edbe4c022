package dev.switchback.lab.load;

import dev.switchback.lab.history.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * What clients met in some steps of a run. Times are in milliseconds from the scheduled send, and a failed request took
 * infinitely long. A 404 or 412 is an answer, not a failure.
 *
 * @param worstWindowP99 the fleet's write p99 in its worst 10 s window
 * @param worstShardP99 the worst shard's write p99 over all the steps
 * @param longestWait the longest that any read or write took
 * @param slowWrites those that took longer than the target
 */
public record Figures(
        double seconds,
        long writes,
        long acknowledgedWrites,
        long reads,
        long failed,
        double writeP50,
        double writeP99,
        double writeP999,
        double writeMax,
        double worstWindowP99,
        double worstShardP99,
        double worstShardWindowP99,
        double readP99,
        double longestWait,
        List<Exchange> slowWrites) {
    public static final double TARGET_P99_MILLIS = 20;

    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FAILED_MICROS = TimeUnit.HOURS.toMicros(1);

    /** The target held for the fleet in every window, and for every shard over the run. */
    public boolean heldTarget() {
        return writes > 0 && Math.max(worstWindowP99, worstShardP99) <= TARGET_P99_MILLIS;
    }

    public String summary() {
        return "write p50 %.1f, p99 %.1f, p99.9 %.1f, worst window's p99 %.1f, worst shard's p99 %.1f, read p99 %.1f, longest %.0f ms; %d failed"
                .formatted(writeP50, writeP99, writeP999, worstWindowP99, worstShardP99, readP99, longestWait, failed);
    }

    /** The spans count as one stretch of time. A last window of under 5 s joins the one before it. */
    static Figures of(Iterable<Exchange> exchanges, List<Timeline.Span> spans, int shards) {
        long nanos = spans.stream().mapToLong(span -> span.to() - span.from()).sum();
        int windows = (int) Math.max(1, (nanos + WINDOW_NANOS / 2) / WINDOW_NANOS);
        Histogram writes = histogram();
        Histogram reads = histogram();
        Map<Integer, Histogram> byWindow = new HashMap<>();
        Map<Integer, Histogram> byShard = new HashMap<>();
        Map<Integer, Histogram> byShardAndWindow = new HashMap<>();
        List<Exchange> slow = new ArrayList<>();
        long failed = 0;
        long acknowledged = 0;
        for (Exchange exchange : exchanges) {
            long offset = offsetIn(spans, exchange.scheduled());
            if (offset < 0) {
                continue;
            }
            failed += exchange.failed() ? 1 : 0;
            acknowledged += exchange.acknowledgedWrite() ? 1 : 0;
            long micros = exchange.failed() ? FAILED_MICROS : (exchange.done() - exchange.scheduled()) / 1000;
            (exchange.isWrite() ? writes : reads).recordValue(micros);
            if (exchange.isWrite()) {
                if (micros > TARGET_P99_MILLIS * 1000) {
                    slow.add(exchange);
                }
                int window = (int) Math.min(windows - 1, offset / WINDOW_NANOS);
                int shard = exchange.key() % shards;
                byWindow.computeIfAbsent(window, first -> histogram()).recordValue(micros);
                byShard.computeIfAbsent(shard, first -> histogram()).recordValue(micros);
                byShardAndWindow
                        .computeIfAbsent(window * shards + shard, first -> histogram())
                        .recordValue(micros);
            }
        }
        return new Figures(
                nanos / 1e9,
                writes.getTotalCount(),
                acknowledged,
                reads.getTotalCount(),
                failed,
                millis(writes, 50),
                millis(writes, 99),
                millis(writes, 99.9),
                millis(writes, 100),
                worstP99(byWindow),
                worstP99(byShard),
                worstP99(byShardAndWindow),
                millis(reads, 99),
                Math.max(millis(writes, 100), millis(reads, 100)),
                slow);
    }

    private static long offsetIn(List<Timeline.Span> spans, long time) {
        long before = 0;
        for (Timeline.Span span : spans) {
            if (span.from() <= time && time < span.to()) {
                return before + time - span.from();
            }
            before += span.to() - span.from();
        }
        return -1;
    }

    private static Histogram histogram() {
        return new Histogram(3);
    }

    private static double worstP99(Map<Integer, Histogram> histograms) {
        return histograms.values().stream()
                .mapToDouble(histogram -> millis(histogram, 99))
                .max()
                .orElse(0);
    }

    private static double millis(Histogram micros, double percentile) {
        long value = micros.getValueAtPercentile(percentile);
        return value >= FAILED_MICROS ? Double.POSITIVE_INFINITY : value / 1000.0;
    }
}
