package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.faults.Dials;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One controller of three has a wrong clock or a failing disk, in the window of a split. */
class ControllerMachinesIT extends QuillmarkScenario {
    private final Map<String, Dials> dials = new HashMap<>();

    @Override
    String plan() {
        return super.plan().replaceFirst("reversible_for: .*", "reversible_for: 14d");
    }

    @BeforeEach
    void giveEachControllerDials(@TempDir Path folder) throws IOException {
        Path library = Dials.compile(folder);
        closedAtTheEnd(cluster::restartWhatIsDown);
        for (String controller : CONTROLLERS) {
            Dials own = new Dials(folder.resolve(controller));
            dials.put(controller, own);
            set(controller, Duration.ZERO, Duration.ZERO);
            closedAtTheEnd(cluster.runInstead(
                    controller, command -> command.environment().putAll(own.environment(library, "127.0.0.1", ""))));
            await(controller + " is ready", () -> isReady(controller));
        }
        startAndCutOver();
    }

    @Test
    void theLeadersClockAloneDoesNotEndTheWindow() {
        verifyAndApprove();
        set(cluster.status().leader(), Duration.ofDays(30), Duration.ZERO);

        assertThat(refused("contract", "--yes").codes()).contains("window_open");
    }

    @Test
    void aLeaderWithASlowDiskGivesWayAndAFollowerWithAHungOneIsNotReady() {
        String slow = cluster.status().leader();
        // Longer than a commit may take, and shorter than counts as hung.
        set(slow, Duration.ZERO, Duration.ofSeconds(4));
        await(
                "a rollback is confirmed",
                () -> operator.attempt("rollback", migration).exitCode() == 0);
        String leader = cluster.status().leader();
        assertThat(leader).isNotEqualTo(slow);
        set(slow, Duration.ZERO, Duration.ZERO);
        awaitRestAt(Phase.VERIFIED);
        await("all are ready", () -> Stream.of(CONTROLLERS).allMatch(this::isReady));

        // A busy machine may have had another election since.
        String hung = slow.equals(cluster.status().leader()) ? leader : slow;
        set(hung, Duration.ZERO, Duration.ofDays(1));
        operator.run("tokens", "add", migration, "--role", "viewer");
        await(hung + " is not ready", () -> !isReady(hung));
        set(hung, Duration.ZERO, Duration.ZERO);
        await(hung + " is ready again", () -> isReady(hung));
        operator.run("tokens", "revoke", migration);
    }

    private void set(String controller, Duration ahead, Duration sync) {
        dials.get(controller).set(ahead, Dials.Disk.HAS_ROOM, sync);
    }

    private boolean isReady(String controller) {
        String url = cluster.fleet().controllers().get(List.of(CONTROLLERS).indexOf(controller));
        return Records.send(HttpRequest.newBuilder(URI.create(url + "/readyz")))
                .handle((reply, unanswered) -> unanswered == null && reply.status() == 200)
                .join();
    }
}
