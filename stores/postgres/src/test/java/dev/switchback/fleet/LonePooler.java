package dev.switchback.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A real PgBouncer in transaction mode, in front of every database of one server. It stops with the JVM. */
public final class LonePooler {
    public static final int POOL_SIZE = 8;

    private LonePooler() {}

    /** Returns its address. The roles have the password of the server's owner. */
    public static String start(LoneServer server, List<String> roles) throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory("switchback-pooler-test");
        try (Ports ports = new Ports()) {
            int port = ports.next();
            Files.write(
                    folder.resolve("users.txt"),
                    roles.stream()
                            .map(role -> "\"%s\" \"%s\"".formatted(role, server.ownerPassword()))
                            .toList());
            // Round robin gives a client another session for nearly every transaction.
            Files.writeString(folder.resolve("pgbouncer.ini"), """
                    [databases]
                    * = host=%1$s port=%2$s
                    [pgbouncer]
                    listen_addr = %1$s
                    listen_port = %3$s
                    unix_socket_dir =
                    auth_type = scram-sha-256
                    auth_file = users.txt
                    pool_mode = transaction
                    server_round_robin = 1
                    default_pool_size = %4$s
                    max_client_conn = 500
                    server_idle_timeout = 5
                    """.formatted(
                            Member.HOST, server.address().split(":", 2)[1], port, POOL_SIZE));
            List<String> command = new ArrayList<>();
            if (Programs.ROOT) {
                Programs.run("chown", "-R", "nobody:", folder.toString());
                command.addAll(Programs.asOwnerOf(folder));
            }
            command.addAll(List.of(program(), "pgbouncer.ini"));
            Process process = new ProcessBuilder(command)
                    .directory(folder.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve("log").toFile())
                    .start();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> LoneServer.stop(process, folder)));
            String address = Member.HOST + ":" + port;
            while (!answers(address, server)) {
                if (process.waitFor(50, TimeUnit.MILLISECONDS)) {
                    throw new IOException(Files.readString(folder.resolve("log")));
                }
            }
            return address;
        }
    }

    /** Debian puts it where only root's PATH looks. */
    private static String program() {
        return Files.isExecutable(Path.of("/usr/sbin/pgbouncer")) ? "/usr/sbin/pgbouncer" : "pgbouncer";
    }

    private static boolean answers(String address, LoneServer server) throws IOException {
        try (var _ = DriverManager.getConnection(
                "jdbc:postgresql://" + address + "/postgres", server.owner(), server.ownerPassword())) {
            return true;
        } catch (SQLException e) {
            if ("08001".equals(e.getSQLState())) {
                return false;
            }
            throw new IOException(e);
        }
    }
}
