package dev.switchback.lab.job;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** A local fleet in a temporary folder, with Quillmark's table loaded. It is stopped on close, and on Ctrl-C. */
public final class Rig implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Path folder;
    private final Employees employees;
    private final boolean keepFolder;
    private final OnExit onExit = new OnExit(this::takeDown);
    private Operator.Program program = Operator.Program.THIS_BUILD;

    private Rig(Path folder, Employees employees, boolean keepFolder) {
        this.folder = folder;
        this.employees = employees;
        this.keepFolder = keepFolder;
    }

    /** With {@code keepFolder}, closing leaves the logs and data, and {@code up --dir} starts the fleet again. */
    public static Rig up(FleetSpec spec, Employees employees, boolean keepFolder) {
        Rig rig = withoutFleet(employees, keepFolder);
        try {
            QuillmarkTables.load(DirectShards.of(Fleet.up(rig.fleetFolder(), spec)), employees);
            return rig;
        } catch (RuntimeException failed) {
            rig.close();
            throw failed;
        }
    }

    /** Only the folder. A fleet that the caller starts in {@link #fleetFolder} is stopped all the same. */
    public static Rig withoutFleet(Employees employees, boolean keepFolder) {
        Rig rig;
        try {
            Path folder = Files.createTempDirectory("switchback-lab-");
            // Under root, PostgreSQL runs as another user, who must be able to pass through.
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
            rig = new Rig(folder, employees, keepFolder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rig.onExit.arm();
        return rig;
    }

    public Path folder() {
        return folder;
    }

    public Path fleetFolder() {
        return folder.resolve("fleet");
    }

    public FleetInfo fleet() {
        return Fleet.info(fleetFolder());
    }

    public DirectShards shards() {
        return DirectShards.of(fleet());
    }

    /** For the operators that it gives from now on. */
    public void use(Operator.Program other) {
        program = other;
    }

    boolean runsThisBuild() {
        return program.equals(Operator.Program.THIS_BUILD);
    }

    Operator operator() {
        return new Operator(fleetFolder(), program);
    }

    public Employees employees() {
        return employees;
    }

    /** Writes a file for a command to read, and gives its path. */
    public String file(String name, String text) {
        try {
            return Files.writeString(folder.resolve(name), text).toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends a signal, named as {@code kill} names it, to one of the fleet's processes. Gives its id. */
    public long signal(String process, String signal) {
        long pid = pidOf(process).orElseThrow();
        try {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return pid;
    }

    /** Ends one of the fleet's processes and its children at once, as a crash would. */
    public void kill(String process) {
        // A frozen server starts no session that the list of its descendants would miss.
        ProcessHandle frozen = ProcessHandle.of(signal(process, "STOP")).orElseThrow();
        frozen.descendants().forEach(ProcessHandle::destroyForcibly);
        frozen.destroyForcibly();
        awaitEnd(process);
    }

    public void awaitEnd(String process) {
        Waiting.until(process + " has ended", PATIENCE, () -> pidOf(process).isEmpty());
    }

    public void restartWhatIsDown() {
        Fleet.up(fleetFolder());
    }

    @Override
    public void close() {
        takeDown();
        onExit.cancel();
    }

    private Optional<Long> pidOf(String name) {
        return fleet().processes().stream()
                .filter(process -> process.name().equals(name))
                .map(FleetProcess::pid)
                .findFirst();
    }

    private synchronized void takeDown() {
        if (!Files.exists(folder)) {
            return;
        }
        // A test's timeout interrupts its thread, which could then not lock the folder, and would leave the fleet
        // running.
        boolean wasInterrupted = Thread.interrupted();
        Fleet.down(fleetFolder());
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
        if (keepFolder) {
            System.err.println("The stopped fleet is kept in " + fleetFolder());
            return;
        }
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
