package dev.switchback.lab.bench;

import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** The main job behind Quillmark's number of routers, with each handover timed until all have confirmed it. */
@CommandLine.Command(name = "wide", description = "The time until 300 router processes have confirmed a new epoch.")
final class WideScenario implements Callable<Integer> {
    @CommandLine.Mixin
    private Setup setup = Setup.quillmark(10_000, 300);

    @CommandLine.Mixin
    private Climb climb;

    @Override
    public Integer call() {
        List<JobRun> runs = new ArrayList<>();
        List<Confirmation> confirmations = new ArrayList<>();
        Memory memory = new Memory();
        Report report = setup.report("wide");
        for (int run = 0; run < setup.runs; run++) {
            try (Rig rig = setup.rig(run);
                    Job job = Job.adopt(rig)) {
                climb.warmUp(setup, job);
                Steps.Verified verified = job.start(List.of(), new Commentary());
                Usage usage = new Usage(rig.fleet().processes());
                for (String verb : List.of("cutover", "rollback", "cutover", "rollback", "cutover")) {
                    job.load().mark(verb);
                    confirmations.add(Confirmation.of(job.operator(), verb, job.migration(), setup.routers));
                    Waiting.sleep(Race.BETWEEN_STEPS);
                }
                report.put("busy_cores", usage.cores());
                runs.add(JobRun.finish(job, verified));
                memory.note(rig);
            }
        }
        return Race.finish(
                memory.addTo(Confirmation.addTo(climb.addTo(report, setup), confirmations)
                        .job(runs)),
                runs);
    }
}
