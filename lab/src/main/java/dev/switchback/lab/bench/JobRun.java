package dev.switchback.lab.bench;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Traffic;
import dev.switchback.lab.load.Waiting;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One run of the main job.
 *
 * @param failed requests, but for those of an outage that the run itself caused
 */
record JobRun(
        Steps.Verified verified,
        Figures before,
        Figures migrating,
        Figures handovers,
        Figures job,
        Map<String, Long> slowWrites,
        long failed,
        int violations) {
    private static final List<String> STEPS = List.of("start", "cutover", "rollback", "verify", "contract");

    /** Takes the job from its last cutover through contract, and checks the history. */
    static JobRun finish(Job job, Steps.Verified verified) {
        Load load = job.load();
        job.step("verify");
        job.checkpoint(Layouts.BOTH);
        job.operator().run("approve", job.migration());
        job.contract();
        Waiting.sleep(Race.BETWEEN_STEPS);
        return of(load, verified, step -> !Steps.OUTAGE.contains(step), Setup.show(job.check(Layouts.NEW), load));
    }

    /** Ends a job that has only been verified, and checks the history. */
    static JobRun endAtVerified(Steps job, Steps.Verified verified) {
        Race.show(verified);
        return of(job.load(), verified, _ -> true, Setup.show(job.check(Layouts.BOTH), job.load()));
    }

    /** {@code undisturbed} picks the steps in which no request should fail. */
    static JobRun of(Traffic load, Steps.Verified verified, Predicate<String> undisturbed, int violations) {
        Stream.concat(Stream.of(Setup.BEFORE), STEPS.stream())
                .filter(step -> load.figures(step::equals).writes() > 0)
                .forEach(step -> Bench.progress(
                        "  %-8s %s".formatted(step, load.figures(step::equals).summary())));
        Map<String, Long> slow = SlowWrites.byStep(load, verified);
        Bench.progress("  writes over 20 ms: %s; most at %s".formatted(slow, SlowWrites.bursts(load, verified)));
        return new JobRun(
                verified,
                load.figures(Setup.BEFORE::equals),
                load.figures("start"::equals),
                load.figures(Steps.HANDOVERS::contains),
                load.figures(STEPS::contains),
                slow,
                load.figures(undisturbed.and(step -> !step.startsWith(Climb.STEP)))
                        .failed(),
                violations);
    }

    /** A run with a violation has no time. */
    double seconds() {
        return violations == 0 ? verified.seconds() : Double.NaN;
    }
}
