package dev.switchback.lab.bench;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.PortLoad;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A move of many links. The data is small, so that what each link costs its servers decides the figures. */
@CommandLine.Command(
        name = "links",
        description = "Many shards move to one server, or to several. Half of the requests use the SQL port.")
final class LinksScenario implements Callable<Integer> {
    private static final String NEW_STORE = "new";
    private static final List<String> HANDOFFS = List.of("cutover", "rollback", "cutover");

    /** More than any build has needed, so that none is refused a session. */
    private static final int MAX_CONNECTIONS = 1000;

    private static final String SESSIONS =
            "SELECT count(*) - 1 FROM pg_stat_activity WHERE backend_type = 'client backend'";

    /** {@code sessions} are those of the new server that has most, a few seconds after the command. */
    private record Step(String verb, double seconds, long sessions) {}

    /** {@code longestWaits} are by verb and over both loads, from a command until the next one. */
    private record Run(
            JobRun routed, List<Step> steps, Map<String, Double> longestWaits, Figures port, int portViolations) {
        double most(Predicate<String> verbs, ToDoubleFunction<Step> figure) {
            return steps.stream()
                    .filter(step -> verbs.test(step.verb()))
                    .mapToDouble(figure)
                    .max()
                    .orElseThrow();
        }

        double longestWait(Predicate<String> verbs) {
            return most(verbs, step -> Objects.requireNonNull(longestWaits.get(step.verb())));
        }
    }

    @CommandLine.Mixin
    private Setup setup = defaults();

    @Option(
            names = "--to",
            converter = Setup.Positive.class,
            description = "The new store's shards. Default: ${DEFAULT-VALUE}.")
    private int newShards = 1;

    private static Setup defaults() {
        Setup setup = new Setup(32_000, 100, 64);
        setup.agents = 8;
        return setup;
    }

    @Override
    public Integer call() {
        List<Run> runs = new ArrayList<>();
        for (int run = 0; run < setup.runs; run++) {
            Bench.progress("run %d of %d, seed %d".formatted(run + 1, setup.runs, setup.seed + run));
            try (Rig rig = setup.rig(run, Employees.Shape.FLAT, Map.of(NEW_STORE, newShards))) {
                allowMoreSessions(rig);
                PortLoad.addRows(rig.shards(), setup.records);
                try (Job job = Job.adoptToMoveWithoutDirectSql(rig, NEW_STORE);
                        PortLoad port = PortLoad.paused(rig.fleet(), NEW_STORE, setup.records, setup.seed + run)) {
                    runs.add(new Play(rig, job, port).run());
                }
            }
        }
        return Race.finish(
                report(runs),
                runs.stream()
                        .mapToLong(run -> run.routed().violations() + run.portViolations())
                        .sum());
    }

    private void allowMoreSessions(Rig rig) {
        newServers(rig).execute("ALTER SYSTEM SET max_connections = " + MAX_CONNECTIONS);
        for (int shard = 0; shard < newShards; shard++) {
            rig.signal(NEW_STORE + "-" + shard, "INT");
            rig.awaitEnd(NEW_STORE + "-" + shard);
        }
        rig.restartWhatIsDown();
    }

    private static DirectShards newServers(Rig rig) {
        return new DirectShards(
                Objects.requireNonNull(Fleet.superuserUrls(rig.fleetFolder()).get(NEW_STORE)));
    }

    private BenchReport report(List<Run> runs) {
        return setup.report("links")
                .put("new_shards", newShards)
                .put("agents", setup.agents)
                .put("writes_per_second", setup.rate)
                .job(runs.stream().map(Run::routed).toList())
                .put(
                        "failed_requests",
                        runs.stream()
                                .mapToLong(run ->
                                        run.routed().failed() + run.port().failed())
                                .sum())
                .cost("port_write_p99_ms", runs, run -> run.port().writeP99())
                .cost("start_longest_wait_ms", runs, run -> run.longestWait("start"::equals))
                .cost("handoff_longest_wait_ms", runs, run -> run.longestWait(HANDOFFS::contains))
                .cost("contract_longest_wait_ms", runs, run -> run.longestWait("contract"::equals))
                .cost("handoff_seconds", runs, run -> run.most(HANDOFFS::contains, Step::seconds))
                .cost("contract_seconds", runs, run -> run.most("contract"::equals, Step::seconds))
                .cost("most_sessions", runs, run -> run.most(_ -> true, Step::sessions));
    }

    /** One run. */
    private final class Play {
        private final Rig rig;
        private final Job job;
        private final PortLoad port;
        private final List<Step> steps = new ArrayList<>();
        private Usage usage = new Usage(List.of());

        Play(Rig rig, Job job, PortLoad port) {
            this.rig = rig;
            this.job = job;
            this.port = port;
        }

        Run run() {
            int portRate = setup.rate / 2;
            Thread warming =
                    Thread.ofPlatform().start(() -> port.warmUp(portRate, Duration.ofSeconds(setup.warmUpSeconds)));
            setup.warmUp(job, setup.rate - portRate);
            Waiting.until("the port's load is warm", Duration.ofMinutes(1), () -> !warming.isAlive());

            begin("start");
            Steps.Verified verified = job.start(List.of(), new Commentary());
            Race.show(verified);
            end("start", verified.seconds());
            for (String verb : HANDOFFS) {
                begin(verb);
                end(verb, job.step(verb).seconds());
            }
            begin("verify");
            end("verify", job.step("verify").seconds());
            checkpoint();
            job.operator().run("approve", job.migration());
            begin("contract");
            job.contract();
            end("contract", job.operator().calls().getLast().seconds());

            port.drain();
            JobRun routed = JobRun.of(job.load(), verified, _ -> true, Setup.show(job.check(Layouts.NEW), job.load()));
            int violations = Setup.show(port.check(Layouts.NEW), port);
            Map<String, Double> longestWaits = new HashMap<>();
            steps.forEach(step -> longestWaits.computeIfAbsent(step.verb(), this::longestWait));
            return new Run(routed, steps, longestWaits, port.figures(step -> !step.equals("warm-up")), violations);
        }

        /** The port's checker takes a store's rows for settled, so its load rests meanwhile. */
        private void checkpoint() {
            int rate = port.rate();
            port.drain();
            port.mark("checkpoint");
            port.checkpoint(Layouts.BOTH);
            job.checkpoint(Layouts.BOTH);
            port.setRate(rate);
        }

        private void begin(String verb) {
            usage = new Usage(rig.fleet().processes(), LinksScenario::kindOf);
            port.mark(verb);
        }

        private void end(String verb, double seconds) {
            Map<String, Double> cores = usage.cores();
            Waiting.sleep(Race.BETWEEN_STEPS);
            long sessions = Collections.max(
                    newServers(rig).inParallel(1, (connection, _, _) -> DirectShards.number(connection, SESSIONS)));
            steps.add(new Step(verb, seconds, sessions));
            Bench.progress("  %-8s %.2f s, %d sessions, busy cores %s".formatted(verb, seconds, sessions, cores));
        }

        private double longestWait(String verb) {
            Figures byPort = port.figures(verb::equals);
            Bench.progress("  %-8s by the port: %s".formatted(verb, byPort.summary()));
            Set<String> routedSteps = verb.equals("start") ? Set.of(verb, "verified") : Set.of(verb);
            return Math.max(
                    byPort.longestWait(),
                    job.load().figures(routedSteps::contains).longestWait());
        }
    }

    /** A server's store, or a node's role. */
    private static String kindOf(FleetProcess process) {
        return process.name().replaceFirst("-\\d+$", "");
    }
}
