package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.DirectSql;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move keeps what its plan chose about SQL that bypasses the port. */
class DirectSqlTest {
    @Test
    void byDefaultItIsRefusedAndALaterPlanMayOnlyDeclareMoreWritersGone() {
        MoveScenario move = MoveScenario.verified();

        assertThat(isPortOnly(move)).isTrue();
        assertThat(move.rules
                        .reply(start(new DirectSql(false, List.of("payroll"))))
                        .changed())
                .isFalse();
        assertThat(move.rules.refusal(start(DirectSql.ALLOWED))).containsExactly("plan_differs");
    }

    @Test
    void aMoveThatAllowsItStillFitsAFileThatSaysNothing() {
        MoveScenario move = MoveScenario.adopted().run(start(DirectSql.ALLOWED)).settle();

        assertThat(move.rules.reply(MoveScenario.START).changed()).isFalse();
        assertThat(isPortOnly(move)).isFalse();
    }

    private static boolean isPortOnly(MoveScenario move) {
        return move.rules.orders().migration().move().design().portOnly();
    }

    private static Command start(DirectSql terms) {
        return new Command.Start(
                MoveScenario.plan(MoveScenario.MOVE, MoveScenario.LEAVE.name(), null, null)
                        .withDirectSql(terms),
                Throttle.DEFAULT,
                false,
                MoveScenario.LEAVE);
    }
}
