package dev.switchback.lab.bench;

import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Traffic;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.function.IntPredicate;
import picocli.CommandLine.Option;

/**
 * Raises the load towards its rate, and settles for less if the machine cannot carry that. Under a fixed rate that is too
 * high the queues grow without end, and every figure of the run would be infinite.
 */
final class Climb {
    /** The steps of the climb, whose last one is expected to go badly. */
    static final String STEP = "climb";

    /** Each rung is √2 times the last, so the first is a sixteenth of the rate. */
    private static final int RUNGS_BELOW_TOP = 8;

    /** New JVMs are slow until they have compiled their paths. */
    private static final int TRIES = 3;

    @Option(names = "--insist", description = "Keep --rate, even if the machine cannot carry it.")
    private boolean insist;

    private int settledRate;
    private int trials;

    /** Takes the place of the warm-up. Later runs keep the first one's rate, so that their figures can be compared. */
    void warmUp(Setup setup, Steps job) {
        Duration trial = Duration.ofSeconds(setup.warmUpSeconds).dividedBy(4);
        int top = settledRate == 0 ? setup.rate : settledRate;
        int found = insist ? top : settle(top, rate -> carries(job.load(), rate, trial));
        settledRate = settledRate == 0 ? found : settledRate;
        Bench.progress("  the job runs at %,d writes/s".formatted(settledRate));
        job.load().mark("warm-up");
        setup.warmUp(job, settledRate);
    }

    BenchReport addTo(BenchReport report, Setup setup) {
        return report.put("wanted_writes_per_second", setup.rate).put("writes_per_second", settledRate);
    }

    /** The top if that is carried. Else half of what is, since a write to both layouts costs about twice as much. */
    static int settle(int top, IntPredicate carries) {
        for (int below = RUNGS_BELOW_TOP; below >= 0; below--) {
            if (!carries.test(rung(top, below))) {
                return rung(top, Math.min(RUNGS_BELOW_TOP, below + 3));
            }
        }
        return top;
    }

    private boolean carries(Traffic load, int rate, Duration time) {
        for (int tried = 0; tried < TRIES; tried++) {
            String step = STEP + " " + ++trials;
            load.mark(step);
            load.setRate(rate);
            Waiting.sleep(time);
            load.drain();
            Figures figures = load.figures(step::equals);
            Bench.progress("  %,7d writes/s: %s".formatted(rate, figures.summary()));
            if (figures.failed() == 0 && figures.writeP50() <= Figures.TARGET_P99_MILLIS) {
                return true;
            }
        }
        return false;
    }

    private static int rung(int top, int below) {
        return (int) Math.max(1, top / Math.pow(2, below / 2.0));
    }
}
