package dev.switchback.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A local fleet's processes as real machines would run them: nodes with TLS, and a PostgreSQL that takes nothing else. */
public final class SecureFleet {
    private static final String SHARD = "main-0";

    private final FleetMembers members;
    private final Folder folder;
    private final FleetFile fleet;
    private final Path certificates;

    /** {@code certificates} is a folder that {@link #makeCertificates} has filled for 127.0.0.1. */
    public SecureFleet(Path dir, Path certificates) throws IOException, InterruptedException {
        this.certificates = certificates;
        members = FleetMembers.create(dir, new FleetSpec(1, 1, 2, Map.of()));
        folder = new Folder(dir);
        fleet = folder.read();
        Path data = folder.data(SHARD);
        for (var file : Map.of(".pem", "server.crt", ".key", "server.key").entrySet()) {
            Path copy = Files.copy(certificates.resolve(Member.HOST + file.getKey()), data.resolve(file.getValue()));
            Files.setOwner(copy, Files.getOwner(data));
        }
        Files.writeString(data.resolve("postgresql.conf"), "\nssl = on\n", StandardOpenOption.APPEND);
        Files.writeString(data.resolve("pg_hba.conf"), "hostssl all all " + Member.HOST + "/32 scram-sha-256\n");
        members.launch(SHARD, Map.of());
    }

    public static Path makeCertificates(Path dir, String... hosts) {
        List<String> command = new ArrayList<>(
                List.of(Path.of("../bin/make-certs").toAbsolutePath().toString(), dir.toString()));
        command.addAll(List.of(hosts));
        FleetMembers.run(command.toArray(String[]::new));
        return dir;
    }

    public void launch(String name, String... flags) throws IOException {
        Member node = fleet.members().stream()
                .filter(member -> member.name().equals(name))
                .findAny()
                .orElseThrow();
        ProcessBuilder command = new JavaNodes(folder, fleet).command(node);
        List<String> words = new ArrayList<>(command.command());
        words.replaceAll(word -> word.replace("http://", "https://"));
        String own = certificates.resolve(Member.HOST).toString();
        String authority = certificates.resolve("ca.pem").toString();
        words.addAll(List.of("--tls-cert", own + ".pem", "--tls-key", own + ".key", "--tls-ca", authority));
        words.addAll(List.of(flags));
        command.environment().putAll(Map.of("PGSSLMODE", "verify-full", "PGSSLROOTCERT", authority));
        Daemon.launch(folder, name, command.command(words));
    }

    public String url(String node) {
        return "https://" + Member.HOST + ":" + members.ports(node).getFirst();
    }

    public int raftPort(String controller) {
        return members.ports(controller).getLast();
    }
}
