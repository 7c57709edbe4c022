package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.cli.files.PlanFile;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The flags that stand for several commands. */
class AlterTest extends CliFixture {
    private static final CommandReply COMMITTED = new CommandReply(true, "committed", new Epoch(7));
    private static final DatasetSpec ORDERS = new DatasetSpec(
            "orders", "main", List.of(new TableSpec("orders", List.of("id"), TableSpec.Source.COLUMNS, null)), null);
    private static final PlanDraft SPLIT = new PlanDraft(
            "main",
            List.of("orders"),
            List.of("orders.\"a: note\""),
            "CREATE TABLE notes (\n  id int);",
            List.of(new TableSpec("notes", List.of("id"), TableSpec.Source.QUERY, "SELECT id, '#: ' FROM record")),
            "SELECT *\nFROM orders",
            new PlanDraft.Found(ORDERS, false, "SQL", List.of()));

    @BeforeEach
    void draftASplit() {
        controller.on(PlanDraft.PATH, SPLIT);
        ClusterStatus.DatasetStatus adopted = new ClusterStatus.DatasetStatus(
                "orders", "main", DatasetOrders.Stage.ACTIVE, "original", new Epoch(1), 1, false, List.of());
        controller.on(
                ClusterStatus.PATH,
                new ClusterStatus(
                        "controller-0", List.of(adopted), List.of(), List.of(), List.of(), List.of(), List.of()));
    }

    @Test
    void aPrintedDraftReadsBackAsItWas() throws IOException {
        Run run = run("plan --alter SQL --name split --reversible-for 90min");

        Plan read = ((PlanFile) AnyPlanFile.read(Path.of(file("draft.yaml", run.out())))).plan();
        assertThat(committed()).containsExactly("Adopt");
        assertThat(read.reversibleFor()).hasMinutes(90);
        assertThat(read.dropAtContract()).isEqualTo(SPLIT.dropAtContract());
        assertThat(read.tables()).isEqualTo(SPLIT.tables());
        assertThat(read.record()).isEqualTo(SPLIT.record());
    }

    @Test
    void aStartThatIsRefusedOrADryRunLeavesNothingAdopted() {
        assertThat(run("start --alter SQL --dry-run").exitCode()).isZero();
        assertThat(committed()).isEmpty();

        controller.on(CommandRequest.PATH, COMMITTED, refusal("not_carried"), COMMITTED);
        assertThat(run("start --alter SQL").exitCode()).isEqualTo(3);
        assertThat(committed()).containsExactly("Adopt", "Start", "Release");
    }

    @Test
    void contractVerifiesAndApprovesOnlyWhereThatLeadsOn() {
        controller.on(STATUS, atRest(Phase.WINDOW), atRest(Phase.CONTRACTED));
        controller.on(CommandRequest.PATH, refusal("window_open", "not_approved"), refusal("not_approved"), COMMITTED);

        assertThat(run("contract split --approve --yes").err()).contains("window_open");
        assertThat(committed()).isEmpty();

        assertThat(run("contract split --approve --yes").exitCode()).isZero();
        assertThat(committed()).containsExactly("Verify", "Approve", "Contract");
    }

    private List<String> committed() {
        return controller.commands.stream()
                .filter(request -> !request.dryRun())
                .map(request -> request.command().getClass().getSimpleName())
                .toList();
    }

    private static Problem refusal(String... codes) {
        return Problem.refused(Stream.of(codes)
                .map(code -> Blocker.of(code, "not yet", "wait"))
                .toList());
    }
}
