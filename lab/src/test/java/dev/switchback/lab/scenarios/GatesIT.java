package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each gate refuses, says why, and changes nothing. */
class GatesIT extends QuillmarkScenario {
    @Test
    void cutoverWaitsForTheCopyTheConstraintsAndTheVerdict() {
        SqlSession writer;
        try (CopyHold copy = holdCopy()) {
            start();
            copy.awaitChunkRead();
            awaitStatus("both shards have expanded", status -> status.phase() == Phase.BACKFILL);
            assertThat(refused("cutover").codes()).contains("not_copied");
            assertThat(refused("cutover", "--percent", "1").codes()).contains("not_copied");
            writer = openTransaction(insert(ANN, history(1)));
        }
        awaitBlocker("not_built");
        assertThat(refused("cutover").get("not_built").message()).contains("main-0");

        run("throttle", "--max-rate", "4");
        awaitHeldUpBy(writer);
        writer.run("COMMIT");
        awaitStatus("it verifies", status -> status.phase() == Phase.VERIFY);
        assertThat(refused("cutover").codes()).containsExactly("not_verified");
        assertThat(status().slicesCutOver()).isZero();
    }

    @Test
    void contractWaitsForAWholeCutoverAFreshVerdictAndItsApproval() {
        start("--wait");
        assertThat(refused("contract", "--yes").codes()).contains("not_cut_over");
        run("cutover", "--percent", "50");
        assertThat(refused("approve").codes()).contains("not_cut_over");
        run("cutover");
        assertThat(refused("approve").codes()).containsExactly("not_verified_since_cutover");
        run("verify");
        assertThat(refused("contract", "--yes").codes()).contains("not_approved");
        run("approve");
        awaitContractAllowed();

        cluster.freeze("agent-0", "agent-1");
        assertThat(refused("contract", "--yes").codes()).contains("not_seen");
        cluster.thaw("agent-0", "agent-1");

        run("rollback");
        run("cutover");
        assertThat(refused("contract", "--yes").codes()).contains("not_verified_since_cutover", "not_approved");
        assertThat(blockersOf(Operator.REFUSED, "release", DATASET).codes()).contains("migration_running");

        finish();
        assertThat(refused("rollback").codes()).containsExactly("contracted");
        assertThat(refused("rollback", "--all").codes()).containsExactly("contracted");
        assertThat(operator.run("history", migration).output())
                .contains("start", "cutover", "rollback", "approve", "contract");
    }

    @Test
    void contractWaitsForTheWindowAndForWhateverStillUsesTheOldLayout() {
        operator.run(
                "start",
                cluster.file("plan.yaml", plan().replace("reversible_for: 1s", "reversible_for: 2 weeks")),
                "--wait");
        run("cutover");
        verifyAndApprove();
        assertThat(refused("contract", "--yes").codes()).containsExactly("window_open");

        sql.run(insert(ANN, history(1)));
        sql.run("CREATE VIEW payroll AS SELECT id, pay_history FROM employees");
        awaitBlocker("dependents");
        Blockers refusal = refused("contract", "--yes");
        assertThat(refusal.codes()).containsExactlyInAnyOrder("window_open", "old_layout_written", "dependents");
        assertThat(refusal.get("dependents").message()).contains("payroll");
        expectPayEverywhere(ANN, "1");
    }

    @Test
    void aPlanThatCannotRoundTripIsRefusedBeforeAnythingChanges() {
        List<String> schemas = cluster.schemas();
        ClusterStatus.DatasetStatus dataset = cluster.status().datasets().getFirst();
        String dropsAField = plan().replace("SELECT e.id, e.name,", "SELECT e.id,");
        String losesThePay = plan().replace("SELECT period, gross", "SELECT period, 0 AS gross");
        String keepsAColumnOfItsOwn = plan().replace("gross numeric NOT NULL,", "gross numeric NOT NULL, note text,");

        for (String lossy : List.of(dropsAField, losesThePay, keepsAColumnOfItsOwn)) {
            assertThat(blockersOf(Operator.REFUSED, "start", cluster.file("lossy.yaml", lossy))
                            .codes())
                    .as(lossy)
                    .contains("no_round_trip");
        }
        assertThat(cluster.schemas()).isEqualTo(schemas);
        assertThat(cluster.status().datasets()).containsExactly(dataset);
        assertThat(cluster.status().migrations()).noneMatch(each -> each.name().equals(migration));
    }

    @Test
    void aMisfitIsNamedKeptWholeAndBlocksCutoverUntilItIsCorrected() {
        sql.run(insert(ANN, PERIOD_TWICE));
        assertThat(operator.run("plan", planFile(), "--look-ahead", "5m").output())
                .contains("1 misfit among", Long.toString(ANN))
                .doesNotContain("Not every record");
        String row = "\"%d\",\"main-\\d\",\"duplicate key [^\"]*\"\"pay_periods_pkey\"\"\"";
        assertThat(operator.run("misfits", "--plan", planFile(), "--csv").output())
                .containsPattern("key,shard,reason\n" + row.formatted(ANN));
        assertThat(blockersOf(DIFFERENCES, "start", planFile(), "--wait")
                        .get("misfits")
                        .keys())
                .containsExactly(Long.toString(ANN));

        records.put(BOB, employee("[{\"period\": \"2027-01\", \"gross\": 3, \"bonus\": 4}]"))
                .expect(201);
        awaitStatus("it is named too", status -> status.blockers().toString().contains(Long.toString(BOB)));
        assertThat(refused("cutover").get("misfits").keys()).map(Long::valueOf).containsExactly(ANN, BOB);
        assertThat(operator.run("misfits", migration, "--csv").output())
                .containsPattern(row.formatted(ANN))
                .contains("\"" + BOB + "\",");
        assertThat(payByRouter(ANN)).containsExactly("1", "2");
        assertThat(records.get(BOB).body()).contains("bonus");

        sql.run(update(ANN, history(1, 2)));
        records.put(BOB, employee(history(7))).expect(200);
        awaitRestAt(Phase.VERIFIED);
        assertThat(operator.run("misfits", migration).output()).doesNotContain("main-");
        run("cutover");

        records.put(ANN, employee(PERIOD_TWICE)).expect(422);
        assertThatThrownBy(() -> sql.run(update(ANN, PERIOD_TWICE))).hasMessageContaining("does not fit");
        expectPayEverywhere(ANN, "1", "2");
        expectPayEverywhere(BOB, "7");
    }
}
