package dev.switchback.lab.data;

import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A real PgBouncer in front of one database, which it calls {@code pooled}. */
public record PgBouncer(Process process, DirectShards database) implements AutoCloseable {
    /** The mode is {@code session} or {@code transaction}. */
    public static PgBouncer start(String libpqUrl, String poolMode, Path folder) throws IOException {
        URI url = URI.create(libpqUrl);
        String[] login = url.getUserInfo().split(":", 2);
        int port;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        Path users =
                Files.writeString(folder.resolve("pgbouncer.users"), "\"%s\" \"%s\"".formatted(login[0], login[1]));
        Path settings = Files.writeString(folder.resolve("pgbouncer.ini"), """
                [databases]
                pooled = host=%s port=%d dbname=%s
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = scram-sha-256
                auth_file = %s
                pool_mode = %s
                ignore_startup_parameters = extra_float_digits
                """.formatted(
                        url.getHost(), url.getPort(), url.getPath().substring(1), port, users, poolMode));
        // Debian puts it where only root's PATH looks, and it refuses to stay root.
        List<String> command = new ArrayList<>(List.of(
                Files.isExecutable(Path.of("/usr/sbin/pgbouncer")) ? "/usr/sbin/pgbouncer" : "pgbouncer",
                settings.toString()));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--user=nobody");
        }
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("pgbouncer.log").toFile())
                .start();
        PgBouncer pooler = new PgBouncer(
                process,
                new DirectShards(List.of("postgresql://%s@127.0.0.1:%d/pooled".formatted(url.getRawUserInfo(), port))));
        try {
            Waiting.until("PgBouncer answers", Duration.ofMinutes(1), pooler::answers);
        } catch (RuntimeException failed) {
            pooler.close();
            throw new IOException(Files.readString(folder.resolve("pgbouncer.log")), failed);
        }
        return pooler;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private boolean answers() {
        try (var _ = database.connect(0)) {
            return true;
        } catch (SQLException notYet) {
            return false;
        }
    }
}
