package dev.switchback.lab.bench;

import dev.switchback.lab.job.Steps;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** The main job at Quillmark's rate and number of shards. */
@CommandLine.Command(name = "peak", description = "The main job on 64 shards, beside 25,000 writes a second.")
final class PeakScenario implements Callable<Integer> {
    @CommandLine.Mixin
    private Setup setup = Setup.quillmark(25_000, 8);

    @CommandLine.Mixin
    private Climb climb;

    @Override
    public Integer call() {
        BenchReport report = setup.report("peak");
        List<JobRun> runs = Series.run(setup, climb, report, (rig, job) -> {
            Usage usage = new Usage(rig.fleet().processes());
            Steps.Verified verified = job.start(List.of(), new Commentary());
            report.put("busy_cores", usage.cores());
            Race.thereAndBack(job, verified);
            return verified;
        });
        return Race.finish(report.job(runs), runs);
    }
}
