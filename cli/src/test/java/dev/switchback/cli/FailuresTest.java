package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.access.UnconfirmedRouters;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailuresTest extends CliFixture {
    private static final Problem NO_LEADER = Problem.of(503, "no_leader", "there is no leader");

    @Test
    void aGateIsThreeWithItsBlockers() {
        controller.on(
                CommandRequest.PATH,
                Problem.refused(List.of(new Blocker("misfits", "2 misfits", List.of("41", "42"), "repair them"))));

        Run run = run("cutover split --output json");

        assertThat(run.exitCode()).isEqualTo(3);
        assertThat(run.field("/blockers/0/keys/1")).isEqualTo("42");
        assertThat(run.err()).isEqualTo("refused (misfits): 2 misfits\n  keys: 41, 42\n  to go on: repair them\n");
    }

    /** The quick call comes only before a long timeout, which must not be spent on a frozen controller. */
    @Test
    void amendIsGivenTheTimeOfAnInspection() {
        assertThat(run("amend split --no-wait").exitCode()).isZero();

        assertThat(controller.paths)
                .containsExactly(CommandRequest.Revision.PATH, ClusterStatus.PATH, CommandRequest.PATH);
    }

    @Test
    void aCommandNamesTheRevisionFromBeforeItsFirstTry() {
        controller.on(CommandRequest.Revision.PATH, new CommandRequest.Revision(41), new CommandRequest.Revision(42));
        controller.on(CommandRequest.PATH, NO_LEADER, new CommandReply(true, "committed", new Epoch(7)));

        assertThat(run("cutover split --no-wait").exitCode()).isZero();

        assertThat(controller.commands).extracting(CommandRequest::notBefore).containsExactly(41L, 41L);
    }

    @Test
    void aRevocationWaitsForARouterThatIsLateAndNamesOneThatStaysSilent() {
        patience = new ProcessContext.Patience(Duration.ZERO, Duration.ofSeconds(2), Duration.ZERO);
        UnconfirmedRouters one = new UnconfirmedRouters(List.of("router-7"));
        controller.on(UnconfirmedRouters.PATH, one, new UnconfirmedRouters(List.of()));
        assertThat(run("tokens revoke ana").exitCode()).isZero();

        controller.on(UnconfirmedRouters.PATH, one);
        Run run = run("tokens revoke ana");
        assertThat(run.exitCode()).isEqualTo(5);
        assertThat(run.err()).contains("router-7");
    }

    @Test
    void aCommandKeepsItsIdThroughAnElection() {
        controller.on(
                CommandRequest.PATH,
                FakeController.HANG_UP,
                NO_LEADER,
                Problem.of(504, "outcome_unknown", "the leader was lost"),
                new CommandReply(true, "paused", new Epoch(7)));

        assertThat(run("pause split")).isEqualTo(new Run(0, "paused\n", ""));
        assertThat(controller.commands).hasSize(4).containsOnly(controller.commands.getFirst());
    }

    @Test
    void aCommandThatMayHaveBeenCommittedIsFiveWhateverCameAfter() {
        patience = new ProcessContext.Patience(Duration.ZERO, Duration.ofSeconds(1), Duration.ZERO);
        controller.on(CommandRequest.PATH, FakeController.HANG_UP, NO_LEADER);

        Run run = run("pause split --output json");

        assertThat(run.exitCode()).isEqualTo(5);
        assertThat(run.field("/code")).isEqualTo("outcome_unknown");
    }

    @Test
    void whatChangedNothingIsOne() {
        patience = NO_PATIENCE;
        controller.on(CommandRequest.PATH, NO_LEADER);
        assertThat(run("pause split").exitCode()).isEqualTo(1);

        controller.on(CommandRequest.PATH, FakeController.HANG_UP);
        assertThat(run("pause split --dry-run").exitCode()).isEqualTo(1);

        controller.on(ClusterStatus.PATH, FakeController.HANG_UP);
        assertThat(run("status").exitCode()).isEqualTo(1);
    }

    @Test
    void aDeadControllerIsPassedOverAndNoneIsOne() {
        patience = NO_PATIENCE;
        String dead;
        try (FakeController stopped = new FakeController()) {
            dead = stopped.url();
        }

        assertThat(run("pause split --controllers " + dead + "," + controller.url())
                        .exitCode())
                .isZero();
        Run run = run("pause split --controllers " + dead);
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(run.err()).startsWith("error: no controller answers at " + dead);
    }

    @Test
    void aBadTokenIsNamedAndNeverPrinted() throws IOException {
        assertThat(run("status --token-file " + file("wrong", "another")).err()).contains("refused the token");
        assertThat(run("status --token-file absent.yaml").err()).contains("no such file");
        assertThat(run("status --token-file " + file("two", "secret\nlines")).err())
                .contains("must hold the token")
                .doesNotContain("secret");
    }

    @Test
    void anInvalidFileIsOneWithItsPlace() throws IOException {
        String plan = file("plan.yaml", "migration: split\ndatset: orders\n");

        Run run = run("start plan.yaml --output json");

        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(run.err()).isEqualTo("error: " + plan + ":2:1: unknown field 'datset'; did you mean 'dataset'?\n");
        assertThat(run.field("/file")).isEqualTo(plan);
        assertThat(run.field("/line")).isEqualTo("2");
        assertThat(controller.commands).isEmpty();
    }

    @Test
    void aNameStaysOneSegmentOfThePath() {
        Run run = run("history a/b?c");

        assertThat(run).isEqualTo(new Run(1, "", "error: nothing at /v1/history/a%2Fb%3Fc\n"));
    }

    @Test
    void passwordsDoNotLeaveTheCommand() throws IOException {
        file("dataset.yaml", """
                dataset: orders
                store: {name: shop, shards: ["postgresql://app:secret@db/shop"]}
                tables: {orders: {record_key: id}}
                """);

        Run run = run("adopt dataset.yaml --no-wait");

        assertThat(run.err()).contains("pgpass").doesNotContain("secret");
        assertThat(Json.text(controller.commands))
                .contains("postgresql://app@db/shop")
                .doesNotContain("secret");
    }
}
