package dev.switchback.lab.bench;

import dev.switchback.lab.bench.TriggerPeer.Tuning;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.SqlJob;
import dev.switchback.lab.job.Steps;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Time to verified, and the stall. Each side of each run gets a new fleet, and a run's sides share a seed. */
@CommandLine.Command(
        name = "split",
        description = "The main job, beside an imitation of pgroll's method and the offline limit.")
final class SplitScenario implements Callable<Integer> {
    @CommandLine.Mixin
    private Setup setup;

    @CommandLine.Mixin
    private Race race;

    @CommandLine.Option(
            names = "--plot",
            paramLabel = "FILE",
            description = "Draw the write p99 and the copy's rate through the last run, as SVG.")
    private @Nullable Path plotFile;

    @CommandLine.Option(
            names = "--load",
            paramLabel = "api|sql",
            description = "The record API, or plain SQL on the shards, which ends at verified. Default: api.")
    private Interface load = Interface.API;

    @CommandLine.Option(
            names = "--tuned",
            arity = "0..1",
            fallbackValue = "1",
            paramLabel = "RUNG",
            converter = Setup.Positive.class,
            description = "Slow the peer down, rung by rung from 1 to 5, until a run of it holds 20 ms.")
    private int rung;

    @CommandLine.Option(
            names = "--schema",
            paramLabel = "example|wide",
            description = "The example's tables, or wide rows with keys of text and several indexes. Default: example.")
    private SplitSchema schema = SplitSchema.EXAMPLE;

    private enum Interface {
        API,
        SQL
    }

    private final PeakMemory memory = new PeakMemory();

    @Override
    public Integer call() {
        if (load == Interface.SQL && schema != SplitSchema.EXAMPLE) {
            Bench.progress("--load sql has statements only for --schema example");
            return CommandLine.ExitCode.USAGE;
        }
        List<JobRun> ours = new ArrayList<>();
        List<Volume> volumes = new ArrayList<>();
        List<PeerRun> peers = new ArrayList<>();
        List<Double> limits = new ArrayList<>();
        race.alternate(setup, (side, run) -> {
            switch (side) {
                case SWITCHBACK -> {
                    try (Rig rig = setup.rig(run, schema.shape, Map.of())) {
                        volumes.add(Volume.of(rig.shards()));
                        ours.add(runJob(rig));
                    }
                }
                case PEER -> peers.add(runPeer(run));
                case LIMIT -> {
                    try (Rig rig = setup.rig(run, schema.shape, Map.of())) {
                        limits.add(OfflineLimit.seconds(rig.shards(), rig.employees(), schema));
                    }
                }
            }
        });
        BenchReport report =
                memory.addTo(race.report(setup, "split")).put("load", load).put("schema", schema);
        if (!volumes.isEmpty()) {
            report.put("rows", Math.round(BenchReport.median(volumes, Volume::rows)))
                    .put("bytes", Math.round(BenchReport.median(volumes, Volume::bytes)));
        }
        if (rung > 0) {
            report.put("peer_tuning", tuning());
        }
        return Race.finish(report.race(ours, "an imitation of pgroll's method", peers, limits), ours);
    }

    private JobRun runJob(Rig rig) {
        try (Steps steps = load == Interface.SQL ? SqlJob.adopt(rig) : Job.adopt(rig)) {
            setup.warmUp(steps);
            Plot plot = new Plot(Duration.ofSeconds(setup.warmUpSeconds).dividedBy(2));
            JobRun run = steps instanceof Job job && !race.endsAtVerified()
                    ? JobRun.finish(job, race.fromStart(setup, job, plot::note))
                    : JobRun.endAtVerified(steps, race.start(setup, steps, plot::note));
            memory.note(rig);
            if (plotFile != null && steps instanceof Job job) {
                plot.write(plotFile, job);
            }
            return run;
        }
    }

    private PeerRun runPeer(int run) {
        while (true) {
            try (Rig rig = setup.rig(run, schema.shape, Map.of());
                    Steps job = load == Interface.SQL ? SqlJob.unadopted(rig) : Job.adopt(rig)) {
                DirectShards shards = rig.shards();
                PeerRun result = PeerRun.of(
                        setup, job, () -> TriggerPeer.migrate(shards, rig.employees(), schema, tuning()), () -> {});
                // Only the first run searches, so that all runs are of one tuning and a later miss is reported.
                if (run > 0
                        || rung == 0
                        || rung >= Tuning.LADDER.size()
                        || result.migrating().heldTarget()) {
                    return result;
                }
            }
            Bench.progress("  rung %d did not hold 20 ms".formatted(rung++));
        }
    }

    private Tuning tuning() {
        return rung == 0 ? Tuning.UNTHROTTLED : Tuning.LADDER.get(Math.min(rung, Tuning.LADDER.size()) - 1);
    }
}
