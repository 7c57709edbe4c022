package dev.switchback.lab.bench;

import dev.switchback.cli.Main;
import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** Everything else that users wait for, one thing at a time on a fleet that has no other load. */
@CommandLine.Command(name = "waits", description = "Times each command, and each kind of request, on an idle fleet.")
final class WaitsScenario implements Callable<Integer> {
    @CommandLine.Mixin
    private Setup setup = new Setup(100_000, 1, 4);

    private final Stopwatch watch = new Stopwatch();

    @Override
    public Integer call() throws Exception {
        PeakMemory memory = new PeakMemory();
        for (int run = 0; run < setup.runs; run++) {
            try (Rig rig = Rig.withoutFleet(new Employees(setup.records, setup.seed + run), setup.keep)) {
                FleetSpec spec = new FleetSpec(setup.shards, setup.routers, setup.agents, Map.of(), true);
                watch.once("up", () -> Fleet.up(rig.fleetFolder(), spec));
                QuillmarkTables.load(rig.shards(), rig.employees());
                try (Requests requests = new Requests(rig, watch)) {
                    timeJob(rig, requests);
                }
                memory.note(rig);
            }
        }
        System.out.println(memory.addTo(watch.addTo(setup.report("waits"))).json());
        return 0;
    }

    private void timeJob(Rig rig, Requests requests) throws Exception {
        String plan = rig.file(
                "split.yaml",
                Resources.example("quillmark/" + Job.MIGRATION + ".yaml")
                        .replaceFirst("reversible_for: .*", "reversible_for: 1s"));
        time(rig, "help", "--help");
        time(rig, "adopt", "adopt", example(rig, "dataset.yaml"), "--wait");
        command(rig, "adopt", requests.createWideDataset(), "--wait");
        requests.timeWide();
        requests.time("adopted");
        time(rig, "plan", "plan", plan);
        time(rig, "start", "start", plan, "--wait");
        time(rig, "status", "status");
        time(rig, "status_of_migration", "status", Job.MIGRATION);
        time(rig, "cutover", "cutover", Job.MIGRATION);
        requests.time("window");
        time(rig, "rollback", "rollback", Job.MIGRATION);
        command(rig, "cutover", Job.MIGRATION);
        time(rig, "verify", "verify", Job.MIGRATION, "--wait");
        command(rig, "approve", Job.MIGRATION);
        time(rig, "contract", "contract", Job.MIGRATION, "--yes", "--wait");
        time(rig, "first_index", "start", example(rig, "index-employees.yaml"), "--wait");
        requests.timeSearch();
    }

    private static String example(Rig rig, String name) {
        return rig.file(name, Resources.example("quillmark/" + name));
    }

    private void time(Rig rig, String name, String... arguments) throws Exception {
        watch.once(name, () -> command(rig, arguments));
    }

    /** In a process of its own, with the launcher's flags, since its start is a part of the wait. */
    private static String command(Rig rig, String... arguments) throws IOException, InterruptedException {
        List<String> line = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC"));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith("-XX:AOTCache=") || option.startsWith("--"))
                .forEach(line::add);
        line.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        line.addAll(List.of("--dir", rig.fleetFolder().toString()));
        line.addAll(List.of(arguments));
        Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IllegalStateException(
                    "`switchback %s` failed:%n%s".formatted(String.join(" ", arguments), output));
        }
        return output;
    }
}
