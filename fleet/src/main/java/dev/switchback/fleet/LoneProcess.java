package dev.switchback.fleet;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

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
    private Addresses addresses;

    /** Each is {@code host:port}, and stays the same across restarts until it is given anew. So do the files. */
    public record Addresses(
            int format,
            String controller,
            String raft,
            String agent,
            String router,
            String sql,
            @Nullable Tls tls,
            @Nullable String sqlPasswords) {
        public String url(String address) {
            return (tls == null ? "http://" : "https://") + address;
        }
    }

    /** Absolute paths of PEM files. */
    public record Tls(String certificate, String key, String authorities) {}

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

    public void keep(Addresses next) throws IOException {
        write(folder, next);
        addresses = next;
    }

    /** The authority of its certificate, if it has one. */
    public static Optional<Path> authoritiesOf(Path dir) {
        try {
            return Optional.ofNullable(read(new Folder(dir)).tls()).map(tls -> Path.of(tls.authorities()));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** The file from which the process in this folder reads the stores' passwords, unless it leaves that to the driver. */
    public static Optional<Path> pgpassOf(Path dir) {
        return Optional.of(new Folder(dir).pgpass()).filter(file -> isIn(dir) && Files.exists(file));
    }

    public Path data(String node) {
        return folder.data(node);
    }

    /** Puts these lines of a pgpass file before the others, since the first that matches counts. */
    public static void keepPasswords(Path dir, List<String> lines) throws IOException {
        Path pgpass = new Folder(dir).pgpass();
        List<String> earlier = Files.exists(pgpass) ? Files.readAllLines(pgpass) : List.of();
        if (!lines.isEmpty()) {
            Folder.writePrivately(
                    pgpass,
                    Stream.concat(lines.stream(), earlier.stream())
                            .distinct()
                            .collect(Collectors.joining("\n", "", "\n")));
        }
    }

    public boolean isReady(@Nullable SSLSocketFactory trust) {
        return Stream.of(addresses.controller(), addresses.agent(), addresses.router())
                .allMatch(node -> Launcher.answers(addresses.url(node) + "/readyz", trust));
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
                List.of(at.url(at.router())),
                List.of(at.sql()),
                List.of(at.url(at.controller())),
                List.of(at.url(at.agent())),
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
            write(
                    folder,
                    new Addresses(FORMAT, next.get(), next.get(), next.get(), next.get(), next.get(), null, null));
        }
    }

    private static void write(Folder folder, Addresses addresses) throws IOException {
        Folder.writePrivately(
                fileIn(folder), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(addresses) + "\n");
    }

    private static Addresses read(Folder folder) throws IOException {
        return Folder.read(fileIn(folder), FORMAT, Addresses.class);
    }

    private static Path fileIn(Folder folder) {
        return folder.root().resolve("serve.json");
    }
}
