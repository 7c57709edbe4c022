package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Waiting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A move to another server: time to verified, the stall, and the time until writes resume after a detach. */
@CommandLine.Command(
        name = "move",
        description = "The main job across two servers, beside logical replication and an offline COPY.")
final class MoveScenario implements Callable<Integer> {
    private static final String NEW_STORE = "target";

    enum Peer {
        SUBSCRIPTIONS,
        SNAPSHOT,
        PGCOPYDB
    }

    private record Ours(JobRun job, long bytes, double secondsToResume, long failedInOutage) {}

    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    @CommandLine.Mixin
    private Setup setup = new Setup(2_000_000, 2000, 1);

    @CommandLine.Mixin
    private Race race;

    @Option(
            names = "--cores",
            converter = Setup.Positive.class,
            description =
                    "The most cores that all processes of a side may use between them. Default: ${DEFAULT-VALUE}.")
    private int cores = 8;

    @Option(
            names = "--peer",
            paramLabel = "subscriptions|snapshot|pgcopydb",
            description = "Run only this peer. Default: all, and pgcopydb if it is installed.")
    private Optional<Peer> peer = Optional.empty();

    @Override
    public Integer call() throws InterruptedException {
        if (setup.shards != 1) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "move goes from one server to another, so --shards is 1");
        }
        Cores.confineTo(cores);
        List<Ours> ours = new ArrayList<>();
        Map<ReplicationPeer.Sync, List<PeerRun>> peers = new TreeMap<>();
        List<PeerRun> snapshots = new ArrayList<>();
        List<Double> limits = new ArrayList<>();
        race.alternate(setup, (side, run) -> {
            switch (side) {
                case SWITCHBACK -> ours.add(onNewFleet(run, this::runJob));
                case PEER -> {
                    for (ReplicationPeer.Sync sync : syncs()) {
                        peers.computeIfAbsent(sync, first -> new ArrayList<>())
                                .add(onNewFleet(run, rig -> runPeer(rig, sync)));
                    }
                    if (peer.map(Peer.PGCOPYDB::equals).orElseGet(PgcopydbPeer::isInstalled)) {
                        snapshots.add(onNewFleet(run, this::runPgcopydb));
                    }
                }
                case LIMIT -> limits.add(onNewFleet(run, rig -> copy(rig).offlineSeconds()));
            }
        });
        BenchReport report = report(ours, peers, limits);
        return Race.finish(
                snapshots.isEmpty() ? report : report.peer("pgcopydb", snapshots),
                ours.stream().map(Ours::job).toList());
    }

    private List<ReplicationPeer.Sync> syncs() {
        return Stream.of(ReplicationPeer.Sync.values())
                .filter(sync ->
                        peer.map(only -> only.name().equals(sync.name())).orElse(true))
                .toList();
    }

    private PeerRun runPgcopydb(Rig rig) {
        try (Job job = Job.adoptToMove(rig, NEW_STORE)) {
            return new PgcopydbPeer(rig, rig.shards(), DirectShards.of(rig.fleet(), NEW_STORE)).run(setup, job);
        }
    }

    private <T> T onNewFleet(int run, Function<Rig, T> side) {
        try (Rig rig = setup.rig(run, Employees.Shape.FLAT, Map.of(NEW_STORE, 1))) {
            return side.apply(rig);
        }
    }

    private Ours runJob(Rig rig) {
        long bytes = rig.shards().sum("SELECT pg_total_relation_size('employees')");
        try (Job job = Job.adoptToMove(rig, NEW_STORE)) {
            setup.warmUp(job);
            Usage usage = new Usage(rig.fleet().processes());
            Steps.Verified verified = race.start(setup, job, new Commentary());
            Bench.progress("  busy cores: " + usage.cores());
            if (race.endsAtVerified()) {
                return new Ours(JobRun.endAtVerified(job, verified), bytes, Double.NaN, 0);
            }
            Race.thereAndBack(job, verified);
            job.checkpoint(Layouts.BOTH);

            job.killNewStore(rig, NEW_STORE + "-0");
            OperatorCall detach = job.detach();
            Waiting.sleep(Race.BETWEEN_STEPS);
            job.checkpoint(Layouts.OLD);
            rig.restartWhatIsDown();
            Bench.progress("  re-attached and verified after %.2f s"
                    .formatted(job.reattach().seconds()));
            job.step("cutover");
            Waiting.sleep(Race.BETWEEN_STEPS);

            JobRun run = JobRun.finish(job, verified);
            double secondsToResume = job.load().secondsUntilEverySliceIsWritten(detach.sent());
            Bench.progress("  writes resumed %.3f s after the detach".formatted(secondsToResume));
            return new Ours(
                    run,
                    bytes,
                    secondsToResume,
                    job.load().figures(Steps.OUTAGE::contains).failed());
        }
    }

    private PeerRun runPeer(Rig rig, ReplicationPeer.Sync sync) {
        Bench.progress("  first copy by " + sync.name().toLowerCase(Locale.ROOT));
        ReplicationPeer peer = ReplicationPeer.prepare(rig, copy(rig), NEW_STORE);
        try (Job job = Job.adoptToMove(rig, NEW_STORE)) {
            return PeerRun.of(setup, job, () -> peer.migrate(sync), peer::awaitCaughtUp);
        }
    }

    private static TableCopy copy(Rig rig) {
        return new TableCopy(rig.shards(), DirectShards.of(rig.fleet(), NEW_STORE), rig.employees());
    }

    private BenchReport report(List<Ours> ours, Map<ReplicationPeer.Sync, List<PeerRun>> peers, List<Double> limits) {
        BenchReport report = race.report(setup, "move");
        if (!ours.isEmpty()) {
            report.put("rows", setup.records)
                    .put("bytes", Math.round(BenchReport.median(ours, Ours::bytes)))
                    .cost("seconds_to_resume_after_detach", ours, Ours::secondsToResume)
                    .put(
                            "failed_in_outage",
                            ours.stream().mapToLong(Ours::failedInOutage).sum());
        }
        peers.forEach((sync, runs) ->
                report.cost("peer_%s_seconds".formatted(sync.name().toLowerCase(Locale.ROOT)), runs, PeerRun::seconds));
        List<PeerRun> fastest = peers.values().stream()
                .min(Comparator.comparingDouble(runs -> BenchReport.median(runs, PeerRun::seconds)))
                .orElse(List.of());
        return report.race(
                ours.stream().map(Ours::job).toList(), "logical replication, then an ordered compare", fastest, limits);
    }
}
