package dev.switchback.lab.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Keeps one time for each named thing in each run. */
final class Stopwatch {
    private static final Duration WARM_UP = Duration.ofMillis(700);
    private static final int REPEATS = 15;

    private final Map<String, List<Double>> millis = new LinkedHashMap<>();

    void once(String name, Callable<?> work) throws Exception {
        note(name, millisOf(work));
    }

    /** The median of several, once the JVMs and the sessions have seen it for a while. */
    void repeated(String name, Callable<?> work) throws Exception {
        double warmed = 0;
        while (warmed < WARM_UP.toMillis()) {
            warmed += millisOf(work);
        }
        List<Double> times = new ArrayList<>();
        while (times.size() < REPEATS) {
            times.add(millisOf(work));
        }
        note(name, BenchReport.median(times, Double::doubleValue));
    }

    BenchReport addTo(BenchReport report) {
        millis.forEach((name, runs) -> report.cost(name + "_ms", runs, Double::doubleValue));
        return report;
    }

    private void note(String name, double took) {
        millis.computeIfAbsent(name, _ -> new ArrayList<>()).add(took);
        Bench.progress("  %s: %,.1f ms".formatted(name, took));
    }

    private static double millisOf(Callable<?> work) throws Exception {
        long began = System.nanoTime();
        work.call();
        return (System.nanoTime() - began) / 1e6;
    }
}
