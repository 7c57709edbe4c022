package dev.switchback.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.simulator.stores.MemoryStores;
import dev.switchback.simulator.stores.Twins;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int QUICK_SET = 400;

    private static final int OVERLAPPING_SET = 200;

    /** Any change to the agent deals the branches anew among the seeds, so more are run while one is missing. */
    private static final int MOST_SEEDS = 2_000;

    private static final int SEQUENCES = 60;
    private static final List<String> IN_A_SEQUENCE = List.of(
            "collect",
            "recall",
            "takeHorizon",
            "log detached",
            "old store restored from before the move",
            "new store restored from before the move");

    /** Some run must take each, or the quick set proves little. */
    private static final List<String> RARE_BRANCHES = List.of(
            "old store restored",
            "new store restored",
            "unsynced commit lost",
            "lost reply",
            "call arrives after its caller gave up",
            "packToReconcile",
            "voidVerdict",
            "landSealed: MISFIT",
            "landSealed fails: shard_not_ready",
            "land fails: shard_not_ready",
            "decide: yes",
            "decide: not landed",
            "rollForward",
            "release",
            "finish",
            "routed holder killed between landing and commit",
            "routed holder paused between landing and commit",
            "SQL holder killed between landing and commit",
            "SQL holder paused between landing and commit",
            "SQL holder asks another agent",
            "list served",
            "copyIn comes too late",
            "copyIn fails: shard_not_ready",
            "noteVerified comes too late",
            "compare",
            "reply stale",
            "reply 422 misfit",
            "reply 503 read_again",
            "reply 503 mirror_unavailable",
            "reply 504 outcome_unknown",
            "SQL refused: stale_read",
            "SQL refused: MISFIT",
            "log agent_silent",
            "log cutover_declined",
            "log suspend",
            "log catch_up",
            "beginSuspension",
            "resume",
            "refused suspended",
            "old store restored during a suspension",
            "new store restored during a suspension",
            "log detach",
            "log detached",
            "log rolled_back",
            "log contracted",
            "refused old_store_restarted",
            "refused router_unconfirmed",
            "refused window_open",
            "refused not_approved",
            "refused not_verified_since_cutover",
            "refused contracted",
            "operator vouches",
            "command repeated");

    @Test
    void theQuickSetKeepsEveryPromiseAndTakesTheRareBranches() {
        Set<String> reached = new TreeSet<>();
        for (long seed = 1; seed <= (reached.containsAll(RARE_BRANCHES) ? QUICK_SET : MOST_SEEDS); seed++) {
            reached.addAll(passing(Simulation.of(seed, new MemoryStores())).reached());
        }

        assertThat(reached).containsAll(RARE_BRANCHES);
    }

    @Test
    void aStoreThatIsRestoredAgainBeforeItIsMendedLosesNoWrite() {
        Set<String> reached = new TreeSet<>();
        LongStream.rangeClosed(1, OVERLAPPING_SET)
                .forEach(seed -> reached.addAll(passing(Simulation.ofOverlappingRestores(seed, new MemoryStores()))
                        .reached()));

        assertThat(reached)
                .contains("old store restored before it was mended", "new store restored before it was mended");
    }

    @Test
    void sequencesOfRestoresLoseNoWriteAndBringBackNoDelete() {
        Set<String> reached = new TreeSet<>();
        LongStream.rangeClosed(1, SEQUENCES)
                .forEach(seed -> reached.addAll(
                        passing(Simulation.ofSequence(seed, new MemoryStores())).reached()));

        assertThat(reached)
                .containsAll(IN_A_SEQUENCE)
                .contains(
                        "collected before the move",
                        "swept during a suspension",
                        "old store restored from before the move from before an amendment",
                        "new store restored from before an amendment",
                        "log rolled_back");
    }

    @Test
    void theStoresInMemoryAnswerAsPostgresDoesInASequence() {
        long seed = LongStream.rangeClosed(1, SEQUENCES)
                .filter(each -> {
                    Set<String> reached =
                            Simulation.ofSequence(each, MemoryStores.serial()).reached();
                    return reached.containsAll(IN_A_SEQUENCE) && !reached.contains("log amend");
                })
                .findFirst()
                .orElseThrow();

        assertThat(passing(Simulation.ofSequence(seed, new Twins())).reached()).containsAll(IN_A_SEQUENCE);
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 5; seed++) {
            List<String> first = Simulation.of(seed, new MemoryStores()).timeline();

            assertThat(Simulation.of(seed, new MemoryStores()).timeline()).isEqualTo(first);
            assertThat(Simulation.of(seed + 100, new MemoryStores()).timeline()).isNotEqualTo(first);
        }
    }

    @Test
    void theStoresInMemoryAnswerAsPostgresDoesInASplit() {
        passing(Simulation.of(
                firstSeedThat(reached -> reached.containsAll(List.of("copy", "fault RESTART"))), new Twins()));
    }

    @Test
    void theStoresInMemoryAnswerAsPostgresDoesInAMove() {
        List<String> wanted =
                List.of("landSealed: MISFIT", "rollForward", "packToReconcile", "log detached", "log contracted");

        assertThat(passing(Simulation.of(firstSeedThat(reached -> reached.containsAll(wanted)), new Twins()))
                        .reached())
                .containsAll(wanted);
    }

    @Test
    void theStoresInMemoryAnswerAsPostgresDoesInASuspension() {
        List<String> wanted = List.of("log catch_up", "beginSuspension", "resume");

        assertThat(passing(Simulation.of(firstSeedThat(reached -> reached.containsAll(wanted)), new Twins()))
                        .reached())
                .containsAll(wanted);
    }

    private static long firstSeedThat(Predicate<Set<String>> takes) {
        return LongStream.rangeClosed(1, QUICK_SET)
                .filter(seed ->
                        takes.test(Simulation.of(seed, MemoryStores.serial()).reached()))
                .findFirst()
                .orElseThrow();
    }

    private static Simulation passing(Simulation simulation) {
        simulation.failure().ifPresent(failure -> {
            throw failure;
        });
        return simulation;
    }
}
