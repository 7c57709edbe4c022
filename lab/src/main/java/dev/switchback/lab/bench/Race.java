package dev.switchback.lab.bench;

import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.operator.MigrationStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import picocli.CommandLine.Option;

/** The flags and the steps of a scenario that runs the main job beside a peer and an offline limit. */
final class Race {
    static final Duration BETWEEN_STEPS = Duration.ofSeconds(3);

    private static final int EMPLOYEES_PER_WRITE = 3;
    private static final int SHORTEST_PACED_COPY_SECONDS = 60;

    enum Side {
        SWITCHBACK,
        PEER,
        LIMIT
    }

    enum End {
        VERIFIED,
        CONTRACTED
    }

    enum Feedback {
        ON,
        OFF
    }

    @Option(
            names = "--ratio",
            description =
                    "Pace the copy to one write for 3 employees or 6 documents, and to 60 s or more. Runs no peer or limit.")
    private boolean ratio;

    @Option(names = "--throttle", paramLabel = "on|off", description = "Default: on.")
    private Feedback throttle = Feedback.ON;

    @Option(names = "--only", split = ",", paramLabel = "switchback|peer|limit", description = "Run only these sides.")
    private List<Side> only = new ArrayList<>();

    @Option(
            names = "--until",
            paramLabel = "verified|contracted",
            description = "Where the job ends. Default: contracted.")
    private End until = End.CONTRACTED;

    private final int recordsPerWrite;

    Race() {
        this(EMPLOYEES_PER_WRITE);
    }

    /** With another ratio than that of tables. */
    Race(int recordsPerWrite) {
        this.recordsPerWrite = recordsPerWrite;
    }

    boolean endsAtVerified() {
        return until == End.VERIFIED;
    }

    boolean runs(Side side) {
        return sides().contains(side);
    }

    private List<Side> sides() {
        return !only.isEmpty() ? only : ratio ? List.of(Side.SWITCHBACK) : List.of(Side.values());
    }

    /** Gives each side its turn in each run. */
    void alternate(Setup setup, ObjIntConsumer<Side> turn) {
        for (int run = 0; run < setup.runs; run++) {
            for (Side side : sides()) {
                Bench.progress("run %d of %d, seed %d: %s"
                        .formatted(
                                run + 1,
                                setup.runs,
                                setup.seed + run,
                                side.name().toLowerCase(Locale.ROOT)));
                turn.accept(side, run);
            }
        }
    }

    /** Starts, cuts over, rolls back and cuts over again. The watcher gets each status until the copy is verified. */
    Steps.Verified fromStart(Setup setup, Steps job, Consumer<MigrationStatus> watcher) {
        Steps.Verified verified = start(setup, job, watcher);
        thereAndBack(job, verified);
        return verified;
    }

    Steps.Verified start(Setup setup, Steps job, Consumer<MigrationStatus> watcher) {
        List<String> flags = throttle == Feedback.OFF ? List.of("--off") : List.of();
        long pace = Math.clamp(setup.records / SHORTEST_PACED_COPY_SECONDS, 1, (long) recordsPerWrite * setup.rate);
        return ratio ? job.startPaced(pace, flags, watcher) : job.start(flags, watcher);
    }

    static void show(Steps.Verified verified) {
        Bench.progress("  first chunk after %.2f s, copied after %.2f s, verified after %.2f s"
                .formatted(verified.firstChunkSeconds(), verified.copySeconds(), verified.seconds()));
    }

    static void thereAndBack(Steps job, Steps.Verified verified) {
        show(verified);
        for (String verb : List.of("cutover", "rollback", "cutover")) {
            job.step(verb);
            Waiting.sleep(BETWEEN_STEPS);
        }
    }

    BenchReport report(Setup setup, String scenario) {
        return setup.report(scenario)
                .put("paced_to_ratio", ratio)
                .put("throttle", throttle == Feedback.ON)
                .put("writes_per_second", setup.rate);
    }

    /** Prints the report, and gives the exit code. */
    static int finish(BenchReport report, List<JobRun> ours) {
        return finish(report, ours.stream().mapToLong(JobRun::violations).sum());
    }

    static int finish(BenchReport report, long violations) {
        System.out.println(report.put("violations", violations).json());
        return violations == 0 ? 0 : 1;
    }
}
