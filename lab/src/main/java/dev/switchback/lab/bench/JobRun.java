package dev.switchback.lab.bench;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Waiting;
import java.util.List;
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

    /** {@code undisturbed} picks the steps in which no request should fail. */
    static JobRun of(Load load, Steps.Verified verified, Predicate<String> undisturbed, int violations) {
        Stream.concat(Stream.of(Setup.BEFORE), STEPS.stream())
                .forEach(step -> Bench.progress(
                        "  %-8s %s".formatted(step, load.figures(step::equals).summary())));
        return new JobRun(
                verified,
                load.figures(Setup.BEFORE::equals),
                load.figures("start"::equals),
                load.figures(Steps.HANDOVERS::contains),
                load.figures(STEPS::contains),
                load.figures(undisturbed.and(step -> !step.startsWith(Climb.STEP)))
                        .failed(),
                violations);
    }

    /** A run with a violation has no time. */
    double seconds() {
        return violations == 0 ? verified.seconds() : Double.NaN;
    }
}
