package dev.switchback.lab;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.time.Duration;
import java.util.List;

/** Takes the steps that both of the demo's migrations have, and tells of them. */
final class Narrator {
    private static final int SECONDS_BETWEEN_STEPS = 2;
    private static final int SHOWN_VIOLATIONS = 20;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private final long startedAt = System.nanoTime();
    private long progressShownAt = startedAt;
    private boolean earlyCutoverShown;

    /** Well under the write rate, so that each record copied meets at least one applied write. */
    static int copiesPerSecond(int writesPerSecond) {
        return writesPerSecond * 2 / 3;
    }

    void warmUp(Steps job, int writesPerSecond, Duration time) {
        say("adopt: done. From here on clients send %,d writes and as many reads a second".formatted(writesPerSecond));
        job.warmUp(writesPerSecond, time);
    }

    void copy(Steps job) {
        job.operator().run("plan", job.planFile());
        say("plan: accepted. This copy of the example is reversible for %d s instead of 14 days"
                .formatted(Steps.WINDOW.toSeconds()));
        int pace = copiesPerSecond(job.load().rate());
        say("start: copying at most %,d records a second, so that writes race the copy".formatted(pace));
        Steps.Verified verified = job.startPaced(pace, List.of(), status -> watch(job, status));
        say("start: verified after %.1f s, with %.1f writes for each record copied"
                .formatted(verified.seconds(), verified.writesPerCopiedRecord()));
        job.checkpoint(Layouts.BOTH);
    }

    void handOver(Steps job, String verb, String... flags) {
        OperatorCall call = job.step(verb, flags);
        MigrationStatus status = job.status();
        say("%s: the new layout serves %d of %d slices at epoch %s, after %d ms"
                .formatted(
                        (verb + " " + String.join(" ", flags)).strip(),
                        status.slicesCutOver(),
                        status.slices(),
                        status.epoch(),
                        call.millis()));
        letWritesRun(job);
    }

    void contract(Steps job) {
        job.step("verify");
        job.checkpoint(Layouts.BOTH);
        job.operator().run("approve", job.migration());
        say("verify, approve: the layouts agree, and that verdict is approved");
        job.contract();
        letWritesRun(job);
    }

    /** Stops the load, and gives every broken promise. */
    List<Violation> report(Steps job) {
        List<Violation> violations = job.check(Layouts.NEW);
        Figures all = job.load().figures(step -> true);
        Figures undisturbed = job.load().figures(step -> !Steps.OUTAGE.contains(step));
        Figures handovers = job.load().figures(Steps.HANDOVERS::contains);
        say("Checked %,d writes and %,d reads, and both layouts by SQL. %,d requests failed%s"
                .formatted(
                        all.writes(),
                        all.reads(),
                        undisturbed.failed(),
                        all.failed() == undisturbed.failed()
                                ? ""
                                : ", besides %,d while the store was dead"
                                        .formatted(all.failed() - undisturbed.failed())));
        say("Write p99 was %s, warm-up included. The longest wait across a cutover or rollback was %s"
                .formatted(latency(undisturbed.writeP99()), latency(handovers.longestWait())));
        job.load().failures().forEach((reason, count) -> say("    %,d requests failed in %s".formatted(count, reason)));
        show(violations);
        return violations;
    }

    void show(List<Violation> violations) {
        violations.stream().limit(SHOWN_VIOLATIONS).forEach(violation -> say("    " + violation));
    }

    void showRefusal(Steps job, String... command) {
        String reasons = job.operator().expect(Operator.REFUSED, command).output();
        say(command[0] + ", too early: a gate refuses it");
        reasons.lines().forEach(reason -> say("    " + reason));
    }

    void letWritesRun(Steps job) {
        job.load().awaitWrites((long) job.load().rate() * SECONDS_BETWEEN_STEPS);
    }

    void say(String line) {
        System.out.printf("%5.1f s  %s%n", (System.nanoTime() - startedAt) / 1e9, line);
    }

    private static String latency(double millis) {
        return Double.isFinite(millis) ? "%.1f ms".formatted(millis) : "that of a failed request";
    }

    private void watch(Steps job, MigrationStatus status) {
        if (status.phase() == Phase.BACKFILL && !earlyCutoverShown) {
            earlyCutoverShown = true;
            showRefusal(job, "cutover", job.migration());
        } else if (status.phase() == Phase.BACKFILL
                && System.nanoTime() - progressShownAt > PROGRESS_INTERVAL.toNanos()) {
            progressShownAt = System.nanoTime();
            say("    %,d of about %,d copied".formatted(status.copiedRecords(), status.totalRecords()));
        }
    }
}
