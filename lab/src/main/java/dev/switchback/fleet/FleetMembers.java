package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import dev.switchback.lab.data.DirectShards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A local fleet's members, one by one and with no waiting, as faults need them. It is in the fleet's package so that
 * they run exactly as {@code up} runs them, and in the lab so that none of this ships.
 */
public final class FleetMembers {
    private final Folder folder;
    private final FleetFile fleet;
    private final PostgresInstall install;
    private final PostgresServers postgres;

    private FleetMembers(Folder folder, FleetFile fleet, PostgresInstall install) {
        this.folder = folder;
        this.fleet = fleet;
        this.install = install;
        postgres = new PostgresServers(folder, fleet, install);
    }

    /** Makes a fleet with nothing running. Once every member is launched, {@link Fleet#up} finishes the start. */
    public static FleetMembers create(Path dir, FleetSpec spec) {
        return unchecked(() -> {
            Folder folder = new Folder(dir);
            PostgresInstall install = PostgresInstall.newest();
            try (var _ = folder.lock();
                    Ports ports = new Ports()) {
                FleetMembers members =
                        new FleetMembers(folder, FleetFile.create(spec, install.major(), ports::next), install);
                folder.write(members.fleet);
                folder.writeCredentials(members.fleet);
                members.postgres.createMissing();
                return members;
            }
        });
    }

    public List<String> names() {
        return fleet.members().stream().map(Member::name).toList();
    }

    /** As in {@link FleetProcess#role}. */
    public String role(String name) {
        return member(name).role().label();
    }

    public List<Integer> ports(String name) {
        return member(name).ports();
    }

    public void launch(String name, Map<String, String> environment) {
        unchecked(() -> {
            ProcessBuilder command = launcher(name).command(member(name));
            command.environment().putAll(environment);
            return Daemon.launch(folder, name, command);
        });
    }

    public boolean isAlive(String name) {
        return Daemon.alive(folder, name).isPresent();
    }

    public boolean isReady(String name) {
        return launcher(name).isReady(member(name));
    }

    /** Signals the member, and then the processes that it has started. */
    public void signalFamily(String name, String signal) {
        Optional<Daemon> daemon = Daemon.alive(folder, name);
        // A frozen server starts no session that the list of its family would miss.
        signal(daemon.stream().map(Daemon::pid).toList(), signal.equals("CONT") ? signal : "STOP");
        signal(daemon.stream().flatMap(Daemon::family).toList(), signal);
    }

    /** Asks it to shut down cleanly. */
    public void askToStop(String name) {
        signal(
                Daemon.alive(folder, name).stream().map(Daemon::pid).toList(),
                member(name).role() == Role.POSTGRES ? "INT" : "TERM");
    }

    /** Copies what the member stores. It must be down or frozen. */
    public void copyDisk(String name, Path copy) {
        unchecked(() -> Programs.run("cp", "-aT", disk(name).toString(), copy.toString()));
    }

    /** The folder itself stays, because PostgreSQL finds a dead server's shared memory by its inode. */
    public void replaceDisk(String name, Path copy) {
        unchecked(() -> {
            Path disk = disk(name);
            Programs.run("find", disk.toString(), "-mindepth", "1", "-delete");
            Programs.run("cp", "-aT", copy.toString(), disk.toString());
            return Files.deleteIfExists(disk.resolve("postmaster.pid"));
        });
    }

    /** Of a PostgreSQL server. Nothing is started yet. */
    public Standby standbyOf(String name) {
        return new Standby(folder, fleet, install, member(name));
    }

    /** Of a PostgreSQL server, with no password. */
    public String url(String name, String host) {
        return "postgresql://%s@%s:%d/%s"
                .formatted(FleetFile.OWNER, host, member(name).port(), FleetFile.DATABASE);
    }

    public DirectShards asOwner(String name) {
        return new DirectShards(List.of(url(name, Member.HOST).replace("@", ":" + fleet.ownerPassword() + "@")));
    }

    public DirectShards asSuperuser(String store) {
        return new DirectShards(Objects.requireNonNull(fleet.superuserUrls().get(store)));
    }

    /** Gives the agents each server's password for that host too. */
    public void allowHost(String host) {
        unchecked(() -> Files.writeString(
                folder.pgpass(),
                Files.readString(folder.pgpass()).replace(Member.HOST, host),
                StandardOpenOption.APPEND));
    }

    /** Runs a program to its end, and fails with its output. */
    public static String run(String... command) {
        return unchecked(() -> Programs.run(command));
    }

    private Path disk(String name) throws IOException, InterruptedException {
        return member(name).role() == Role.OPENSEARCH
                ? new SearchFolder(folder, member(name)).open()
                : Files.createDirectories(folder.data(name));
    }

    private Launcher launcher(String name) {
        return switch (member(name).role()) {
            case POSTGRES -> postgres;
            case OPENSEARCH -> new OpenSearchServer(folder, fleet);
            case CONTROLLER, AGENT, ROUTER -> new JavaNodes(folder, fleet);
        };
    }

    private Member member(String name) {
        return fleet.members().stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static void signal(List<Long> pids, String signal) {
        unchecked(() -> {
            Programs.signal(signal, pids);
            return pids;
        });
    }

    interface Work<T> {
        T run() throws IOException, InterruptedException;
    }

    static <T> T unchecked(Work<T> work) {
        try {
            return work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }
}
