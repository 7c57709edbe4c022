package dev.switchback.fleet;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The folder of a controller, an agent and a router that share one process. It is laid out as a fleet's is, so
 * {@code --dir} and {@code down} work on it. Whoever has it open is that process.
 */
public final class LoneProcess implements AutoCloseable {
    private static final String NAME = "serve";
    private static final int FORMAT = 1;
    private static final Duration POLL = Duration.ofMillis(40);

    private final Folder folder;
    private final FileChannel lock;
    private final Addresses addresses;

    /** Each is {@code host:port}, and stays the same across restarts. */
    public record Addresses(int format, String controller, String raft, String agent, String router, String sql) {}

    private LoneProcess(Folder folder, FileChannel lock, Addresses addresses) {
        this.folder = folder;
        this.lock = lock;
        this.addresses = addresses;
    }

    /** Makes the folder if need be. */
    public static LoneProcess open(Path dir) throws IOException {
        Folder folder = new Folder(dir);
        if (folder.hasFleet()) {
            throw new ProblemException(
                    400, "folder_in_use", folder.root() + " holds a fleet of 'up'; use another folder");
        }
        Daemon.alive(folder, NAME).ifPresent(other -> {
            throw new ProblemException(
                    400, "folder_in_use", "process " + other.pid() + " is serving from " + folder.root() + " already");
        });
        FileChannel lock = folder.lock();
        try {
            if (!isIn(dir)) {
                create(folder);
            }
            if (Files.notExists(folder.token())) {
                Folder.writePrivately(folder.token(), FleetFile.secret() + "\n");
            }
            LoneProcess opened = new LoneProcess(folder, lock, read(folder));
            Daemon.of(ProcessHandle.current().pid()).recordAs(folder, NAME);
            return opened;
        } catch (IOException | RuntimeException failed) {
            lock.close();
            throw failed;
        }
    }

    public static boolean isIn(Path dir) {
        return Files.exists(fileIn(new Folder(dir)));
    }

    public Addresses addresses() {
        return addresses;
    }

    public Path data(String node) {
        return folder.data(node);
    }

    public Path pgpass() {
        return folder.pgpass();
    }

    /** Puts these lines of a pgpass file before the others, since the first that matches counts. */
    public void keepPasswords(List<String> lines) throws IOException {
        List<String> earlier = Files.exists(pgpass()) ? Files.readAllLines(pgpass()) : List.of();
        if (!lines.isEmpty()) {
            Folder.writePrivately(
                    pgpass(),
                    Stream.concat(lines.stream(), earlier.stream())
                            .distinct()
                            .collect(Collectors.joining("\n", "", "\n")));
        }
    }

    public boolean isReady() {
        return Stream.of(addresses.controller(), addresses.agent(), addresses.router())
                .allMatch(node -> Launcher.answers(url(node) + "/readyz"));
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    static FleetInfo describe(Folder folder) throws IOException {
        Addresses at = read(folder);
        return new FleetInfo(
                Map.of(),
                null,
                List.of(),
                List.of(url(at.router())),
                List.of(at.sql()),
                List.of(url(at.controller())),
                List.of(url(at.agent())),
                folder.token().toString(),
                Daemon.alive(folder, NAME).stream()
                        .map(daemon -> new FleetProcess(NAME, NAME, daemon.pid()))
                        .toList());
    }

    /** Politely, then by force. */
    static void stop(Folder folder) throws IOException, InterruptedException {
        for (String signal : List.of("TERM", "KILL")) {
            Programs.signal(
                    signal, Daemon.alive(folder, NAME).map(Daemon::pid).stream().toList());
            long deadline = System.nanoTime() + Shutdown.GRACE.toNanos();
            while (Daemon.alive(folder, NAME).isPresent() && System.nanoTime() - deadline < 0) {
                Thread.sleep(POLL);
            }
        }
        Daemon.alive(folder, NAME).ifPresent(left -> {
            throw new ProblemException(
                    500,
                    "stop_failed",
                    "could not stop process " + left.pid() + "; run 'down' as the user who started it");
        });
    }

    private static void create(Folder folder) throws IOException {
        folder.requireUnused();
        try (Ports ports = new Ports()) {
            Supplier<String> next = () -> Member.HOST + ":" + ports.next();
            Addresses fresh = new Addresses(FORMAT, next.get(), next.get(), next.get(), next.get(), next.get());
            Folder.writePrivately(
                    fileIn(folder), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(fresh) + "\n");
        }
    }

    private static Addresses read(Folder folder) throws IOException {
        return Folder.read(fileIn(folder), FORMAT, Addresses.class);
    }

    private static Path fileIn(Folder folder) {
        return folder.root().resolve("serve.json");
    }

    private static String url(String address) {
        return "http://" + address;
    }
}
