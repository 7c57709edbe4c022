package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * One machine's part of the load on a cluster whose operator gives the commands. It learns the steps from the status.
 * No promise that the checker holds spans two shards, so each part checks its own history.
 */
@CommandLine.Command(
        name = "drive",
        description = "Loads your own cluster while you run the split or a rebuild on it, and checks the history.")
final class Drive implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);

    /** A cutover that has stood for this long is the last. */
    private static final Duration SETTLED = Duration.ofSeconds(10);

    @CommandLine.Mixin
    private Outside outside;

    @Option(
            names = "--rate",
            required = true,
            converter = Setup.Positive.class,
            description = "Writes a second of all parts together, with as many reads.")
    private int rate;

    @Option(
            names = "--warm-up",
            converter = Setup.Positive.class,
            description = "Seconds before anything is measured. Default: ${DEFAULT-VALUE}.")
    private int warmUpSeconds = 60;

    @Option(
            names = "--window",
            converter = Setup.Positive.class,
            description = "Seconds to go on once a cutover has stood for 10 s. Default: ${DEFAULT-VALUE}.")
    private int windowSeconds = 60;

    @Option(
            names = "--rebuild",
            paramLabel = "MIGRATION",
            description = "Follow this rebuild of an index, not the split. The check then covers the tables alone.")
    private @Nullable String rebuild;

    @Override
    public Integer call() throws IOException {
        FleetInfo fleet = outside.fleet();
        ApiClient controllers = Operator.clientOf(fleet);
        long began = System.nanoTime();
        Instant beganAt = Instant.now();
        try (Load load = Load.onPart(fleet, outside.employees(), outside.part())) {
            load.warmUp(rate, Duration.ofSeconds(warmUpSeconds));
            enter(load, Setup.BEFORE);
            await(controllers, Duration.ZERO, _ -> true);
            enter(load, "start");
            await(controllers, Duration.ZERO, phase -> phase.compareTo(Phase.VERIFIED) >= 0);
            enter(load, "handovers");
            await(controllers, SETTLED, Phase.WINDOW::equals);
            enter(load, "window");
            Waiting.sleep(Duration.ofSeconds(windowSeconds));
            enter(load, "end");
            load.drain();

            List<Figures> seconds = load.eachSecond(began);
            for (int at = 0; at < seconds.size(); at++) {
                Bench.progress(beganAt.plusSeconds(at) + " " + seconds.get(at).summary());
            }
            BenchReport report = new BenchReport()
                    .put("scenario", "drive")
                    .put("writes_per_second", rate)
                    .put("requests", load.exchanges().size());
            for (String step : List.of(Setup.BEFORE, "start", "handovers", "window")) {
                Figures figures = load.figures(step::equals);
                Bench.progress("  %-9s %s".formatted(step, figures.summary()));
                report.put(step + "_acknowledged_writes", figures.acknowledgedWrites())
                        .put(step + "_write_p99_ms", figures.writeP99())
                        .put(step + "_window_write_p99_ms", figures.worstWindowP99())
                        .put(step + "_shard_write_p99_ms", figures.worstShardP99())
                        .put(step + "_longest_wait_ms", figures.longestWait())
                        .put(step + "_failed_requests", figures.failed());
            }
            return Race.finish(report, Setup.show(load.check(rebuild == null ? Layouts.BOTH : Layouts.OLD), load));
        }
    }

    private static void enter(Load load, String step) {
        load.mark(step);
        Bench.progress(Instant.now() + " " + step);
    }

    /** Returns once the migration has been in such a phase for that long. */
    private void await(ApiClient controllers, Duration time, Predicate<Phase> wanted) {
        long since = System.nanoTime();
        while (true) {
            if (phase(controllers).filter(wanted).isEmpty()) {
                since = System.nanoTime();
            } else if (System.nanoTime() - since >= time.toNanos()) {
                return;
            }
            Waiting.sleep(POLL);
        }
    }

    private Optional<Phase> phase(ApiClient controllers) {
        try {
            return Optional.of(controllers
                    .get(
                            ClusterStatus.PATH + "/" + Objects.requireNonNullElse(rebuild, Job.MIGRATION),
                            MigrationStatus.class,
                            SETTLED)
                    .phase());
        } catch (ProblemException e) {
            if (e.problem().status() != 404 && e.problem().status() != 503) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
