package dev.switchback.lab.bench;

import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import java.util.ArrayList;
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
        List<JobRun> runs = new ArrayList<>();
        Memory memory = new Memory();
        Report report = setup.report("peak");
        for (int run = 0; run < setup.runs; run++) {
            try (Rig rig = setup.rig(run);
                    Job job = Job.adopt(rig)) {
                climb.warmUp(setup, job);
                Usage usage = new Usage(rig.fleet().processes());
                Steps.Verified verified = job.start(List.of(), new Commentary());
                report.put("busy_cores", usage.cores());
                Race.thereAndBack(job, verified);
                runs.add(JobRun.finish(job, verified));
                memory.note(rig);
            }
        }
        return Race.finish(memory.addTo(climb.addTo(report, setup).job(runs)), runs);
    }
}
