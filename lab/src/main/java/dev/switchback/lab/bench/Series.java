package dev.switchback.lab.bench;

import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** The runs of a scenario that has no peer, each on a new fleet. */
final class Series {
    private Series() {}

    /** {@code play} takes a warm job to its last cutover. The report gains the rate and the nodes' memory. */
    static List<JobRun> run(Setup setup, Climb climb, BenchReport report, BiFunction<Rig, Job, Steps.Verified> play) {
        List<JobRun> runs = new ArrayList<>();
        PeakMemory memory = new PeakMemory();
        for (int run = 0; run < setup.runs; run++) {
            try (Rig rig = setup.rig(run);
                    Job job = Job.adopt(rig)) {
                climb.warmUp(setup, job);
                runs.add(JobRun.finish(job, play.apply(rig, job)));
                memory.note(rig);
            }
        }
        memory.addTo(climb.addTo(report, setup));
        return runs;
    }
}
