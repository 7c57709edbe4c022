package dev.switchback.lab.bench;

import dev.switchback.fleet.Fleet;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** The main job with most writes on one record. It rests in each state, to time the writes and count their CPU there. */
@CommandLine.Command(name = "hot", description = "The main job, with 3,000 writes a second on one record.")
final class HotScenario implements Callable<Integer> {
    @CommandLine.Mixin
    private Setup setup = new Setup(100_000, 3_300, 1);

    @CommandLine.Option(
            names = "--hot",
            description = "How many of the writes a second go to the one record. Default: ${DEFAULT-VALUE}.")
    private int hotRate = 3_000;

    @CommandLine.Option(
            names = "--commit-delay",
            paramLabel = "MICROSECONDS",
            description = "Added to each commit. Default: ${DEFAULT-VALUE}.")
    private int commitDelayMicros = 1_500;

    @CommandLine.Option(
            names = "--rest",
            converter = Setup.Positive.class,
            description = "Seconds in each state. Default: ${DEFAULT-VALUE}.")
    private int restSeconds = 10;

    @CommandLine.Option(
            names = "--backup",
            paramLabel = "SECONDS",
            description = "After cutover, keep a snapshot open for so long, as a backup does.")
    private int backupSeconds;

    @CommandLine.Option(
            names = "--referred",
            description = "Another table has a foreign key to the employees, as the leave requests have.")
    private boolean referred;

    private record State(Figures figures, Map<String, Double> cores) {
        /** For one write and one read. */
        double cpuMicros() {
            return cores.values().stream().mapToDouble(Double::doubleValue).sum()
                    * figures.seconds()
                    * 1e6
                    / figures.writes();
        }
    }

    private record Run(JobRun job, int recordBytes, Map<String, State> states) {}

    @Override
    public Integer call() {
        if (hotRate < 0 || hotRate > setup.rate) {
            Bench.progress("--hot must be from 0 to --rate");
            return CommandLine.ExitCode.USAGE;
        }
        List<Run> runs = new ArrayList<>();
        for (int run = 0; run < setup.runs; run++) {
            Bench.progress("run %d of %d, seed %d".formatted(run + 1, setup.runs, setup.seed + run));
            try (Rig rig = setup.rig(run);
                    Job job = Job.adopt(rig)) {
                runs.add(run(rig, job));
            }
        }
        BenchReport report = setup.report("hot")
                .put("writes_per_second", setup.rate)
                .put("hot_writes_per_second", hotRate)
                .put("commit_delay_us", commitDelayMicros)
                .cost("hot_record_bytes", runs, Run::recordBytes);
        for (String name : runs.getFirst().states().keySet()) {
            List<State> states =
                    runs.stream().map(run -> run.states().get(name)).toList();
            report.cost(name + "_write_p99_ms", states, state -> state.figures().writeP99())
                    .cost(name + "_cpu_us", states, State::cpuMicros);
        }
        List<JobRun> jobs = runs.stream().map(Run::job).toList();
        return Race.finish(report.job(jobs), jobs);
    }

    private Run run(Rig rig, Job job) {
        delayCommits(rig);
        if (referred) {
            DirectShards.of(rig.fleet())
                    .execute("CREATE TABLE badges (employee_id bigint PRIMARY KEY REFERENCES employees)");
        }
        job.load().focus((double) hotRate / setup.rate);
        Bench.progress("  the hot record has %,d bytes".formatted(job.load().hottestRecordBytes()));
        setup.warmUp(job);
        Map<String, Map<String, Double>> cores = new LinkedHashMap<>();
        rest("adopted", rig, job, cores);
        Steps.Verified verified = job.start(List.of(), new Commentary());
        rest("mirrored", rig, job, cores);
        Race.thereAndBack(job, verified);
        rest("cut_over", rig, job, cores);
        if (backupSeconds > 0) {
            restBesideABackup(rig, job, cores);
        }
        job.step("verify");
        job.checkpoint(Layouts.BOTH);
        job.operator().run("approve", job.migration());
        job.contract();
        Waiting.sleep(Race.BETWEEN_STEPS);
        rest("contracted", rig, job, cores);
        int violations = Setup.show(job.check(Layouts.NEW), job.load());
        Map<String, State> states = new LinkedHashMap<>();
        cores.forEach((name, busy) -> states.put(name, new State(job.load().figures(name::equals), busy)));
        states.forEach((name, state) -> Bench.progress("  %-10s %s; %.0f us of CPU each; cores %s"
                .formatted(name, state.figures().summary(), state.cpuMicros(), state.cores())));
        return new Run(
                JobRun.of(job.load(), verified, _ -> true, violations),
                job.load().hottestRecordBytes(),
                states);
    }

    private void rest(String state, Rig rig, Job job, Map<String, Map<String, Double>> cores) {
        Usage usage = new Usage(rig.fleet().processes());
        job.load().mark(state);
        Waiting.sleep(Duration.ofSeconds(restSeconds));
        job.load().mark("rested");
        cores.put(state, usage.cores());
    }

    /** The last seconds count, since the dead rows that the snapshot keeps cost ever more. */
    private void restBesideABackup(Rig rig, Job job, Map<String, Map<String, Double>> cores) {
        DirectShards.of(rig.fleet()).inParallel(1, (backup, shard, _) -> {
            DirectShards.execute(backup, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            Waiting.sleep(Duration.ofSeconds(Math.max(0, backupSeconds - restSeconds)));
            if (shard == 0) {
                rest("backup", rig, job, cores);
            } else {
                Waiting.sleep(Duration.ofSeconds(restSeconds));
            }
            return shard;
        });
    }

    /** It stands for a slower disk, or a synchronous standby. */
    private void delayCommits(Rig rig) {
        for (List<String> urls : Fleet.superuserUrls(rig.fleetFolder()).values()) {
            List.of(
                            "ALTER SYSTEM SET commit_siblings = 0",
                            "ALTER SYSTEM SET commit_delay = " + commitDelayMicros,
                            "SELECT pg_reload_conf()")
                    .forEach(new DirectShards(urls)::execute);
        }
    }
}
