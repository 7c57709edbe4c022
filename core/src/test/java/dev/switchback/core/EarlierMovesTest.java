package dev.switchback.core;

import static dev.switchback.core.MoveScenario.MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlierMovesTest {
    private static final List<Blocker> EARLIER = List.of(Blocker.of(Blocker.EARLIER_RELEASE, "0.5 began it", ""));

    private final MoveScenario move = MoveScenario.verified();

    @Test
    void itIsDrainedAndDetachedOnceEveryLinkHasSaidSo() {
        move.run(new Command.Cutover(MOVE, 100)).settle();
        move.links().getFirst().faults = EARLIER;
        assertThat(move.settle().rules.actions()).doesNotContain("given_back");

        move.links().forEach(link -> link.faults = EARLIER);

        assertThat(move.settle().rules.actions()).containsOnlyOnce("given_back");
        MigrationOrders orders = move.rules.orders().migration();
        assertThat(orders.stage()).isEqualTo(MigrationOrders.Stage.DETACHED);
        assertThat(orders.move().drainFirst()).isTrue();
    }

    @Test
    void anOldServerThatHasRestartedIsReadmittedFirst() {
        move.links().forEach(link -> link.faults = EARLIER);

        move.restart(move.links().getFirst().old).settle();

        assertThat(move.rules.actions())
                .containsSubsequence("readmit", "given_back")
                .doesNotContain("detach_lifted");
    }
}
