package dev.switchback.lab.bench;

import dev.switchback.lab.data.Shards;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    private final Memory memory = new Memory();

    @Override
    public Integer call() {
        List<JobRun> ours = new ArrayList<>();
        List<Volume> volumes = new ArrayList<>();
        List<PeerRun> peers = new ArrayList<>();
        List<Double> limits = new ArrayList<>();
        race.alternate(setup, (side, run) -> {
            try (Rig rig = setup.rig(run)) {
                switch (side) {
                    case SWITCHBACK -> {
                        volumes.add(Volume.of(rig.shards()));
                        ours.add(runJob(rig));
                    }
                    case PEER -> peers.add(runPeer(rig));
                    case LIMIT -> limits.add(OfflineLimit.seconds(rig.shards(), rig.employees()));
                }
            }
        });
        Report report = memory.addTo(race.report(setup, "split"));
        if (!volumes.isEmpty()) {
            report.put("rows", Math.round(Report.median(volumes, Volume::rows)))
                    .put("bytes", Math.round(Report.median(volumes, Volume::bytes)));
        }
        return Race.finish(report.race(ours, "an imitation of pgroll's method", peers, limits), ours);
    }

    private JobRun runJob(Rig rig) {
        try (Job job = Job.adopt(rig)) {
            setup.warmUp(job);
            Plot plot = new Plot(Duration.ofSeconds(setup.warmUpSeconds).dividedBy(2));
            JobRun run = JobRun.finish(job, race.fromStart(setup, job, plot::note));
            memory.note(rig);
            if (plotFile != null) {
                plot.write(plotFile, job);
            }
            return run;
        }
    }

    private PeerRun runPeer(Rig rig) {
        Shards shards = rig.shards();
        try (Job job = Job.adopt(rig)) {
            return PeerRun.of(setup, job, () -> TriggerPeer.migrate(shards, rig.employees()), () -> {});
        }
    }
}
