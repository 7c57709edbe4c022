package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.job.Quarter;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Quillmark's whole job, with an eighth of its employees and of its writes. */
@CommandLine.Command(
        name = "quarter",
        description = "The split, the rebuild and the extraction at once, on 64 shards and through contract.")
final class QuarterScenario implements Callable<Integer> {
    private static final int SCALE = 8;
    private static final int EMPLOYEES_PER_LEAVE_REQUEST = 45;
    private static final List<String> STEPS =
            List.of(Setup.BEFORE, "start", "cutover", "rollback", "verify", "contract");

    /** One migration, and what the clients met that depend on it. */
    private record Part(String name, Steps job, Function<Predicate<String>, Figures> clients) {}

    /** @param seconds those of the step's command, or of the slower if it was given twice */
    private record Step(double seconds, Figures clients) {}

    @CommandLine.Mixin
    private Setup setup = defaults();

    @Option(
            names = "--searches",
            converter = Setup.Positive.class,
            description = "Searches a second. Default: ${DEFAULT-VALUE}.")
    private int searchesPerSecond = 50;

    @Option(
            names = "--leave-rate",
            converter = Setup.Positive.class,
            description = "Writes a second on the leave route, with as many reads. Default: ${DEFAULT-VALUE}.")
    private int leaveRate = 100;

    @Option(
            names = "--faults",
            description =
                    "Kill a router, an agent, the leader and a primary: from the start on, and again after cutover.")
    private boolean faults;

    @Option(
            names = "--watch",
            converter = Setup.Positive.class,
            description = "Seconds for which each victim is dead, and until the next kill. Default: ${DEFAULT-VALUE}.")
    private int watchSeconds = 5;

    private final List<JobRun> runs = new ArrayList<>();
    private final Map<String, Map<String, List<Step>>> steps = new LinkedHashMap<>();
    private final Map<String, List<Figures>> wholeRuns = new LinkedHashMap<>();
    private final Map<String, Map<String, Double>> busyCores = new LinkedHashMap<>();
    private final PeakMemory memory = new PeakMemory();
    private final KillReport killReport = new KillReport();

    @Override
    public Integer call() {
        for (int run = 0; run < setup.runs; run++) {
            Bench.progress("run %d of %d, seed %d".formatted(run + 1, setup.runs, setup.seed + run));
            try (Rig rig = setup.rigWithSearch(run, Map.of(LeaveTables.NEW_STORE, 1), 1);
                    Quarter quarter = Quarter.adopt(rig, leaveRequests(), searchesPerSecond)) {
                Bench.progress("  both datasets are adopted, and the first index serves");
                run(rig, quarter);
            }
        }
        return Race.finish(report(), runs);
    }

    private static Setup defaults() {
        Setup setup = Setup.quillmark(25_000 / SCALE, 8);
        setup.records = 45_000_000 / SCALE;
        setup.runs = 1;
        return setup;
    }

    private int leaveRequests() {
        return Math.ceilDiv(setup.records, EMPLOYEES_PER_LEAVE_REQUEST);
    }

    private void run(Rig rig, Quarter quarter) {
        Kills kills = new Kills(rig, quarter.split().operator(), Duration.ofSeconds(watchSeconds));
        Steps.Verified verified;
        try {
            verified = migrate(rig, quarter, kills);
        } catch (RuntimeException refused) {
            note(quarter);
            Setup.show(List.of(), quarter.split().load());
            Setup.show(List.of(), quarter.extraction().load());
            throw refused;
        }
        memory.note(rig);
        int violations = Setup.show(quarter.check(), quarter.split().load());
        quarter.extraction()
                .load()
                .failures()
                .forEach((reason, count) ->
                        Bench.progress("  %,d leave requests failed in %s".formatted(count, reason)));
        runs.add(JobRun.of(quarter.split().load(), verified, _ -> true, violations));
        note(quarter);
        if (faults) {
            killReport.add(kills, requests(quarter));
        }
    }

    private Steps.Verified migrate(Rig rig, Quarter quarter, Kills kills) {
        Duration warmUp = Duration.ofSeconds(setup.warmUpSeconds);
        quarter.warmUp(setup.rate, leaveRate, warmUp);
        quarter.mark(Setup.BEFORE);
        Usage usage = usage(rig, quarter);
        Waiting.sleep(warmUp.dividedBy(2));
        busyCores.put("before_busy_cores", usage.cores());

        usage = usage(rig, quarter);
        CompletableFuture<Void> killing = CompletableFuture.runAsync(() -> {
            if (faults) {
                kills.killEach("start");
            }
        });
        Steps.Verified verified = slowest(quarter.start(Commentary::new));
        Race.show(verified);
        killing.join();
        // A killed process takes its count with it.
        if (!faults) {
            busyCores.put("busy_cores", usage.cores());
        }

        usage = usage(rig, quarter);
        for (String verb : List.of("cutover", "rollback", "cutover")) {
            quarter.step(verb, Race.BETWEEN_STEPS);
        }
        busyCores.put("both_layouts_busy_cores", usage.cores());
        if (faults) {
            quarter.mark("window");
            kills.killEach("window");
        }
        quarter.step("verify", Duration.ZERO);
        Bench.progress("  reading both layouts of each");
        quarter.checkpoint();
        quarter.contract();
        Waiting.sleep(Race.BETWEEN_STEPS);
        Bench.progress("  all three are contracted");
        return verified;
    }

    /** The counts are the split's. */
    private static Steps.Verified slowest(List<Steps.Verified> starts) {
        Steps.Verified split = starts.getFirst();
        return new Steps.Verified(
                split.sent(),
                most(starts, Steps.Verified::seconds),
                most(starts, Steps.Verified::firstChunkSeconds),
                most(starts, Steps.Verified::copySeconds),
                split.copiedRecords(),
                split.writesDuringCopy());
    }

    private static Usage usage(Rig rig, Quarter quarter) {
        Stream<FleetProcess> applications = quarter.extraction().applications().pids().values().stream()
                .map(pid -> new FleetProcess("application", "application", pid));
        return new Usage(
                Stream.concat(rig.fleet().processes().stream(), applications).toList(),
                process -> process.name().startsWith(LeaveTables.NEW_STORE) ? "leave_postgres" : process.role());
    }

    private void note(Quarter quarter) {
        for (Part part : List.of(
                new Part("split", quarter.split(), quarter.split().load()::figures),
                new Part("rebuild", quarter.rebuild(), quarter.rebuild().searches()::figures),
                new Part(
                        "extraction", quarter.extraction(), quarter.extraction().load()::figures))) {
            wholeRuns
                    .computeIfAbsent(part.name(), _ -> new ArrayList<>())
                    .add(part.clients().apply(_ -> true));
            for (String name : STEPS) {
                List<OperatorCall> commands = part.job().operator().calls().stream()
                        .filter(call -> call.verb().equals(name))
                        .toList();
                Step step = new Step(
                        most(commands, OperatorCall::seconds), part.clients().apply(name::equals));
                Bench.progress("  %-10s %-8s %6.2f s; %s"
                        .formatted(
                                part.name(),
                                name,
                                step.seconds(),
                                step.clients().summary()));
                steps.computeIfAbsent(part.name(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(step);
            }
        }
    }

    private List<KillReport.Request> requests(Quarter quarter) {
        return Stream.of(
                        quarter.split().load().exchanges().stream()
                                .map(call -> new KillReport.Request("records", call.key() % setup.shards, call)),
                        quarter.rebuild().searches().dueIn(_ -> true).stream()
                                .map(call -> new KillReport.Request("searches", Kills.NO_SHARD, call)),
                        quarter.extraction().load().calls().stream()
                                .map(call -> new KillReport.Request(
                                        "leave", (int) (call.employee() % setup.shards), call.exchange())))
                .flatMap(Function.identity())
                .toList();
    }

    private BenchReport report() {
        BenchReport report = setup.report("quarter")
                .put("writes_per_second", setup.rate)
                .put("searches_per_second", searchesPerSecond)
                .put("leave_requests", leaveRequests())
                .put("leave_writes_per_second", leaveRate)
                .put("faults", faults)
                .job(runs);
        busyCores.forEach(report::put);
        steps.forEach((part, ofPart) -> ofPart.forEach((name, all) -> {
            String field = part + "_" + name;
            if (!name.equals(Setup.BEFORE)) {
                report.put(field + "_seconds", BenchReport.median(all, Step::seconds));
            }
            report.put(
                            field + "_longest_wait_ms",
                            most(all, step -> step.clients().longestWait()))
                    .put(field + "_failed", failed(all.stream().map(Step::clients)));
        }));
        List<Figures> measured = steps.values().stream()
                .flatMap(ofPart -> ofPart.values().stream())
                .flatMap(List::stream)
                .map(Step::clients)
                .toList();
        report.put("longest_wait_ms", most(measured, Figures::longestWait))
                .put("failed_searches", failed(wholeRuns.getOrDefault("rebuild", List.of()).stream()))
                .put("failed_leave_requests", failed(wholeRuns.getOrDefault("extraction", List.of()).stream()))
                .put("failed_requests", failed(wholeRuns.values().stream().flatMap(List::stream)));
        return memory.addTo(faults ? killReport.addTo(report) : report);
    }

    private static long failed(Stream<Figures> figures) {
        return figures.mapToLong(Figures::failed).sum();
    }

    private static <T> double most(List<T> all, ToDoubleFunction<T> figure) {
        return all.stream().mapToDouble(figure).max().orElse(0);
    }
}
