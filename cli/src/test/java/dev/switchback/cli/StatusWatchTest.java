package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import org.junit.jupiter.api.Test;

class StatusWatchTest extends CliFixture {
    @Test
    void printsEachChangeAsALineOfJsonAndOutlastsAnElection() {
        patience = NO_PATIENCE;
        controller.on(
                STATUS,
                busy(Phase.BACKFILL),
                busy(Phase.BACKFILL),
                Problem.of(503, "no_leader", "no leader was reached"),
                atRest(Phase.ROLLED_BACK));
        Run run = run("status split --watch --output json");

        assertThat(run.exitCode()).isZero();
        assertThat(run.out().lines())
                .map(line -> Json.MAPPER.readTree(line).path("phase").asString())
                .containsExactly("backfill", "rolled_back");
        assertThat(run.err()).contains("out of date", "no leader was reached");
    }

    @Test
    void onATerminalEachStatusReplacesTheLast() {
        terminal = true;
        controller.on(STATUS, atRest(Phase.WINDOW, "window_open"), atRest(Phase.CONTRACTED));

        assertThat(run("status split --watch").out().split("\033\\[H\033\\[J", -1))
                .satisfiesExactly(
                        before -> assertThat(before).isEmpty(),
                        first -> assertThat(first).contains("window_open"),
                        last -> assertThat(last).startsWith("split  contracted"));
    }

    @Test
    void aMistypedNameIsAnErrorAtOnce() {
        assertThat(run("status splat --watch --why").exitCode()).isEqualTo(1);
    }

    @Test
    void whySaysSoWhenNothingWaits() {
        assertThat(run("status --why").out()).isEqualToIgnoringNewLines("nothing is waiting");
    }
}
