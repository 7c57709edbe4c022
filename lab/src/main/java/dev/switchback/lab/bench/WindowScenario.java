package dev.switchback.lab.bench;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * The cost of keeping both layouts. Two fleets hold the same data; one has no migration and the other is cut over. They
 * take the load in turn, and the other is idle meanwhile.
 */
@CommandLine.Command(
        name = "window",
        description = "The highest write rate at p99 20 ms with both layouts kept, against no migration.")
final class WindowScenario implements Callable<Integer> {
    private static final Duration LEAD_IN = Duration.ofSeconds(1);
    private static final double FIRST_STEP = 2;
    private static final double LATER_STEP = RateSearch.PRECISION * RateSearch.PRECISION - 0.01;

    private record Run(Figures atEqualRate, int highestRate) {}

    @CommandLine.Mixin
    private Setup setup;

    @Option(
            names = "--trial",
            converter = Setup.Positive.class,
            description = "Seconds at each rate tried. Default: ${DEFAULT-VALUE}.")
    private int trialSeconds = 10;

    private int trials;

    @Override
    public Integer call() {
        try (Rig plainRig = setup.rig(0);
                Rig windowRig = setup.rig(0);
                Job plain = Job.adopt(plainRig);
                Job window = Job.adopt(windowRig)) {
            Volume volume = Volume.of(plainRig.shards());
            setup.warmUp(plain);
            plain.load().drain();
            setup.warmUp(window);
            Steps.Verified verified = window.start(List.of(), status -> {});
            window.step("cutover");
            Waiting.sleep(Duration.ofSeconds(setup.warmUpSeconds).dividedBy(2));
            window.load().mark("cut over");
            window.load().drain();

            List<Run> plainRuns = new ArrayList<>();
            List<Run> windowRuns = new ArrayList<>();
            for (int run = 1; run <= setup.runs; run++) {
                Bench.progress("run %d of %d: no migration".formatted(run, setup.runs));
                plainRuns.add(measure(plain.load(), plainRuns));
                Bench.progress("run %d of %d: both layouts".formatted(run, setup.runs));
                windowRuns.add(measure(window.load(), windowRuns));
            }

            int violations = Setup.show(plain.check(Layouts.OLD), plain.load())
                    + Setup.show(window.check(Layouts.BOTH), window.load());
            BenchReport report = setup.report("window")
                    .put("rows", volume.rows())
                    .put("bytes", volume.bytes())
                    .put("seconds_to_verified", violations == 0 ? verified.seconds() : Double.NaN)
                    .put("writes_per_copied_record", verified.writesPerCopiedRecord())
                    .put(
                            "max_stall_ms",
                            window.load().figures(Job.HANDOVERS::contains).longestWait());
            return Race.finish(compare(report, plainRuns, windowRuns), violations);
        }
    }

    private Run measure(Load load, List<Run> earlier) {
        Figures atEqualRate = trial(load, setup.rate);
        IntPredicate holds = rate -> trial(load, rate).heldTarget();
        int highest = earlier.isEmpty()
                ? RateSearch.highest(2 * setup.rate, FIRST_STEP, holds)
                : RateSearch.highest(earlier.getLast().highestRate(), LATER_STEP, holds);
        return new Run(atEqualRate, highest);
    }

    private Figures trial(Load load, int rate) {
        String step = "trial " + ++trials;
        load.setRate(rate);
        Waiting.sleep(LEAD_IN);
        load.mark(step);
        Waiting.sleep(Duration.ofSeconds(trialSeconds));
        load.mark("rest");
        load.drain();
        Figures figures = load.figures(step::equals);
        Bench.progress("  %,7d writes/s: %s".formatted(rate, figures.summary()));
        return figures;
    }

    private BenchReport compare(BenchReport report, List<Run> plain, List<Run> window) {
        ToDoubleFunction<Run> p99 = run -> run.atEqualRate().writeP99();
        return report.gain("writes_per_second", window, Run::highestRate)
                .gain("no_migration_writes_per_second", plain, Run::highestRate)
                .put(
                        "rate_ratio",
                        BenchReport.median(window, Run::highestRate) / BenchReport.median(plain, Run::highestRate))
                .put("equal_writes_per_second", setup.rate)
                .latencies(window, Run::atEqualRate)
                .cost("no_migration_write_p99_ms", plain, p99)
                .put("p99_ratio", BenchReport.median(window, p99) / BenchReport.median(plain, p99));
    }
}
