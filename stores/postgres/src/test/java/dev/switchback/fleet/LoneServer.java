package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One of a fleet's PostgreSQL servers without the rest of the fleet. It stops with the JVM, or when {@code stopping} is run. */
public record LoneServer(
        String address, String owner, String ownerPassword, String superuserPassword, Runnable stopping) {
    public static LoneServer start(String... settings) throws IOException, InterruptedException {
        System.setProperty(Fleet.SHORT_LIVED, "true");
        Folder folder = new Folder(Files.createTempDirectory("switchback-store-test"));
        PostgresInstall install = PostgresInstall.newest();
        try (var _ = folder.lock();
                Ports ports = new Ports()) {
            FleetFile fleet = FleetFile.create(new FleetSpec(1, 1, 1, Map.of()), install.major(), ports::next);
            Member member = fleet.withRole(Role.POSTGRES).getFirst();
            PostgresServers servers = new PostgresServers(folder, fleet, install);
            servers.createMissing();
            ProcessBuilder command = servers.command(member)
                    .redirectErrorStream(true)
                    .redirectOutput(folder.log(member.name()).toFile());
            command.command().addAll(List.of("-c", "fsync=off", "-c", "wal_level=logical"));
            // With a fleet's limit, the store's tests leave 8 GB of log on the disk.
            command.command().addAll(List.of("-c", "max_wal_size=1GB"));
            command.command().addAll(List.of("-c", "max_connections=400"));
            Stream.of(settings).forEach(setting -> command.command().addAll(List.of("-c", setting)));
            Process process = command.start();
            Thread atExit = new Thread(() -> stop(process, folder.root()));
            Runtime.getRuntime().addShutdownHook(atExit);
            while (!servers.isReady(member)) {
                if (process.waitFor(50, TimeUnit.MILLISECONDS)) {
                    throw new IOException(folder.logTail(member.name()));
                }
            }
            return new LoneServer(
                    Member.HOST + ":" + member.port(),
                    FleetFile.OWNER,
                    fleet.ownerPassword(),
                    fleet.superuserPassword(),
                    () -> {
                        Runtime.getRuntime().removeShutdownHook(atExit);
                        stop(process, folder.root());
                    });
        }
    }

    static void stop(Process process, Path folder) {
        try {
            Programs.signal("QUIT", List.of(process.pid()));
            process.waitFor();
            Programs.run("rm", "-rf", folder.toString());
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
