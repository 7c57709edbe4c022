package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code status} says while a node or shard is unwell, and the way on for a contract that a shard cannot follow. */
class TroubleIT extends OperationsScenario {

    @Test
    void statusNamesEachFaultForAsLongAsItLasts() {
        String agent = cluster.agentOf("main-0");
        cluster.freeze(agent, "router-1");
        assertThat(awaitTrouble("agent_silent", agent).message()).contains("other agents have its shards");
        putUntilAcknowledged(ANN, 1);
        assertThat(awaitTrouble("router_silent", "router-1").next()).contains("routers retire router-1");
        cluster.thaw(agent, "router-1");
        awaitNoTrouble("agent_silent");
        awaitNoTrouble("router_silent");

        sql.run("""
                CREATE FUNCTION no_room() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN RAISE disk_full USING MESSAGE = 'No space left on device'; END $$;
                CREATE TRIGGER no_room BEFORE UPDATE ON employees EXECUTE FUNCTION no_room()
                """);
        records.put(ANN, employee(history(2))).expect(503);
        assertThat(awaitTrouble("store_refuses_writes", "main-0").message()).contains("SQLSTATE 53100");
        sql.run("DROP FUNCTION no_room CASCADE");
        putUntilAcknowledged(ANN, 2);
        awaitNoTrouble("store_refuses_writes");

        cluster.kill("main-1");
        awaitTrouble("store_unreachable", "main-1");
        assertThat(operator.run("status").output()).contains("trouble (store_unreachable): main-1");
        cluster.kill("controller-1", "controller-2");
        assertThat(awaitTrouble("controller_silent", "controller-1, controller-2")
                        .next())
                .contains("start what is down");

        cluster.restartWhatIsDown();
        await("nothing is unwell", () -> cluster.status().troubles().isEmpty());
    }

    @Test
    void anAgentWithNoPasswordAndNoLeaderInItsFlagsIsHeardAndLosesItsShard() throws Exception {
        String agent = cluster.agentOf("main-0");
        List<String> followers = new ArrayList<>(cluster.fleet().controllers());
        followers.remove(List.of(CONTROLLERS).indexOf(cluster.status().leader()));

        try (var _ = cluster.runInstead(agent, command -> {
            command.environment().put("PGPASSFILE", cluster.file("no-passwords", ""));
            command.command().set(command.command().indexOf("--controllers") + 1, String.join(",", followers));
        })) {
            assertThat(awaitTrouble("agent_cut_off", agent).message()).contains("main-0");
            startAndCutOver();
            putUntilAcknowledged(ANN, 1);
        }

        cluster.restartWhatIsDown();
        await("it has its shard back", () -> cluster.agentOf("main-0").equals(agent));
    }

    @Test
    void aShardRestoredToBeforeItsVerdictIsVerifiedAgainAndContracts() {
        start("--max-rate", "4");
        awaitStatus("it copies", status -> status.phase() == Phase.BACKFILL && status.copiedRecords() > 0);
        Runnable restore = cluster.snapshotDisk("main-0");
        run("throttle", "--max-rate", "unlimited");
        awaitRestAt(Phase.VERIFIED);
        commitContractThatMainZeroCannotApply();
        // So that the readmit comes before the verdict.
        run("throttle", "--max-rate", "4");

        restore.run();
        cluster.restartWhatIsDown();
        awaitStatus(
                "it cannot contract yet",
                status -> status.blockers().stream()
                        .anyMatch(blocker -> blocker.message().contains("nothing was dropped")));
        run("throttle", "--max-rate", "unlimited");

        awaitRestAt(Phase.CONTRACTED);
        assertThat(putUntilAcknowledged(ANN, 1).layout()).isEqualTo(migration);
    }

    @Test
    void aShardLostDuringContractCanBeGivenUp() {
        start("--wait");
        commitContractThatMainZeroCannotApply();

        cluster.destroy("main-0");
        cluster.restartWhatIsDown();

        assertThat(awaitBlocker("contract_stranded").next()).contains("switchback release " + DATASET);
        await("it is released", () -> operator.attempt("release", DATASET).exitCode() == 0);
        assertThat(status().phase()).isEqualTo(Phase.CONTRACTED);
        assertThat(cluster.status().datasets()).isEmpty();
    }

    private void commitContractThatMainZeroCannotApply() {
        run("cutover");
        verifyAndApprove();
        awaitContractAllowed();
        SqlSession reader = openTransaction("SELECT count(*) FROM employees");
        run("contract", "--yes", "--no-wait");
        awaitHeldUpBy(reader);
    }
}
