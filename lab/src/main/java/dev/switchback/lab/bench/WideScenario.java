package dev.switchback.lab.bench;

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
        List<Confirmation> confirmations = new ArrayList<>();
        BenchReport report = setup.report("wide");
        List<JobRun> runs = Series.run(setup, climb, report, (rig, job) -> {
            Steps.Verified verified = job.start(List.of(), new Commentary());
            Usage usage = new Usage(rig.fleet().processes());
            for (String verb : List.of("cutover", "rollback", "cutover", "rollback", "cutover")) {
                job.load().mark(verb);
                confirmations.add(Confirmation.of(job.operator(), verb, job.migration(), setup.routers));
                Waiting.sleep(Race.BETWEEN_STEPS);
            }
            report.put("busy_cores", usage.cores());
            return verified;
        });
        return Race.finish(Confirmation.addTo(report, confirmations).job(runs), runs);
    }
}
