package dev.switchback.lab.bench;

import dev.switchback.lab.load.Figures;
import dev.switchback.protocol.Json;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A scenario's line of JSON. JSON has no infinity, so a figure that is infinite or missing is null. */
final class BenchReport {
    private static final MathContext PRECISION = new MathContext(4);

    private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

    BenchReport put(String name, Object value) {
        fields.put(name, value instanceof Double figure ? rounded(figure) : value);
        return this;
    }

    BenchReport putAll(BenchReport other) {
        fields.putAll(other.fields);
        return this;
    }

    /** For nesting it in another. */
    Map<String, @Nullable Object> fields() {
        return fields;
    }

    /** Puts the median of a figure that is better when lower, and its worst as {@code worst_NAME}. */
    <T> BenchReport cost(String name, List<T> runs, ToDoubleFunction<T> figure) {
        return put(name, median(runs, figure))
                .put("worst_" + name, runs.stream().mapToDouble(figure).max().orElseThrow());
    }

    /** Like {@link #cost}, for a figure that is better when higher. */
    <T> BenchReport gain(String name, List<T> runs, ToDoubleFunction<T> figure) {
        return put(name, median(runs, figure))
                .put("worst_" + name, runs.stream().mapToDouble(figure).min().orElseThrow());
    }

    <T> BenchReport latencies(List<T> runs, Function<T, Figures> figures) {
        return cost("write_p99_ms", runs, run -> figures.apply(run).writeP99())
                .cost("window_write_p99_ms", runs, run -> figures.apply(run).worstWindowP99())
                .cost("shard_write_p99_ms", runs, run -> figures.apply(run).worstShardP99())
                .cost(
                        "shard_window_write_p99_ms",
                        runs,
                        run -> figures.apply(run).worstShardWindowP99())
                .cost("write_p999_ms", runs, run -> figures.apply(run).writeP999())
                .cost("write_max_ms", runs, run -> figures.apply(run).writeMax())
                .cost("read_p99_ms", runs, run -> figures.apply(run).readP99());
    }

    /** Puts the figures of each side that has runs, and the ratios between the sides. */
    BenchReport race(List<JobRun> ours, String peer, List<PeerRun> peers, List<Double> limits) {
        if (!ours.isEmpty()) {
            job(ours);
        }
        if (!peers.isEmpty()) {
            put("peer", peer).peer("peer", peers);
        }
        if (!limits.isEmpty()) {
            cost("limit_seconds", limits, Double::doubleValue);
        }
        if (!ours.isEmpty() && !peers.isEmpty()) {
            put("speedup_over_peer", median(peers, PeerRun::seconds) / median(ours, JobRun::seconds));
        }
        if (!ours.isEmpty() && !limits.isEmpty()) {
            put("share_of_limit", median(limits, Double::doubleValue) / median(ours, JobRun::seconds));
        }
        return this;
    }

    BenchReport peer(String name, List<PeerRun> runs) {
        return cost(name + "_seconds", runs, PeerRun::seconds)
                .cost(name + "_write_p99_ms", runs, run -> run.migrating().writeP99())
                .put(
                        name + "_p99_held",
                        runs.stream().allMatch(run -> run.migrating().heldTarget()))
                .put(
                        name + "_violations",
                        runs.stream().mapToLong(PeerRun::violations).sum());
    }

    BenchReport job(List<JobRun> ours) {
        Map<String, Long> slowWrites = new LinkedHashMap<>();
        for (String step : ours.getFirst().slowWrites().keySet()) {
            slowWrites.put(step, Math.round(median(ours, run -> run.slowWrites().getOrDefault(step, 0L))));
        }
        return cost("seconds_to_verified", ours, JobRun::seconds)
                .cost("seconds_to_first_chunk", ours, run -> run.verified().firstChunkSeconds())
                .put("slow_writes", slowWrites)
                .put(
                        "runs_held",
                        ours.stream()
                                .filter(run -> run.migrating().heldTarget())
                                .count())
                .cost("seconds_to_copied", ours, run -> run.verified().copySeconds())
                .gain(
                        "applied_writes_per_second",
                        ours,
                        run -> run.migrating().acknowledgedWrites()
                                / run.migrating().seconds())
                .gain("writes_per_copied_record", ours, run -> run.verified().writesPerCopiedRecord())
                .cost("before_write_p99_ms", ours, run -> run.before().writeP99())
                .latencies(ours, JobRun::migrating)
                .put("p99_held", ours.stream().allMatch(run -> run.migrating().heldTarget()))
                .put(
                        "max_stall_ms",
                        ours.stream()
                                .mapToDouble(run -> run.handovers().longestWait())
                                .max()
                                .orElseThrow())
                .put("median_stall_ms", median(ours, run -> run.handovers().longestWait()))
                .cost("job_window_write_p99_ms", ours, run -> run.job().worstWindowP99())
                .cost("job_longest_wait_ms", ours, run -> run.job().longestWait())
                .put("failed_requests", ours.stream().mapToLong(JobRun::failed).sum());
    }

    static <T> double median(List<T> runs, ToDoubleFunction<T> figure) {
        double[] sorted = runs.stream().mapToDouble(figure).sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    String json() {
        return Json.text(fields);
    }

    private static @Nullable BigDecimal rounded(double figure) {
        return Double.isFinite(figure)
                ? new BigDecimal(new BigDecimal(figure).round(PRECISION).toPlainString())
                : null;
    }
}
