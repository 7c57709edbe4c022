package dev.switchback.lab.bench;

import dev.switchback.lab.data.Shards;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Time to verified, and the stall. Each side of each run gets a new fleet, and a run's sides share a seed. */
@CommandLine.Command(
        name = "split",
        description = "The main job, beside an imitation of pgroll's method and the offline limit.")
final class SplitScenario implements Callable<Integer> {
    private static final int RECORDS_PER_WRITE = 3;
    private static final int SHORTEST_PACED_COPY_SECONDS = 60;
    private static final Duration BETWEEN_STEPS = Duration.ofSeconds(3);
    private static final Set<String> JOB_STEPS = Set.of("start", "cutover", "rollback", "verify", "contract");

    enum Side {
        SWITCHBACK,
        PEER,
        LIMIT
    }

    enum Feedback {
        ON,
        OFF
    }

    private record Ours(
            Steps.Verified verified,
            Volume volume,
            Figures before,
            Figures migrating,
            Figures handovers,
            Figures job,
            long failed,
            int violations) {
        /** A run with a violation has no time. */
        double seconds() {
            return violations == 0 ? verified.seconds() : Double.NaN;
        }
    }

    private record Peer(double seconds, Figures migrating, long violations) {}

    @CommandLine.Mixin
    private Setup setup;

    @Option(
            names = "--ratio",
            description = "Pace the copy to one write for 3 employees, and to 60 s or more. Runs no peer or limit.")
    private boolean ratio;

    @Option(names = "--throttle", paramLabel = "on|off", description = "Default: on.")
    private Feedback throttle = Feedback.ON;

    @Option(names = "--only", split = ",", paramLabel = "switchback|peer|limit", description = "Run only these sides.")
    private List<Side> only = new ArrayList<>();

    @Override
    public Integer call() {
        List<Side> sides = !only.isEmpty() ? only : ratio ? List.of(Side.SWITCHBACK) : List.of(Side.values());
        List<Ours> ours = new ArrayList<>();
        List<Peer> peers = new ArrayList<>();
        List<Double> limits = new ArrayList<>();
        for (int run = 0; run < setup.runs; run++) {
            for (Side side : sides) {
                Bench.progress("run %d of %d, seed %d: %s"
                        .formatted(
                                run + 1,
                                setup.runs,
                                setup.seed + run,
                                side.name().toLowerCase(Locale.ROOT)));
                try (Rig rig = setup.rig(run)) {
                    switch (side) {
                        case SWITCHBACK -> ours.add(runJob(rig));
                        case PEER -> peers.add(runPeer(rig));
                        case LIMIT -> limits.add(OfflineLimit.seconds(rig.shards(), rig.employees()));
                    }
                }
            }
        }
        long violations = ours.stream().mapToLong(Ours::violations).sum();
        System.out.println(
                report(ours, peers, limits).put("violations", violations).json());
        return violations == 0 ? 0 : 1;
    }

    private Ours runJob(Rig rig) {
        Volume volume = Volume.of(rig.shards());
        try (Job job = Job.adopt(rig)) {
            Load load = job.load();
            setup.warmUp(job);
            Steps.Verified verified = start(job);
            for (String verb : List.of("cutover", "rollback", "cutover")) {
                job.step(verb);
                Waiting.sleep(BETWEEN_STEPS);
            }
            job.step("verify");
            job.checkpoint(Layouts.BOTH);
            job.operator().run("approve", Job.MIGRATION);
            job.contract();
            Waiting.sleep(BETWEEN_STEPS);
            int violations = Setup.show(job.check(Layouts.NEW), load);
            Bench.progress("  copied after %.2f s, verified after %.2f s"
                    .formatted(verified.copySeconds(), verified.seconds()));
            Stream.of(Setup.BEFORE, "start", "cutover", "rollback", "verify", "contract")
                    .forEach(step -> Bench.progress("  %-8s %s"
                            .formatted(step, load.figures(step::equals).summary())));
            return new Ours(
                    verified,
                    volume,
                    load.figures(Setup.BEFORE::equals),
                    load.figures("start"::equals),
                    load.figures(Job.HANDOVERS::contains),
                    load.figures(JOB_STEPS::contains),
                    load.figures(step -> true).failed(),
                    violations);
        }
    }

    private Steps.Verified start(Job job) {
        List<String> flags = throttle == Feedback.OFF ? List.of("--off") : List.of();
        long pace = Math.clamp(setup.records / SHORTEST_PACED_COPY_SECONDS, 1, (long) RECORDS_PER_WRITE * setup.rate);
        return ratio ? job.startPaced(pace, flags, status -> {}) : job.start(flags, status -> {});
    }

    private Peer runPeer(Rig rig) {
        Shards shards = rig.shards();
        try (Job job = Job.adopt(rig)) {
            Load load = job.load();
            setup.warmUp(job);
            load.mark("peer");
            long start = System.nanoTime();
            long differences = TriggerPeer.migrate(shards, rig.employees());
            double seconds = (System.nanoTime() - start) / 1e9;
            long violations = differences + Setup.show(load.check(Layouts.BOTH), load);
            Figures migrating = load.figures("peer"::equals);
            Bench.progress("  compared after %.2f s; %s".formatted(seconds, migrating.summary()));
            return new Peer(violations == 0 ? seconds : Double.NaN, migrating, violations);
        }
    }

    private Report report(List<Ours> ours, List<Peer> peers, List<Double> limits) {
        Report report = setup.report("split")
                .put("paced_to_ratio", ratio)
                .put("throttle", throttle == Feedback.ON)
                .put("writes_per_second", setup.rate);
        if (!ours.isEmpty()) {
            report.put(
                            "rows",
                            Math.round(Report.median(ours, run -> run.volume().rows())))
                    .put(
                            "bytes",
                            Math.round(Report.median(ours, run -> run.volume().bytes())))
                    .cost("seconds_to_verified", ours, Ours::seconds)
                    .cost("seconds_to_copied", ours, run -> run.verified().copySeconds())
                    .gain(
                            "applied_writes_per_second",
                            ours,
                            run -> run.migrating().acknowledgedWrites()
                                    / run.migrating().seconds())
                    .gain(
                            "writes_per_copied_record",
                            ours,
                            run -> run.verified().writesPerCopiedRecord())
                    .cost("before_write_p99_ms", ours, run -> run.before().writeP99())
                    .latencies(ours, Ours::migrating)
                    .put(
                            "p99_held",
                            ours.stream().allMatch(run -> run.migrating().heldTarget()))
                    .put(
                            "max_stall_ms",
                            ours.stream()
                                    .mapToDouble(run -> run.handovers().longestWait())
                                    .max()
                                    .orElseThrow())
                    .put(
                            "median_stall_ms",
                            Report.median(ours, run -> run.handovers().longestWait()))
                    .cost("job_window_write_p99_ms", ours, run -> run.job().worstWindowP99())
                    .cost("job_longest_wait_ms", ours, run -> run.job().longestWait())
                    .put(
                            "failed_requests",
                            ours.stream().mapToLong(Ours::failed).sum());
        }
        if (!peers.isEmpty()) {
            report.put("peer", "an imitation of pgroll's method")
                    .cost("peer_seconds", peers, Peer::seconds)
                    .cost("peer_write_p99_ms", peers, run -> run.migrating().writeP99())
                    .put(
                            "peer_p99_held",
                            peers.stream().allMatch(run -> run.migrating().heldTarget()))
                    .put(
                            "peer_violations",
                            peers.stream().mapToLong(Peer::violations).sum());
        }
        if (!limits.isEmpty()) {
            report.cost("limit_seconds", limits, Double::doubleValue);
        }
        if (!ours.isEmpty() && !peers.isEmpty()) {
            report.put("speedup_over_peer", Report.median(peers, Peer::seconds) / Report.median(ours, Ours::seconds));
        }
        if (!ours.isEmpty() && !limits.isEmpty()) {
            report.put(
                    "share_of_limit", Report.median(limits, Double::doubleValue) / Report.median(ours, Ours::seconds));
        }
        return report;
    }
}
