package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** One router, two agents and their shards, offered several times what they can serve. */
@CommandLine.Command(name = "overload", description = "Measures what a fleet serves when it is offered far too much.")
final class OverloadScenario implements Callable<Integer> {
    private static final int FEWEST_CORES = 4;
    private static final int SATURATING_CONNECTIONS = 256;
    private static final int FIRST_RATE = 200;
    private static final int WATCH_SECONDS = 5;
    private static final long SECOND_NANOS = 1_000_000_000;

    @Option(
            names = "--checkout",
            paramLabel = "DIR",
            description = "Measure the programs of this checkout or release. Default: those of the benchmark's own.")
    private @Nullable Path checkout;

    @Option(names = "--connections", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int connections = 15_000;

    @Option(
            names = "--shards",
            converter = Setup.Positive.class,
            description = "They share one core with the agents. Default: ${DEFAULT-VALUE}.")
    private int shards = 1;

    @Option(
            names = "--cores",
            converter = Setup.Positive.class,
            description =
                    "With more, the router and the load have more, and the agents are short. Default: ${DEFAULT-VALUE}.")
    private int cores = FEWEST_CORES;

    @Option(names = "--times", split = ",", description = "Of capacity, one after another. Default: ${DEFAULT-VALUE}.")
    private double[] times = {0.8, 2, 5, 9};

    @Option(
            names = "--seconds",
            converter = Setup.Positive.class,
            description = "At each rate. Default: ${DEFAULT-VALUE}.")
    private int seconds = 20;

    @Option(names = "--warm-up", converter = Setup.Positive.class, description = "Seconds. Default: ${DEFAULT-VALUE}.")
    private int warmUpSeconds = 15;

    @Option(names = "--seed", description = "Default: a fresh one.")
    private long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(names = "--keep", description = "Keep the stopped fleet's folder, with its logs.")
    private boolean keep;

    private final BenchReport report = new BenchReport().put("scenario", "overload");

    /** The requests that ended in some seconds. */
    private record Span(List<Exchange> calls, long from, int seconds) {
        static Span watch(int seconds) {
            long from = System.nanoTime();
            Waiting.sleep(Duration.ofSeconds(seconds));
            return new Span(List.of(), from, seconds);
        }

        Span in(Load load) {
            return new Span(load.exchanges(), from, seconds);
        }

        Span lastHalf() {
            return new Span(calls, from + seconds / 2 * SECOND_NANOS, seconds - seconds / 2);
        }

        long[] eachSecond(Predicate<Exchange> which) {
            long[] counts = new long[seconds];
            ended(which).forEach(call -> counts[(int) ((call.done() - from) / SECOND_NANOS)]++);
            return counts;
        }

        double perSecond(Predicate<Exchange> which) {
            return (double) ended(which).count() / seconds;
        }

        double millis(Predicate<Exchange> which, double percentile) {
            long[] nanos = ended(which)
                    .mapToLong(call -> call.done() - call.scheduled())
                    .sorted()
                    .toArray();
            return nanos.length == 0 ? Double.NaN : nanos[(int) ((nanos.length - 1) * percentile / 100)] / 1e6;
        }

        private Stream<Exchange> ended(Predicate<Exchange> which) {
            return calls.stream()
                    .filter(call -> call.done() - from >= 0 && call.done() - from < seconds * SECOND_NANOS)
                    .filter(which);
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cores.confineTo(cores);
        try (Rig rig = Rig.withoutFleet(new Employees(20_000, seed), keep)) {
            // With flushes, a busy disk would have more say in the worst second than the fleet has.
            CostFleet fleet = new CostFleet(rig, checkout, false);
            fleet.up(shards);
            fleet.adoptEmployees();
            SlowUploads uploads = new SlowUploads(fleet);
            report.put("seed", seed)
                    .put("connections", connections)
                    .put("shards", shards)
                    .put("served_beside_3_slow_uploads", uploads.shareServedBeside(3))
                    .put("served_beside_30_slow_uploads", uploads.shareServedBeside(30));
            shareOutCores(rig);
            int violations;
            try (Load load = Load.flood(rig.fleet(), rig.employees())) {
                flood(fleet, load);
                violations = Setup.show(load.check(Layouts.OLD), load);
            }
            System.out.println(report.put("violations", violations).json());
            return violations == 0 ? 0 : 1;
        }
    }

    /** The generator gets half, beside the controllers, or it would take the fleet's time and fail to offer its load. */
    private static void shareOutCores(Rig rig) throws InterruptedException {
        List<Integer> cores = Cores.allowed();
        if (cores.size() < FEWEST_CORES) {
            Bench.progress("with fewer than " + FEWEST_CORES + " cores, the generator shares the fleet's");
            return;
        }
        int half = cores.size() / 2;
        List<Integer> ofLoad = cores.subList(half, cores.size());
        for (FleetProcess process : rig.fleet().processes()) {
            List<Integer> own = switch (process.role()) {
                case "router" -> cores.subList(0, half - 1);
                case "controller" -> ofLoad;
                default -> cores.subList(half - 1, half);
            };
            Cores.pin(process.pid(), own);
            for (ProcessHandle child :
                    ProcessHandle.of(process.pid()).orElseThrow().children().toList()) {
                Cores.pin(child.pid(), own);
            }
        }
        Cores.pin(ProcessHandle.current().pid(), ofLoad);
    }

    private void flood(CostFleet fleet, Load load) {
        double capacity = capacity(load);
        Bench.progress("capacity: %,.0f requests a second".formatted(capacity));
        load.connect(Math.max(0, connections - SATURATING_CONNECTIONS));
        report.put("capacity_per_second", capacity);
        List<BenchReport> steps = new ArrayList<>();
        for (double multiple : times) {
            steps.add(offer(fleet, load, multiple, capacity));
        }
        report.putAll(steps.getLast());
        noteMemory(fleet);
        report.put("steps", steps.stream().map(BenchReport::fields).toList());
    }

    private BenchReport offer(CostFleet fleet, Load load, double multiple, double capacity) {
        load.mark("overload");
        Usage usage = new Usage(fleet.rig().fleet().processes());
        load.setRate((int) (multiple * capacity / 2));
        Span flood = Span.watch(seconds);
        BenchReport step = new BenchReport().put("times", multiple).put("cores_used", usage.cores());
        load.mark("after");
        load.setRate((int) (capacity / 4));
        Span after = Span.watch(WATCH_SECONDS).in(load);
        load.drain();
        flood = flood.in(load);
        long[] served = flood.eachSecond(OverloadScenario::isServed);
        return step.put("offered_per_second", flood.perSecond(_ -> true))
                .put("served_per_second", flood.perSecond(OverloadScenario::isServed))
                .put("share_of_capacity", flood.perSecond(OverloadScenario::isServed) / capacity)
                .put("prompt_share_of_capacity", flood.perSecond(OverloadScenario::isPrompt) / capacity)
                .put("worst_second", Arrays.stream(served).min().orElseThrow())
                .put("refused_per_second", flood.perSecond(OverloadScenario::isRefused))
                .put("unknown_per_second", flood.perSecond(call -> call.failed() && call.status() != 503))
                .put("refusal_p50_ms", flood.millis(OverloadScenario::isRefused, 50))
                .put("refusal_p99_ms", flood.millis(OverloadScenario::isRefused, 99))
                .put("served_p50_ms", flood.millis(OverloadScenario::isServed, 50))
                .put("served_p99_ms", flood.millis(OverloadScenario::isServed, 99))
                .put("last_half_served_p99_ms", flood.lastHalf().millis(OverloadScenario::isServed, 99))
                .put("served_each_second", served)
                .put("failed_each_second_after", after.eachSecond(Exchange::failed))
                .put("late_each_second_after", after.eachSecond(call -> isServed(call) && !isPrompt(call)));
    }

    /** With few enough connections that nothing is refused, and always more to send than they can carry. */
    private double capacity(Load load) {
        load.mark("capacity");
        load.connect(SATURATING_CONNECTIONS);
        load.setRate(FIRST_RATE);
        for (int second = 0; second < warmUpSeconds; second++) {
            double served = Span.watch(1).in(load).perSecond(OverloadScenario::isServed);
            load.setRate(Math.max(FIRST_RATE, (int) served));
        }
        Span saturated = Span.watch(WATCH_SECONDS);
        load.drain();
        return saturated.in(load).perSecond(OverloadScenario::isServed);
    }

    private void noteMemory(CostFleet fleet) {
        Long resident = Usage.peakMegabytes(fleet.rig().fleet().processes()).get("router");
        report.put("router_alive", resident != null);
        if (resident == null) {
            return;
        }
        report.put("router_resident_mb", resident);
        try {
            byte[] metrics = fleet.router()
                    .send("GET", "/metrics", new byte[0], Duration.ofSeconds(30))
                    .body();
            report.put(
                    "router_heap_mb",
                    new String(metrics, StandardCharsets.UTF_8)
                            .lines()
                            .filter(line -> line.startsWith("jvm_memory_used_bytes{area=\"heap\""))
                            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))) / (1 << 20))
                            .sum());
        } catch (IOException silent) {
            Bench.progress("the router gave no metrics: " + silent);
        }
    }

    private static boolean isServed(Exchange call) {
        return !call.failed();
    }

    private static boolean isPrompt(Exchange call) {
        return isServed(call) && call.done() - call.scheduled() <= SECOND_NANOS;
    }

    /** By the router. A request that found every connection busy was never sent, and took no time. */
    private static boolean isRefused(Exchange call) {
        return call.status() == 503 && call.done() != call.sent();
    }
}
