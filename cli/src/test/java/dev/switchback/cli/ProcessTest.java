package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.MigrationStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What shows only in a process of its own. */
@Timeout(120)
class ProcessTest extends CliFixture {
    @Test
    void anOperatorsCommandLoadsNoServerOrDatabaseClasses() throws Exception {
        controller.on(STATUS, atRest(MigrationStatus.Phase.VERIFIED));

        Process process = launch("start", dir.resolve("plan.yaml").toString(), "--wait");

        assertThat(process.waitFor()).isZero();
        assertThat(Files.readAllLines(dir.resolve("classes")))
                .anyMatch(line -> line.contains(" dev.switchback.cli.files.PlanFile "))
                .noneMatch(line -> line.matches(
                        ".* (io\\.vertx|io\\.netty|org\\.apache\\.ratis|org\\.postgresql|com\\.zaxxer)\\..*"));
    }

    @Test
    void aNodeRunsUntilSigtermAndAnotherCannotTakeItsPort() throws Exception {
        String port = Integer.toString(freePort());
        String raft = "one=127.0.0.1:" + freePort();
        String self = "127.0.0.1:" + port;
        String data = dir.resolve("data").toString();
        Process node = launch(
                "controller",
                "--name",
                "one",
                "--listen",
                self,
                "--controllers",
                self,
                "--peers",
                raft,
                "--data",
                data);
        try {
            assertThat(node.inputReader().readLine()).isEqualTo("one at http://" + self + " is running");

            Run second = run("router --name two --listen " + self);
            assertThat(second.exitCode()).isEqualTo(1);
            assertThat(second.err()).startsWith("error: cannot start two").contains("in use");

            node.toHandle().destroy();
            node.waitFor();
            assertThat(Files.readAllLines(dir.resolve("stderr")))
                    .anyMatch(line -> line.matches("\\d{4}-\\S+ INFO controller - one stopped"));
        } finally {
            node.destroyForcibly();
        }
    }

    @Test
    void serveWithItsFirstUrlKeepsAReaddress() throws Exception {
        variables.clear();
        String first = "postgresql://app@127.0.0.1:" + freePort() + "/shop";
        String folder = dir.resolve("served").toString();
        for (String outcome : List.of("is now at", "is already at")) {
            Process serve = launch("serve", first, "--dir", folder);
            try {
                assertThat(serve.inputReader().readLine()).startsWith("serving from");
                Process readdress = launch("readdress", "main-0", first + "?sslmode=prefer", "--dir", folder);
                assertThat(readdress.inputReader().readLine()).contains(outcome);
            } finally {
                serve.destroyForcibly().waitFor();
            }
        }
    }

    private Process launch(String... args) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xlog:class+load:file=" + dir.resolve("classes"),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName());
        builder.command().addAll(List.of(args));
        builder.environment().putAll(variables);
        return builder.redirectError(dir.resolve("stderr").toFile()).start();
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
