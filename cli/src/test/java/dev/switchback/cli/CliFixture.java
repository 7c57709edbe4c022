package dev.switchback.cli;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.Throttle;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the command in this process, pointed by its variables at a fake controller. */
abstract class CliFixture {
    static final String STATUS = ClusterStatus.PATH + "/split";
    static final ProcessContext.Patience NO_PATIENCE =
            new ProcessContext.Patience(Duration.ZERO, Duration.ZERO, Duration.ZERO);

    final FakeController controller = new FakeController();
    final Map<String, String> variables = new HashMap<>();
    ProcessContext.Patience patience = ProcessContext.Patience.DEFAULT;
    String input = "";
    boolean terminal;

    @TempDir
    Path dir;

    record Run(int exitCode, String out, String err) {
        /** Fails unless stdout is exactly one document. */
        JsonNode json() {
            return Json.MAPPER.readTree(out);
        }

        String field(String pointer) {
            return json().requiredAt(pointer).asString();
        }
    }

    @BeforeEach
    void pointAtTheController() throws IOException {
        variables.put("SWITCHBACK_CONTROLLERS", controller.url());
        variables.put("SWITCHBACK_TOKEN_FILE", file("token", FakeController.TOKEN + "\r\n"));
        file("plan.yaml", "migration: split\ndataset: orders\nto: {store: main}\n");
        file("dataset.yaml", "dataset: orders\nstore: main\ntables: {orders: {record_key: id}}\n");
    }

    @AfterEach
    void stopTheController() {
        controller.close();
    }

    /** A word that ends in {@code .yaml} names a file in the test's folder. */
    final Run run(String commandLine) {
        String[] args = Stream.of(commandLine.split(" "))
                .filter(word -> !word.isEmpty())
                .map(word -> word.endsWith(".yaml") ? dir.resolve(word).toString() : word)
                .toArray(String[]::new);
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        BufferedReader in = new BufferedReader(new StringReader(input));
        int exitCode = Main.run(
                args,
                new ProcessContext(in, new PrintWriter(out), new PrintWriter(err), variables, terminal, patience));
        return new Run(exitCode, out.toString(), err.toString());
    }

    final String file(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text).toString();
    }

    static MigrationStatus busy(Phase phase) {
        return status(phase, true, false, List.of());
    }

    static MigrationStatus atRest(Phase phase, String... blockers) {
        return status(phase, false, false, List.of(blockers));
    }

    static MigrationStatus status(Phase phase, boolean busy, boolean paused, List<String> blockers) {
        return new MigrationStatus(
                "split",
                "orders",
                phase,
                new Epoch(7),
                busy,
                paused,
                1000,
                620,
                0,
                81_400,
                180L,
                32,
                Set.of(Phase.WINDOW, Phase.CANARY, Phase.CONTRACT).contains(phase) ? 32 : 0,
                300,
                299,
                Throttle.DEFAULT,
                null,
                blockers.stream()
                        .map(code -> new Blocker(code, "because of " + code, List.of("41", "42"), "mend it"))
                        .toList(),
                busy ? List.of("slowed: main-12 p99 24 ms") : List.of(),
                busy ? null : "switchback cutover split",
                List.of(),
                List.of(),
                null,
                null,
                null);
    }
}
