package dev.switchback.lab.job;

import dev.switchback.cli.Main;
import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Gives real commands to one local fleet, by default in this JVM, and keeps a record of them for the checker. */
public final class Operator {
    public static final int REFUSED = 3;
    public static final int NOT_ENDED = 5;
    public static final int BLOCKED = 6;

    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The {@code switchback} command. It gives the exit code. */
    public interface Program {
        Program THIS_BUILD = (line, output) -> Main.run(line, output, output);

        int run(String[] line, PrintWriter output);
    }

    private final Path fleetFolder;
    private final ApiClient controllers;
    private final List<OperatorCall> calls = new CopyOnWriteArrayList<>();
    private volatile Program program;

    public Operator(Path fleetFolder) {
        this(fleetFolder, Program.THIS_BUILD);
    }

    public Operator(Path fleetFolder, Program program) {
        this.program = program;
        this.fleetFolder = fleetFolder;
        FleetInfo fleet = Fleet.info(fleetFolder);
        controllers = clientOf(fleet);
    }

    public static ApiClient clientOf(FleetInfo fleet) {
        return new ApiClient(fleet.controllers().stream().map(URI::create).toList(), FleetToken.of(fleet));
    }

    /** The lowest of the dataset's epochs that any router has confirmed. */
    public static long leastConfirmedEpoch(String dataset, ClusterStatus cluster) {
        return cluster.routers().stream()
                .mapToLong(router ->
                        router.confirmed().getOrDefault(dataset, Epoch.NONE).value())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** For the commands from now on. */
    public void use(Program other) {
        program = other;
    }

    /** Runs the command, whatever comes of it. */
    public OperatorCall attempt(String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        String[] line = Stream.concat(Stream.of(arguments), Stream.of("--dir", fleetFolder.toString()))
                .toArray(String[]::new);
        long sent = System.nanoTime();
        int exitCode = program.run(line, writer);
        long done = System.nanoTime();
        long epoch = exitCode == 0 ? epochAfter(arguments) : 0;
        OperatorCall call = new OperatorCall(
                List.of(arguments), sent, done, exitCode, output.toString().strip(), epoch);
        calls.add(call);
        return call;
    }

    /** Runs the command, and fails with its output unless it exits with that code. */
    public OperatorCall expect(int exitCode, String... arguments) {
        OperatorCall call = attempt(arguments);
        if (call.exitCode() != exitCode) {
            throw new IllegalStateException("`switchback %s` exited with %d, not %d:%n%s"
                    .formatted(String.join(" ", arguments), call.exitCode(), exitCode, call.output()));
        }
        return call;
    }

    public OperatorCall run(String... arguments) {
        return expect(0, arguments);
    }

    public MigrationStatus status(String migration) {
        return controllers.get(ClusterStatus.PATH + "/" + migration, MigrationStatus.class, TIMEOUT);
    }

    public ClusterStatus cluster() {
        return controllers.get(ClusterStatus.PATH, ClusterStatus.class, TIMEOUT);
    }

    public List<OperatorCall> calls() {
        return List.copyOf(calls);
    }

    private long epochAfter(String[] arguments) {
        return switch (arguments[0]) {
            case "cutover" -> status(arguments[1]).epoch().value();
            case "contract" -> leastConfirmedEpoch(status(arguments[1]).dataset(), cluster());
            default -> 0;
        };
    }
}
