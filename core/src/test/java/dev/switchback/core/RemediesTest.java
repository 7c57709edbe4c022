package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Ladder;
import dev.switchback.core.migration.NewPartitions;
import dev.switchback.core.query.Next;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Remedies;
import dev.switchback.protocol.operator.Command;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the controllers make of the remedy that a store gives with its fault. */
class RemediesTest {
    private static final Blocker GAINED =
            Blocker.of("schema_changed", "bills gained the partition bills_2", Remedies.AMENDED_UNASKED);

    @Test
    void theAdvisedRepairStartsFromTheLayoutThatWasWrittenPastOurTriggers() {
        assertThat(advice("run repair")).contains("repair split");
        assertThat(advice("run repair", Remedies.REPAIR_FROM_OLD)).contains("repair --from old split");
        assertThat(advice(Remedies.REPAIR_FROM_NEW)).contains("repair --from new split");
        assertThat(advice(Remedies.REPAIR_FROM_OLD, Remedies.REPAIR_FROM_NEW)).isEmpty();
        assertThat(advice(Remedies.REPAIR_FROM_EITHER)).isEmpty();
    }

    @Test
    void newPartitionsAreUrgentOnceEveryLinkHasThem() {
        MoveScenario move = MoveScenario.cutOver();
        assertThat(found(move)).isEmpty();

        move.links().getFirst().faults = List.of(GAINED);
        assertThat(found(move)).extracting(NewPartitions::urgent).containsExactly(false);

        move.links().forEach(link -> link.faults = List.of(GAINED));
        assertThat(found(move)).extracting(NewPartitions::urgent).containsExactly(true);
    }

    @Test
    void anyOtherChangeLeavesTheAmendmentToTheOperator() {
        MoveScenario move = MoveScenario.cutOver();
        move.links().forEach(link -> link.faults = List.of(GAINED));
        move.links().getLast().faults =
                List.of(Blocker.of("schema_changed", "bills lost the index by_day", "run amend"));

        assertThat(found(move)).isEmpty();
    }

    @Test
    void aRollbackThatWaitsForThemDoesNotBarTheirAmendment() {
        MoveScenario move = MoveScenario.cutOver();
        move.links().getFirst().faults = List.of(GAINED);
        move.report().run(MoveScenario.ROLLBACK);

        NewPartitions found = NewPartitions.in(move.rules.state).getFirst();

        assertThat(found.urgent()).isTrue();
        assertThat(found.amend("1").command()).isEqualTo(new Command.Amend(MoveScenario.MOVE, null));
        assertThat(move.rules.input(new Input.Operate(found.amend("1"), null)))
                .isInstanceOf(Outcome.InspectAmendment.class);
    }

    private static List<NewPartitions> found(MoveScenario move) {
        return NewPartitions.in(move.report().rules.state);
    }

    private static Optional<String> advice(String... remedies) {
        return Ladder.remedy(
                        "split",
                        Stream.of(remedies)
                                .map(next -> Blocker.of("differences", "they differ", next))
                                .toList())
                .map(Next::words);
    }
}
