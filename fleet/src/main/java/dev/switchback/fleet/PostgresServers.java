package dev.switchback.fleet;

import com.sun.management.OperatingSystemMXBean;
import dev.switchback.fleet.Member.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Makes the shards' data folders, and knows how to run a server on one. */
final class PostgresServers implements Launcher {
    private static final long MEGABYTE = 1 << 20;

    private final Folder folder;
    private final FleetFile fleet;
    private final PostgresInstall install;

    PostgresServers(Folder folder, FleetFile fleet, PostgresInstall install) {
        this.folder = folder;
        this.fleet = fleet;
        this.install = install;
    }

    /** Runs initdb once and copies the result. A folder gets its name only when it is whole and on disk. */
    void createMissing() throws IOException, InterruptedException {
        List<String> missing = fleet.withRole(Role.POSTGRES).stream()
                .map(Member::name)
                .filter(name -> Files.notExists(folder.data(name)))
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        Path staging = folder.data(".staging");
        Programs.run("rm", "-rf", staging.toString());
        Path template = Files.createDirectories(staging.resolve(missing.getFirst()));
        initialise(template);
        Parallel.forEach(
                missing.subList(1, missing.size()),
                name -> Programs.run(
                        "cp", "-a", template.toString(), staging.resolve(name).toString()));
        Programs.run("sync", "--file-system", staging.toString());
        for (String name : missing) {
            Files.move(staging.resolve(name), folder.data(name));
        }
        Files.delete(staging);
    }

    @Override
    public ProcessBuilder command(Member shard) throws IOException {
        Path data = folder.data(shard.name());
        releaseLockFile(shard);
        return new ProcessBuilder(
                on(data, "postgres", "-p", Integer.toString(shard.port()), "-c", "cluster_name=" + shard.name()));
    }

    @Override
    public boolean isReady(Member shard) {
        String url = "jdbc:postgresql://" + Member.HOST + ":" + shard.port() + "/" + FleetFile.DATABASE
                + "?sslmode=disable&connectTimeout=5&socketTimeout=5";
        try (var _ = DriverManager.getConnection(url, FleetFile.OWNER, fleet.ownerPassword())) {
            return true;
        } catch (SQLException notYet) {
            return false;
        }
    }

    /**
     * PostgreSQL takes its dead predecessor for alive while that is a zombie, or once another process has its id. The
     * predecessor's sessions, if any are left, still keep a new server out, by their shared memory.
     */
    private void releaseLockFile(Member shard) throws IOException {
        Path lockFile = folder.data(shard.name()).resolve("postmaster.pid");
        Optional<Daemon> dead = Daemon.recorded(folder, shard.name());
        if (dead.isPresent()
                && Files.exists(lockFile)
                && Files.readString(lockFile).startsWith(dead.get().pid() + "\n")) {
            Files.delete(lockFile);
        }
    }

    private void initialise(Path data) throws IOException, InterruptedException {
        if (Programs.ROOT) {
            String user = Programs.run("sh", "-c", "id -un postgres 2>/dev/null || echo nobody");
            Programs.run("chown", user + ":", data.toString());
        }
        Programs.run(
                on(
                        data,
                        "initdb",
                        "--username=" + FleetFile.SUPERUSER,
                        "--encoding=UTF8",
                        "--locale=C",
                        "--lc-ctype=C.UTF-8",
                        // Tests make hundreds of servers, few of which would fill a file of the usual size.
                        "--wal-segsize=" + (Boolean.getBoolean(Fleet.SHORT_LIVED) ? 2 : 16),
                        "--no-sync"),
                "");
        Files.writeString(data.resolve("pg_hba.conf"), """
                host all all %1$s/32 scram-sha-256
                host replication all %1$s/32 scram-sha-256
                """.formatted(Member.HOST));
        Programs.run(
                on(
                        data,
                        "postgres",
                        "--single",
                        "-F",
                        "-c",
                        "exit_on_error=on",
                        "-c",
                        "log_min_error_statement=panic",
                        "postgres"),
                """
                ALTER ROLE %s PASSWORD '%s'
                CREATE ROLE %s LOGIN PASSWORD '%s'
                CREATE DATABASE %s OWNER %3$s STRATEGY FILE_COPY
                """.formatted(
                                FleetFile.SUPERUSER,
                                fleet.superuserPassword(),
                                FleetFile.OWNER,
                                fleet.ownerPassword(),
                                FleetFile.DATABASE));
        Files.writeString(data.resolve("postgresql.conf"), settings(), StandardOpenOption.APPEND);
    }

    /** Between them, the servers take up to a quarter of the memory for buffers and of the free disk for WAL. */
    private String settings() throws IOException {
        int servers = fleet.withRole(Role.POSTGRES).size();
        long memoryEach =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                        / MEGABYTE
                        / servers;
        long diskEach = Files.getFileStore(folder.root()).getUsableSpace() / MEGABYTE / servers;
        return """

                # Switchback's local fleet: one of %s servers on this machine.
                listen_addresses = '%s'
                unix_socket_directories = ''
                max_connections = 200
                max_prepared_transactions = 200
                shared_buffers = %sMB
                maintenance_work_mem = %sMB
                max_wal_size = %sMB
                checkpoint_timeout = 15min
                # A failed statement, and the details of its error, may hold a record's contents.
                log_min_error_statement = panic
                log_error_verbosity = terse
                """.formatted(
                        servers,
                        Member.HOST,
                        Math.clamp(memoryEach / 4, 16, 2048),
                        Math.clamp(memoryEach / 16, 32, 512),
                        Math.clamp(diskEach / 4, 128, 8192));
    }

    /**
     * The command line of a PostgreSQL program that works on a data folder. Those programs refuse to run as root, so
     * root runs them as the folder's owner. That user may have no right to pass through the folders above, so root opens
     * the folder, and the program reaches it through the inherited descriptor. It gains access to nothing else.
     */
    private List<String> on(Path data, String program, String... arguments) throws IOException {
        List<String> words = new ArrayList<>();
        if (Programs.ROOT) {
            words.addAll(List.of("sh", "-c", "exec \"$@\" 9<\"$0\"", data.toString()));
            words.addAll(Programs.asOwnerOf(data));
        }
        // Through the environment, because "--single" must be the first argument.
        words.addAll(List.of("env", "PGDATA=" + (Programs.ROOT ? "/proc/self/fd/9" : data), install.program(program)));
        words.addAll(List.of(arguments));
        return words;
    }
}
