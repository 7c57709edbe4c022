package dev.switchback.lab.torture;

import dev.switchback.cli.files.Durations;
import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetMembers;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.faults.Fault;
import dev.switchback.lab.faults.Machines;
import dev.switchback.lab.faults.Nemesis;
import dev.switchback.lab.faults.OutsideFaults;
import dev.switchback.lab.faults.Relay;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.job.Applications;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Authorities;
import dev.switchback.lab.load.WalletLoad;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.WhenDown;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** {@code bin/torture}. */
@CommandLine.Command(
        name = "torture",
        description =
                "Runs splits, moves and index rebuilds forward and back under load and faults, and checks the history.",
        footer = "%nExits 0 if the promises held, 1 if not or if the run could not tell, and 2 on wrong usage.")
public final class Torture implements Callable<Integer> {
    private static final int MOST_REQUESTS_PER_SECOND = 20_000;
    private static final int FEWEST_REQUESTS_PER_SECOND = 100;
    private static final Set<String> NODES = Set.of("controller", "router", "agent");

    record Terms(Duration duration, int requestsPerSecond, boolean waitWhenDown) {}

    /** A cluster that someone else runs, and deals faults to. */
    static final class Outside {
        @Option(
                names = "--cluster",
                required = true,
                paramLabel = "FILE",
                description =
                        "Use the running cluster that this file describes, as `up --output json` would, and deal no faults.")
        private Path cluster;

        @Option(
                names = "--listen",
                required = true,
                paramLabel = "HOST:PORT",
                description = "Where its routers can reach this machine. The next port is used too.")
        private String listen;
    }

    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    @Option(names = "--seed", description = "Chooses the data, requests, steps and faults. Default: a fresh one.")
    private long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(names = "--duration", paramLabel = "TIME", description = "For how long faults begin. Default: 5m.")
    private Duration duration = Duration.ofMinutes(5);

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests a second. Default: 100 for each core, up to 800.")
    private int rate = Math.min(800, 100 * Runtime.getRuntime().availableProcessors());

    @Option(names = "--faults", split = ",", paramLabel = "KIND", description = "Only these: ${COMPLETION-CANDIDATES}.")
    private Set<Fault> kinds = EnumSet.allOf(Fault.class);

    @Option(
            names = "--search-nodes",
            paramLabel = "N",
            description = "1, or 3 with two replicas. Default: 3 for an even seed.")
    private @Nullable Integer searchNodes;

    @Option(
            names = "--when-down",
            paramLabel = "WHAT",
            description = "The plans' when_down: suspend or wait. Default: suspend for a seed that 3 divides.")
    private @Nullable WhenDown whenDown;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Where a failing run leaves its timeline, history and logs. Default: a temporary folder.")
    private @Nullable Path out;

    @ArgGroup(exclusive = false)
    private @Nullable Outside outside;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    @SuppressWarnings("UnusedVariable")
    private boolean help;

    private final Diary diary = new Diary();

    public static void main(String[] arguments) {
        Authorities.trustEverywhere();
        System.exit(commandLine().execute(arguments));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Torture())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Torture::time);
    }

    @Override
    public Integer call() throws IOException {
        if (rate < FEWEST_REQUESTS_PER_SECOND || rate > MOST_REQUESTS_PER_SECOND) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(),
                    "--rate must be from " + FEWEST_REQUESTS_PER_SECOND + " to " + MOST_REQUESTS_PER_SECOND);
        }
        diary.note("seed " + seed);
        Report report = null;
        try (Rig rig = Rig.withoutFleet(Clients.employees(seed), false)) {
            try {
                report = outside == null ? runLocally(rig) : runOutside(rig, outside);
            } catch (RuntimeException failed) {
                diary.failed(failed);
            }
            if (report == null || !report.passed()) {
                leaveEvidence(rig, report == null ? Map.of() : report.histories());
            }
        } finally {
            spec.commandLine()
                    .getOut()
                    .println(Json.text(report == null ? Map.of("seed", seed, "errors", diary.errors()) : report));
        }
        return report != null && report.passed() ? 0 : 1;
    }

    private Report runLocally(Rig rig) {
        int westShards = seed % 4 == 0 ? 3 : 1;
        var sizes = new FleetSpec(
                        2,
                        2,
                        2,
                        Map.of(
                                LeaveTables.NEW_STORE,
                                1,
                                Clients.EAST,
                                2,
                                Clients.WEST,
                                westShards,
                                WalletLoad.FIRST_STORE,
                                1,
                                WalletLoad.SECOND_STORE,
                                1),
                        true)
                .withSearchNodes(Objects.requireNonNullElse(searchNodes, seed % 2 == 0 ? 3 : 1));
        try (Machines machines = new Machines(rig.fleetFolder(), sizes, diary)) {
            FleetInfo fleet = Fleet.up(rig.fleetFolder());
            FleetInfo relayed = machines.forClients(fleet);
            try (Applications applications = Applications.start(machines.forApplications(fleet), logs(rig));
                    Nemesis nemesis = new Nemesis(machines, relayed, kinds, seed, diary)) {
                Map<String, String> backends = Map.of(
                        DirectShards.MAIN, applications.url(DirectShards.MAIN),
                        LeaveTables.NEW_STORE, applications.url(LeaveTables.NEW_STORE));
                Report report = new Run(rig, nemesis, diary).go(relayed, backends, terms(), machines::notReady);
                applications.ended().forEach(program -> diary.note("ended by itself: " + program));
                if (!report.passed()) {
                    applications.pids().forEach((store, pid) -> dumpThreads(rig, "application-on-" + store, pid));
                    rig.fleet().processes().stream()
                            .filter(process -> NODES.contains(process.role()))
                            .forEach(node -> dumpThreads(rig, node.name(), node.pid()));
                }
                return report;
            }
        }
    }

    /** The example's programs listen on loopback only, so relays let the routers in. */
    private Report runOutside(Rig rig, Outside given) throws IOException {
        FleetInfo fleet = Json.read(Files.readAllBytes(given.cluster), FleetInfo.class);
        URI first = URI.create("http://" + given.listen);
        URI second = URI.create("http://" + first.getHost() + ":" + (first.getPort() + 1));
        try (Applications applications = Applications.start(fleet, Files.createDirectories(logs(rig)));
                var _ = Relay.plain(address(first), address(URI.create(applications.url(DirectShards.MAIN))));
                var _ = Relay.plain(address(second), address(URI.create(applications.url(LeaveTables.NEW_STORE))))) {
            Map<String, String> backends =
                    Map.of(DirectShards.MAIN, first.toString(), LeaveTables.NEW_STORE, second.toString());
            return new Run(rig, new OutsideFaults(duration), diary).go(fleet, backends, terms(), List::of);
        }
    }

    private Terms terms() {
        return new Terms(duration, rate, whenDown == null ? seed % 3 != 0 : whenDown == WhenDown.WAIT);
    }

    private void leaveEvidence(Rig rig, Map<String, List<?>> histories) throws IOException {
        Path folder = out == null ? Files.createTempDirectory("torture-" + seed + "-") : Files.createDirectories(out);
        Files.write(folder.resolve("timeline.txt"), diary.lines());
        for (var history : histories.entrySet()) {
            Files.write(
                    folder.resolve(history.getKey() + ".jsonl"),
                    history.getValue().stream().map(Json::text).toList());
        }
        if (Files.exists(logs(rig))) {
            FleetMembers.run(
                    "cp", "-r", logs(rig).toString(), folder.toAbsolutePath().toString());
        }
        diary.note("the timeline, the history and the logs are in " + folder);
    }

    /** What hangs leaves no line in a log. */
    private void dumpThreads(Rig rig, String name, long pid) {
        try {
            FleetMembers.run(
                    Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                    Long.toString(pid),
                    "Thread.dump_to_file",
                    logs(rig).resolve(name + ".threads").toString());
        } catch (ProblemException | UncheckedIOException failed) {
            diary.note("no dump of the threads of " + name + ": " + failed.getMessage());
        }
    }

    private static Path logs(Rig rig) {
        return rig.fleetFolder().resolve("logs");
    }

    private static InetSocketAddress address(URI url) {
        return new InetSocketAddress(url.getHost(), url.getPort());
    }

    private static Duration time(String text) {
        try {
            return Durations.parse(text);
        } catch (IllegalArgumentException wrong) {
            throw new CommandLine.TypeConversionException(wrong.getMessage());
        }
    }
}
