package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetMembers;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Three real controllers, with stand-ins for all else. There are no records, so the check is of the routers' tables. */
@CommandLine.Command(
        name = "control",
        description = "Real controllers, with stand-ins for 1,024 shards and 3,000 routers.")
final class ControlScenario implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Option(names = "--shards", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int shards = 1024;

    @Option(names = "--routers", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int routers = 3000;

    @Option(names = "--agents", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int agents = 64;

    @Option(
            names = "--runs",
            converter = Setup.Positive.class,
            description = "Pairs of a cutover and a rollback. Default: ${DEFAULT-VALUE}.")
    private int runs = 5;

    @Option(
            names = "--pause",
            converter = Setup.Positive.class,
            description = "Seconds before each of them. Default: ${DEFAULT-VALUE}.")
    private int pauseSeconds = 3;

    @Override
    public Integer call() throws IOException {
        try (Rig rig = Rig.withoutFleet(new Employees(1, 0), false)) {
            FleetMembers members = FleetMembers.create(rig.fleetFolder(), new FleetSpec(1, 1, 2, Map.of()));
            List<String> controllers = members.names().stream()
                    .filter(name -> members.role(name).equals("controller"))
                    .toList();
            controllers.forEach(name -> members.launch(name, Map.of()));
            Waiting.until(
                    "the controllers are ready",
                    PATIENCE,
                    () -> controllers.stream().allMatch(members::isReady));
            try (StandIns standIns = new StandIns(rig.fleet(), shards)) {
                Operator operator = new Operator(rig.fleetFolder());
                IntStream.range(0, agents).forEach(agent -> standIns.addAgent(agent, agents));
                IntStream.range(0, routers).forEach(standIns::addRouter);
                Waiting.until(
                        "every router has joined",
                        PATIENCE,
                        () -> standIns.tables().size() == routers);
                return measure(rig, operator, standIns, start(rig, operator));
            }
        }
    }

    private double start(Rig rig, Operator operator) {
        operator.run(Stream.concat(
                        Stream.of("store", DirectShards.MAIN),
                        IntStream.range(0, shards)
                                .mapToObj(shard -> "postgresql://lab@shard-" + shard + ".invalid/lab"))
                .toArray(String[]::new));
        operator.run("adopt", rig.file("dataset.yaml", Resources.example("quillmark/dataset.yaml")), "--wait");
        OperatorCall start = operator.run(
                "start", rig.file("plan.yaml", Resources.example("quillmark/" + Job.MIGRATION + ".yaml")), "--wait");
        return start.seconds();
    }

    private int measure(Rig rig, Operator operator, StandIns standIns, double secondsToVerified) {
        String leader = operator.cluster().leader();
        List<FleetProcess> leading = rig.fleet().processes().stream()
                .filter(process -> process.name().equals(leader))
                .toList();
        List<Confirmation> confirmations = new ArrayList<>();
        long violations = 0;
        Usage busy = new Usage(leading);
        for (int handover = 0; handover < 2 * runs; handover++) {
            Waiting.sleep(Duration.ofSeconds(pauseSeconds));
            boolean forward = handover % 2 == 0;
            confirmations.add(Confirmation.of(operator, forward ? "cutover" : "rollback", Job.MIGRATION, routers));
            violations += standIns.tables().stream()
                    .filter(table -> !routesAllTo(table, forward ? 1 : 0))
                    .count();
        }
        BenchReport report = new BenchReport()
                .put("scenario", "control")
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("shards", shards)
                .put("routers", routers)
                .put("agents", agents)
                .put("seconds_to_verified", secondsToVerified)
                .put("leader_cores", busy.cores().getOrDefault("controller", Double.NaN));

        Usage idle = new Usage(leading);
        long bytes = standIns.bytesReceived();
        Waiting.sleep(Duration.ofSeconds(2L * pauseSeconds));
        report.put("idle_megabytes_per_second", (standIns.bytesReceived() - bytes) / 2e6 / pauseSeconds)
                .put("idle_leader_cores", idle.cores().getOrDefault("controller", Double.NaN))
                .put("leader_kept", Objects.equals(leader, operator.cluster().leader()));
        PeakMemory memory = new PeakMemory();
        memory.note(rig);
        return Race.finish(memory.addTo(Confirmation.addTo(report, confirmations)), violations);
    }

    /** Once the controllers call a handover confirmed, no router may route a slice to the other layout. */
    private static boolean routesAllTo(RoutingTable table, int layout) {
        DatasetRoutes routes = Objects.requireNonNull(table.datasets().get("employees"));
        LayoutId authority = routes.layouts().get(layout).id();
        return routes.shards().stream()
                .allMatch(shard -> shard.routes().stream()
                        .allMatch(route -> route.authority().equals(authority)));
    }
}
