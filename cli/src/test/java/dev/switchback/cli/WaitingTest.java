package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.DatasetOrders;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WaitingTest extends CliFixture {
    private static final String LINE =
            "split  backfill 62%  81k/s  ETA 3m  epoch 7  routers 299/300  slowed: main-12 p99 24 ms";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            start plan.yaml --wait | VERIFIED | | 0
            start plan.yaml --wait | VERIFY | misfits differences | 4
            start plan.yaml --wait | VERIFY | misfits | 4
            start plan.yaml --wait | EXPAND | step_failed | 6
            start plan.yaml --wait | ROLLED_BACK | | 6
            resume split --wait | VERIFY | differences | 4
            verify split | WINDOW | window_open not_approved | 0
            verify split | WINDOW | verdict_void | 6
            verify split | WINDOW | schema_changed | 6
            verify split | WINDOW | schema_lost | 6
            verify split | WINDOW | log_behind | 6
            cutover split | CANARY | schema_lost | 5
            repair split | VERIFIED | | 0
            repair split | CANARY | differences | 4
            cutover split | WINDOW | window_open | 0
            cutover split | CANARY | cutover_declined | 5
            cutover split | VERIFY | cutover_declined | 3
            cutover split | CUTOVER | step_failed | 5
            cutover split | VERIFIED | | 5
            rollback split | VERIFY | differences | 0
            rollback split | ROLLBACK | step_failed | 5
            rollback split | WINDOW | | 5
            rollback split --all | ROLLED_BACK | | 0
            rollback split --all | ROLLBACK | schema_changed | 5
            contract split --yes | CONTRACTED | | 0
            contract split --yes | CONTRACT | step_failed | 5
            approve split --wait | WINDOW | window_open | 0
            start plan.yaml --wait | VERIFIED | unwrapped_writers | 0
            start plan.yaml --wait | DETACHED | detached | 6
            cutover split | CANARY | mirror_unavailable | 5
            rollback split | ROLLBACK | mirror_unavailable | 5
            rollback split --detach | DETACHED | detached | 0
            rollback split --detach | ROLLBACK | old_store_restarted | 5
            """)
    void theStatusAtRestGivesTheExitCode(String commandLine, Phase phase, String blockers, int exitCode) {
        controller.on(
                STATUS,
                busy(Phase.BACKFILL),
                blockers == null ? atRest(phase) : atRest(phase, blockers.split(" ", -1)));

        Run run = run(commandLine + " --output json");

        assertThat(run.exitCode()).isEqualTo(exitCode);
        assertThat(run.field("/phase")).isEqualToIgnoringCase(phase.name());
        assertThat(run.field("/changed")).isEqualTo("true");
    }

    @Test
    void aPauseEndsTheWaitForAVerdict() {
        controller.on(STATUS, status(Phase.WINDOW, false, true, List.of()));

        assertThat(run("verify split").exitCode()).isEqualTo(6);
        assertThat(run("pause split --wait").exitCode()).isZero();
    }

    @Test
    void noWaitGivesTheReceipt() {
        assertThat(run("cutover split --no-wait")).isEqualTo(new Run(0, "committed\n", ""));
    }

    @Test
    void aLogGetsALineForEachPhaseAndTheResultGoesToStdout() {
        controller.on(STATUS, busy(Phase.EXPAND), busy(Phase.BACKFILL), atRest(Phase.VERIFY, "misfits"));

        Run run = run("start plan.yaml --wait");

        assertThat(run.err().lines()).hasSize(3).endsWith(LINE);
        assertThat(run.out()).isEqualTo("""
                split  verify stopped  epoch 7  routers 299/300
                blocker (misfits): because of misfits
                  keys: 41, 42
                  to go on: mend it
                next: switchback cutover split
                """);
    }

    @Test
    void aTerminalGetsOneLineRedrawnAndThenErased() {
        terminal = true;
        controller.on(STATUS, busy(Phase.EXPAND), busy(Phase.BACKFILL), atRest(Phase.VERIFIED));

        assertThat(run("start plan.yaml --wait").err())
                .containsOnlyOnce("\n")
                .contains(LINE)
                .endsWith("\r\033[K");
    }

    @Test
    void aWaitOutlastsTheLossOfTheLeader() {
        patience = new ProcessContext.Patience(Duration.ZERO, Duration.ZERO, Duration.ofMinutes(1));
        controller.on(
                STATUS,
                busy(Phase.BACKFILL),
                Problem.of(504, "outcome_unknown", "the leader was lost"),
                Problem.of(503, "no_leader", "there is no leader"),
                atRest(Phase.VERIFIED));

        Run run = run("verify split");

        assertThat(run.exitCode()).isZero();
        assertThat(run.err()).contains("waiting for the controllers");
    }

    @Test
    void aWaitThatEndsWithoutAResultIsFive() {
        patience = NO_PATIENCE;
        controller.on(STATUS, busy(Phase.BACKFILL), Problem.of(503, "no_leader", "there is no leader"));
        Run lost = run("verify split --output json");
        controller.on(STATUS, busy(Phase.BACKFILL));
        Run late = run("start plan.yaml --timeout 1ms --output json");

        assertThat(lost.exitCode()).isEqualTo(5);
        assertThat(lost.field("/code")).isEqualTo("controllers_lost");
        assertThat(late.exitCode()).isEqualTo(5);
        assertThat(late.field("/detail")).contains(LINE);
    }

    @Test
    void anErrorAfterTheCommitIsNotTakenForOneBeforeIt() {
        controller.on(STATUS, busy(Phase.CONTRACT), Problem.of(401, "unauthorized", "the token has ended"));

        Run run = run("contract split --yes");

        assertThat(run.exitCode()).isEqualTo(5);
        assertThat(run.err()).contains("the command is committed");
    }

    @Test
    void adoptAndReleaseWaitForTheDataset() {
        controller.on(ClusterStatus.PATH, cluster(true), cluster(true), cluster(false));
        assertThat(run("adopt dataset.yaml"))
                .extracting(Run::exitCode, Run::out)
                .containsExactly(0, "orders  active  store main  2 shards  layout original  epoch 1\n");

        controller.on(ClusterStatus.PATH, cluster(false, Blocker.of("step_failed", "permission denied", "")));
        assertThat(run("adopt dataset.yaml").exitCode()).isEqualTo(5);
        assertThat(run("release orders").exitCode()).isEqualTo(5);

        controller.on(
                ClusterStatus.PATH,
                cluster(true),
                new ClusterStatus(null, List.of(), List.of(), List.of(), List.of(), List.of(), List.of()));
        assertThat(run("release orders")).extracting(Run::exitCode, Run::out).containsExactly(0, "orders  released\n");
    }

    @Test
    void statusShowsAMigrationOrElseADatasetAndIsZeroEvenWithBlockers() {
        controller.on(STATUS, atRest(Phase.VERIFY, "differences"));
        controller.on(ClusterStatus.PATH, cluster(false));

        assertThat(run("status split").exitCode()).isZero();
        assertThat(run("status split -o json").field("/copied_records")).isEqualTo("620");
        assertThat(run("status orders -o json").field("/layout")).isEqualTo("original");
        assertThat(run("status other").exitCode()).isEqualTo(1);
    }

    @Test
    void contractChecksTheGatesThenAsksThenGoesOn() {
        controller.on(STATUS, atRest(Phase.CONTRACTED));
        input = " split\r\n";

        assertThat(run("contract split").exitCode()).isZero();
        assertThat(controller.commands).extracting(CommandRequest::dryRun).containsExactly(true, false);
        assertThat(controller.commands).extracting(CommandRequest::id).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "yes\n"})
    void contractWithoutTheNameChangesNothing(String answer) {
        input = answer;

        Run run = run("contract split --output json");

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.field("/detail")).contains("nothing changed");
        assertThat(controller.commands).extracting(CommandRequest::dryRun).containsExactly(true);
    }

    @Test
    void contractIsRefusedBeforeItAsks() {
        controller.on(CommandRequest.PATH, Problem.refused(List.of(Blocker.of("not_approved", "no approval", ""))));

        assertThat(run("contract split")).isEqualTo(new Run(3, "", "refused (not_approved): no approval\n"));
    }

    @Test
    void aRepeatedContractDoesNotAskAndSendsNothingUnconfirmed() {
        controller.on(CommandRequest.PATH, new CommandReply(false, "already contracted", new Epoch(7)));
        controller.on(STATUS, atRest(Phase.CONTRACTED));

        assertThat(run("contract split").exitCode()).isZero();
        assertThat(controller.commands).extracting(CommandRequest::dryRun).containsExactly(true);
    }

    private static ClusterStatus cluster(boolean busy, Blocker... blockers) {
        ClusterStatus.DatasetStatus orders = new ClusterStatus.DatasetStatus(
                "orders", "main", DatasetOrders.Stage.ACTIVE, "original", new Epoch(1), 2, busy, List.of(blockers));
        return new ClusterStatus(
                "controller-0", List.of(orders), List.of(), List.of(), List.of(), List.of(), List.of());
    }

    @Test
    void aCommittedStartThatMeetsABlockerDoesNotExitAsARefusal() {
        controller.on(STATUS, busy(Phase.BACKFILL), atRest(Phase.VERIFY, "schema_changed"));

        assertThat(run("start plan.yaml --wait").exitCode()).isEqualTo(6);
    }
}
