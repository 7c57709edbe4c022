package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.data.ShardSlice;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.LeaveCall;
import dev.switchback.lab.history.LeaveRow;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.LeaveLoad;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.SearchLoad;
import dev.switchback.lab.load.Traffic;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * One machine's part of the load on a cluster whose operator gives the commands. It learns the steps from the status.
 * No promise that the checker holds spans two shards, so each part checks its own history.
 */
@CommandLine.Command(
        name = "drive",
        description = "Loads your own cluster while you run the example's migrations on it, and checks the history.")
final class Drive implements Callable<Integer> {
    private static final List<String> STEPS = List.of(Setup.BEFORE, "start", "handovers", "window", "contract");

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
            description = "Follow this rebuild of an index, not the split.")
    private @Nullable String rebuild;

    @Option(names = "--split", description = "With --rebuild, follow the split too.")
    private boolean split;

    @Option(
            names = "--searches",
            converter = Setup.Positive.class,
            description = "Searches a second, which are checked, as is the index at the end. It needs all the shards.")
    private int searchRate;

    @Option(
            names = "--extraction",
            paramLabel = "MIGRATION",
            description = "Follow this move of the leave requests, and load their service route, not the employees.")
    private @Nullable String extraction;

    @Option(
            names = "--contract",
            description = "After the window, read both layouts, and go on until contract has ended.")
    private boolean contract;

    @Option(
            names = "--requests",
            paramLabel = "FILE",
            description = "Write a line of CSV for each request, so that the parts' latencies can be put together.")
    private @Nullable Path requests;

    private final long began = System.nanoTime();
    private final Instant beganAt = Instant.now();

    @Override
    public Integer call() throws IOException {
        if ((searchRate > 0 || extraction != null) && !outside.part().equals(ShardSlice.WHOLE)) {
            throw outside.misuse("--searches and --extraction cannot be divided into --parts");
        }
        if (extraction != null && (searchRate > 0 || rebuild != null)) {
            throw outside.misuse("--extraction needs a drive of its own");
        }
        FleetInfo fleet = outside.fleet();
        String ofTables = Objects.requireNonNullElse(extraction, Job.MIGRATION);
        Phases phases = new Phases(
                Operator.clientOf(fleet),
                rebuild == null ? List.of(ofTables) : split ? List.of(ofTables, rebuild) : List.of(rebuild));
        // A run that is stopped with Ctrl-C still has its history checked.
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            phases.giveUp();
            ended.join();
        }));
        try {
            return extraction == null ? onEmployees(fleet, phases) : onLeave(fleet, phases, extraction);
        } finally {
            ended.complete(true);
        }
    }

    private int onEmployees(FleetInfo fleet, Phases phases) throws IOException {
        try (Load load = Load.onPart(fleet, outside.employees(), outside.part());
                SearchLoad searches = searchRate == 0 ? null : SearchLoad.start(fleet, load, searchRate)) {
            follow(load, phases, Job.MIGRATION);
            List<Figures> seconds = load.eachSecond(began);
            for (int at = 0; at < seconds.size(); at++) {
                Bench.progress(beganAt.plusSeconds(at) + " " + seconds.get(at).summary());
            }
            save(load.exchanges(), searches == null ? List.of() : searches.dueIn(_ -> true));
            BenchReport report = report(load, load.exchanges().size());
            List<Violation> violations = new ArrayList<>(load.check(phases.wholeLayouts(Job.MIGRATION)));
            if (searches != null) {
                violations.addAll(searches.check());
                Figures figures = searches.figures(STEPS::contains);
                report.put("searches", figures.reads())
                        .put("search_p99_ms", figures.readP99())
                        .put("failed_searches", figures.failed());
            }
            return Race.finish(report, Setup.show(violations, load));
        }
    }

    private int onLeave(FleetInfo fleet, Phases phases, String migration) throws IOException {
        List<LeaveRow> seeded = LeaveTables.rows(DirectShards.of(fleet));
        try (LeaveLoad load = LeaveLoad.start(fleet, seeded, outside.employees().seed(), 0)) {
            follow(load, phases, migration);
            save(load.calls().stream().map(LeaveCall::exchange).toList(), List.of());
            BenchReport report = report(load, load.calls().size());
            return Race.finish(report, Setup.show(load.check(phases.wholeLayouts(migration)), load));
        }
    }

    private void follow(Traffic load, Phases phases, String ofTables) {
        load.warmUp(rate, Duration.ofSeconds(warmUpSeconds));
        enter(load, Setup.BEFORE);
        phases.await(Duration.ZERO, _ -> true);
        enter(load, "start");
        phases.await(Duration.ZERO, phase -> phase.compareTo(Phase.VERIFIED) >= 0);
        enter(load, "handovers");
        phases.await(SETTLED, Phase.WINDOW::equals);
        enter(load, "window");
        phases.sleep(Duration.ofSeconds(windowSeconds));
        if (contract) {
            enter(load, "checkpoint");
            load.checkpoint(phases.wholeLayouts(ofTables));
            enter(load, "contract");
            phases.await(SETTLED, Phase.CONTRACTED::equals);
        }
        enter(load, "end");
        load.drain();
    }

    private BenchReport report(Traffic load, int sent) {
        BenchReport report = new BenchReport()
                .put("scenario", "drive")
                .put("writes_per_second", rate)
                .put("requests", sent);
        for (String step : contract ? STEPS : STEPS.subList(0, STEPS.indexOf("contract"))) {
            Figures figures = load.figures(step::equals);
            Bench.progress("  %-9s %s".formatted(step, figures.summary()));
            report.put(step + "_acknowledged_writes", figures.acknowledgedWrites())
                    .put(step + "_write_p99_ms", figures.writeP99())
                    .put(step + "_window_write_p99_ms", figures.worstWindowP99())
                    .put(step + "_shard_write_p99_ms", figures.worstShardP99())
                    .put(step + "_longest_wait_ms", figures.longestWait())
                    .put(step + "_failed_requests", figures.failed());
        }
        return report;
    }

    private void save(List<Exchange> exchanges, List<Exchange> searches) throws IOException {
        if (requests != null) {
            try (Writer file = Files.newBufferedWriter(requests)) {
                file.write("due_unix_ms,kind,key,status,micros\n");
                for (Exchange exchange : exchanges) {
                    file.write(line(exchange.kind().name(), exchange));
                }
                for (Exchange search : searches) {
                    file.write(line("SEARCH", search));
                }
            }
        }
    }

    private String line(String kind, Exchange exchange) {
        return beganAt.plusNanos(exchange.scheduled() - began).toEpochMilli() + "," + kind + "," + exchange.key() + ","
                + exchange.status() + "," + (exchange.done() - exchange.scheduled()) / 1000 + "\n";
    }

    private static void enter(Traffic load, String step) {
        load.mark(step);
        Bench.progress(Instant.now() + " " + step);
    }
}
