package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.ShadowFigures;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real reads that are repeated on the new layout, in a split and in a move. */
class ShadowReadsIT extends OperationsScenario {
    private static final String TAMPERED = "987654.321";

    private int raises;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordThatKeepsChangingNeverDiffersAndOneChangedBehindOurBackStopsCutover(boolean moves) {
        this.moves = moves;
        sql.run(insert(ANN, history(1)) + "; " + insert(BOB, history(1)));
        start("--wait");
        assertThat(status().shadowReads()).isNull();

        ShadowFigures figures = repeatUntil(this::writeAndReadAnn, shadow -> shadow.reads() >= 10);
        assertThat(figures.differences()).isZero();
        assertThat(figures.oldLayout().p50Millis()).isPositive();
        assertThat(figures.newLayout().p50Millis()).isPositive();
        assertThat(status().phase()).isEqualTo(Phase.VERIFIED);

        changeBobInTheNewLayoutUnseen();
        repeatUntil(() -> payByRouter(BOB), shadow -> shadow.differences() > 0);
        awaitBlocker("verdict_void");
        assertThat(refused("cutover").codes()).contains("verdict_void");
        assertThat(payByRouter(BOB)).containsExactly("1");
        assertThat(operator.run("status", migration).output())
                .containsPattern("shadow reads \\d+  differences [1-9]\\d*  old [\\d.]+ ms")
                .doesNotContain(TAMPERED);

        assertThat(blockersOf(DIFFERENCES, "verify", migration)
                        .get("differences")
                        .keys())
                .containsExactly(Long.toString(BOB));
        run("repair");
        assertThat(repeatUntil(() -> payByRouter(BOB), shadow -> shadow.reads() > 0)
                        .differences())
                .isZero();
        awaitStatus(
                "the test's own plain SQL, which a move remembers for some seconds, is forgotten",
                status -> !new Blockers(status.blockers()).codes().contains("unwrapped_writers"));
        assertThat(operator.run("cutover", migration).output())
                .containsSubsequence("in the way of contract", "blocker (not_approved)");
    }

    /** In a move, plain SQL is acknowledged before the new store has it, so shadow reads meet writes on their way. */
    private void writeAndReadAnn() {
        for (int i = 0; i < 10; i++) {
            sql.run(update(ANN, history(++raises, raises)));
            payByRouter(ANN);
        }
        records.put(ANN, employee(history(0))).expect(200);
    }

    private ShadowFigures repeatUntil(Runnable traffic, Predicate<ShadowFigures> wanted) {
        MigrationStatus reached = awaitStatus("the shadow reads are as expected", status -> {
            traffic.run();
            return status.shadowReads() != null && wanted.test(status.shadowReads());
        });
        return reached.shadowReads();
    }

    /** It poses as the mirror. Disabling a trigger would void the verdict by itself. */
    private void changeBobInTheNewLayoutUnseen() {
        String change = moves
                ? update(BOB, history(TAMPERED))
                : "UPDATE pay_periods SET gross = %s WHERE employee_id = %d".formatted(TAMPERED, BOB);
        (moves ? session(Side.NEW) : sql).run("BEGIN; SET LOCAL switchback.storing = '0'; " + change + "; COMMIT");
    }
}
