package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Where a fleet keeps what. */
record Folder(Path root) {
    Folder {
        root = root.toAbsolutePath().normalize();
    }

    Path token() {
        return root.resolve("token");
    }

    Path pgpass() {
        return root.resolve("pgpass");
    }

    Path data(String name) {
        return root.resolve("data").resolve(name);
    }

    Path log(String name) {
        return root.resolve("logs").resolve(name + ".log");
    }

    Path pidFile(String name) {
        return root.resolve("run").resolve(name + ".pid");
    }

    /** Makes the subfolders, and waits until no other {@code up} or {@code down} is at work here. */
    FileChannel lock() throws IOException {
        Files.createDirectories(root);
        for (String part : List.of("data", "logs", "run")) {
            Files.createDirectories(
                    root.resolve(part),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        FileChannel channel =
                FileChannel.open(root.resolve("run/lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            channel.lock();
            return channel;
        } catch (IOException | RuntimeException failed) {
            channel.close();
            throw failed;
        }
    }

    /** The folder itself, or the nearest above it, that every user can enter. */
    static Path nearestOpenToAll(Path realPath) throws IOException {
        Path open = Path.of("/");
        for (Path part : realPath) {
            if (!Files.getPosixFilePermissions(open.resolve(part)).contains(PosixFilePermission.OTHERS_EXECUTE)) {
                break;
            }
            open = open.resolve(part);
        }
        return open;
    }

    boolean hasFleet() {
        return !Files.notExists(fleetFile());
    }

    /** A new fleet may share its folder with other files, but must not take over any of them. */
    void requireUnused() {
        for (Path own : List.of(token(), pgpass(), superuserUrls(), data("main-0"), data("controller-0"))) {
            if (Files.exists(own)) {
                throw new ProblemException(
                        400, "folder_in_use", own + " exists, but " + fleetFile() + " does not; use another folder");
            }
        }
    }

    FleetFile read() throws IOException {
        if (!hasFleet()) {
            throw new ProblemException(
                    404, "no_fleet", root + " holds no fleet; start one with 'switchback up --dir " + root + "'");
        }
        return read(fleetFile(), FleetFile.FORMAT, FleetFile.class);
    }

    static <T> T read(Path file, int format, Class<T> type) throws IOException {
        try {
            JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
            if (json.path("format").asInt(0) != format) {
                throw unreadable(
                        file, "has format '" + json.path("format") + "', and this release reads only format " + format);
            }
            return Json.MAPPER.treeToValue(json, type);
        } catch (JacksonException damaged) {
            // Jackson's message may quote the file, which holds secrets.
            throw unreadable(file, "is damaged");
        }
    }

    void write(FleetFile fleet) throws IOException {
        writePrivately(fleetFile(), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(fleet) + "\n");
    }

    /** Makes whichever are missing of the files that hand the fleet's secrets to nodes and people. */
    void writeCredentials(FleetFile fleet) throws IOException {
        String pgpass = fleet.withRole(Role.POSTGRES).stream()
                .map(shard -> Member.HOST + ":" + shard.port() + ":*:" + FleetFile.OWNER + ":" + fleet.ownerPassword())
                .collect(Collectors.joining("\n"));
        Map<Path, String> files =
                Map.of(token(), fleet.token(), pgpass(), pgpass, superuserUrls(), Json.text(fleet.superuserUrls()));
        for (Map.Entry<Path, String> file : files.entrySet()) {
            if (Files.notExists(file.getKey())) {
                writePrivately(file.getKey(), file.getValue() + "\n");
            }
        }
    }

    /** The end of a log, to explain a failure. */
    String logTail(String name) throws IOException {
        try (InputStream log = Files.newInputStream(log(name))) {
            log.skipNBytes(Math.max(0, Files.size(log(name)) - 1500));
            return log(name) + " ends:\n" + new String(log.readAllBytes(), StandardCharsets.UTF_8).strip();
        }
    }

    /** All or nothing, with the mode 600 that a temporary file is born with. */
    static void writePrivately(Path file, String text) throws IOException {
        Path partial = Files.createTempFile(file.getParent(), ".partial", "");
        Files.writeString(partial, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private Path superuserUrls() {
        return root.resolve("superuser.json");
    }

    private Path fleetFile() {
        return root.resolve("fleet.json");
    }

    private static ProblemException unreadable(Path file, String why) {
        return new ProblemException(400, "bad_fleet_file", file + " " + why);
    }
}
