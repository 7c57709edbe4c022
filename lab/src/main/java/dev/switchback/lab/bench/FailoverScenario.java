package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.operator.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** Kills one node of each kind in turn, while both layouts are kept. None is restarted. */
@CommandLine.Command(name = "failover", description = "Kills an agent, a router and the leader under the load of peak.")
final class FailoverScenario implements Callable<Integer> {
    private static final String CALM = "calm";

    /** The requests in flight at a kill were due a little before it, and must count for it. */
    private static final Duration LEAD_IN = Duration.ofMillis(500);

    /** {@code others} are the shards that the dead node was not first choice for: all of them, unless it was an agent. */
    private record Loss(double resumeMillis, Figures all, Figures others) {}

    @CommandLine.Mixin
    private Setup setup = Setup.quillmark(25_000, 8);

    @CommandLine.Mixin
    private Climb climb;

    @CommandLine.Option(
            names = "--watch",
            converter = Setup.Positive.class,
            description = "Seconds of load after each kill. Default: ${DEFAULT-VALUE}.")
    private int watchSeconds = 10;

    private final Map<String, List<Loss>> losses = new LinkedHashMap<>();

    @Override
    public Integer call() {
        List<JobRun> runs = new ArrayList<>();
        List<Figures> calm = new ArrayList<>();
        PeakMemory memory = new PeakMemory();
        for (int run = 0; run < setup.runs; run++) {
            try (Rig rig = setup.rig(run);
                    Job job = Job.adopt(rig)) {
                Load load = job.load();
                load.balance();
                climb.warmUp(setup, job);
                Steps.Verified verified = job.start(List.of(), new Commentary());
                job.step("cutover");
                Waiting.sleep(Duration.ofSeconds(watchSeconds).dividedBy(2));
                load.mark(CALM);
                Waiting.sleep(Duration.ofSeconds(watchSeconds));
                memory.note(rig);
                killEach(rig, job);
                int violations = Setup.show(job.check(Layouts.BOTH), load);
                runs.add(JobRun.of(load, verified, step -> !losses.containsKey(step), violations));
                calm.add(load.figures(CALM::equals));
            }
        }
        BenchReport report = climb.addTo(setup.report("failover"), setup)
                .job(runs)
                .cost("calm_write_p99_ms", calm, Figures::writeP99)
                .cost("calm_longest_wait_ms", calm, Figures::longestWait);
        losses.forEach((kind, ofKind) -> report.cost(kind + "_resume_ms", ofKind, Loss::resumeMillis)
                .put(
                        kind + "_failed_requests",
                        ofKind.stream().mapToLong(loss -> loss.all().failed()).sum())
                .cost(
                        kind + "_others_write_p99_ms",
                        ofKind,
                        loss -> loss.others().writeP99())
                .cost(
                        kind + "_others_longest_wait_ms",
                        ofKind,
                        loss -> loss.others().longestWait()));
        return Race.finish(memory.addTo(report), runs);
    }

    private void killEach(Rig rig, Job job) {
        ClusterStatus cluster = job.operator().cluster();
        ClusterStatus.AgentStatus agent = cluster.agents().getFirst();
        IntPredicate ofAgent = shard -> agent.shards().contains(DirectShards.MAIN + "-" + shard);
        Map<String, Long> killed = new LinkedHashMap<>();
        killed.put("agent", kill(rig, job.load(), "agent", agent.name()));
        killed.put(
                "router",
                kill(rig, job.load(), "router", cluster.routers().getFirst().name()));
        killed.put(
                "leader",
                kill(
                        rig,
                        job.load(),
                        "leader",
                        Objects.requireNonNull(job.operator().cluster().leader())));
        job.load().mark("after");
        job.load().drain();
        killed.forEach((kind, at) -> {
            IntPredicate hit = kind.equals("agent") ? ofAgent : _ -> true;
            Loss loss = new Loss(
                    millisToResume(job.load(), at, hit),
                    job.load().figures(kind::equals),
                    job.load().figures(kind::equals, kind.equals("agent") ? hit.negate() : hit));
            Bench.progress("  %s: resumed in %.0f ms; %s"
                    .formatted(kind, loss.resumeMillis(), loss.all().summary()));
            losses.computeIfAbsent(kind, _ -> new ArrayList<>()).add(loss);
        });
    }

    private long kill(Rig rig, Load load, String step, String process) {
        load.mark(step);
        Waiting.sleep(LEAD_IN);
        rig.signal(process, "KILL");
        long at = System.nanoTime();
        Waiting.sleep(Duration.ofSeconds(watchSeconds));
        return at;
    }

    /** Until each of those shards had acknowledged a write that was sent after the kill. */
    private double millisToResume(Load load, long killed, IntPredicate hit) {
        Map<Integer, Long> firstDone = load.exchanges().stream()
                .filter(exchange -> exchange.acknowledgedWrite() && exchange.sent() > killed)
                .collect(Collectors.toMap(write -> write.key() % setup.shards, Exchange::done, Math::min));
        return IntStream.range(0, setup.shards)
                .filter(hit)
                .mapToDouble(shard ->
                        firstDone.containsKey(shard) ? (firstDone.get(shard) - killed) / 1e6 : Double.POSITIVE_INFINITY)
                .max()
                .orElseThrow();
    }
}
