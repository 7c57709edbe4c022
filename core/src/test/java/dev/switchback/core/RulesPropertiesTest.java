package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.state.Event;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.statistics.Statistics;
import net.jqwik.api.statistics.StatisticsReport;

class RulesPropertiesTest {
    private static final int STEPS = 600;

    /** {@link Simulation} and {@link Invariants} check safety at each step; this adds that work always ends. */
    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF, edgeCases = EdgeCasesMode.NONE)
    @StatisticsReport(onFailureOnly = true)
    void noScheduleBreaksARuleOrLeavesWorkStuck(@ForAll long seed) {
        Simulation simulation = new Simulation(seed);
        IntStream.range(0, STEPS).forEach(_ -> simulation.step());
        simulation.finish();

        ClusterStatus status =
                simulation.scenario.pass(Duration.ofDays(10)).statuses().cluster(null);
        assertThat(status.datasets())
                .noneMatch(dataset -> dataset.busy() || !dataset.blockers().isEmpty());
        assertThat(status.migrations()).noneMatch(MigrationStatus::busy);
        requireCoverage(Simulation.Branch.values(), simulation.reached);
    }

    @Property(tries = 200, seed = "3", shrinking = ShrinkingMode.OFF, edgeCases = EdgeCasesMode.NONE)
    @StatisticsReport(onFailureOnly = true)
    void noScheduleOfAMoveBreaksARuleOrLeavesWorkStuck(@ForAll long seed) {
        MoveSimulation simulation = new MoveSimulation(seed);
        IntStream.range(0, 2 * STEPS).forEach(_ -> simulation.step());
        simulation.finish();

        Scenario rules = simulation.world.rules;
        assertThat(rules.statuses().cluster(null).migrations()).noneMatch(MigrationStatus::busy);
        assertThat(rules.state.dataset(Scenario.DATASET).shards()).allMatch(ShardRecord::reported);
        assertThat(rules.orders().leftovers()).isNull();
        assertThat(State.EMPTY.apply(stored(rules.log)))
                .isEqualTo(rules.state)
                .isEqualTo(Json.read(Json.bytes(rules.state), State.class));
        requireCoverage(MoveSimulation.Branch.values(), simulation.reached);
    }

    @Property(tries = 60, seed = "4", shrinking = ShrinkingMode.OFF, edgeCases = EdgeCasesMode.NONE)
    @StatisticsReport(onFailureOnly = true)
    void noScheduleOfAnIndexBesideTablesBreaksARuleOrLeavesEitherStuck(@ForAll long seed) {
        IndexSimulation simulation = new IndexSimulation(seed);
        IntStream.range(0, 3 * STEPS).forEach(_ -> simulation.step());
        simulation.finish();

        Scenario rules = simulation.world.rules;
        assertThat(State.EMPTY.apply(stored(rules.log)))
                .isEqualTo(rules.state)
                .isEqualTo(Json.read(Json.bytes(rules.state), State.class));
        requireCoverage(IndexSimulation.Branch.values(), simulation.reached);
    }

    @Property(tries = 30, seed = "2", shrinking = ShrinkingMode.OFF, edgeCases = EdgeCasesMode.NONE)
    void aStoredSnapshotAndTheStoredLogAfterItGiveTheSameState(@ForAll long seed) {
        Simulation simulation = new Simulation(seed);
        IntStream.range(0, Math.floorMod(seed, STEPS)).forEach(_ -> simulation.step());
        State snapshot = Json.read(Json.bytes(simulation.scenario.state), State.class);
        int covered = simulation.scenario.log.size();
        IntStream.range(0, STEPS).forEach(_ -> simulation.step());

        List<Event> log = stored(simulation.scenario.log);

        assertThat(State.EMPTY.apply(log)).isEqualTo(simulation.scenario.state);
        assertThat(snapshot.apply(log.subList(covered, log.size()))).isEqualTo(simulation.scenario.state);
    }

    private static List<Event> stored(List<Event> log) {
        return log.stream()
                .map(event -> Json.read(Json.bytes(event), Event.class))
                .toList();
    }

    private static <B extends Enum<B>> void requireCoverage(B[] branches, Set<B> reached) {
        for (B branch : branches) {
            Statistics.label(branch.name())
                    .collect(reached.contains(branch))
                    .coverage(coverage -> coverage.check(true).count(runs -> runs >= 3));
        }
    }
}
