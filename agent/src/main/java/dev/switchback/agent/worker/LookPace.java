package dev.switchback.agent.worker;

import dev.switchback.protocol.orders.AgentReport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Spaces out the looks that nobody has asked for, while they are slow or past the budget. On a machine that is short of processors, the looks
 * of many links would otherwise run back to back, and take most of it from the clients' requests. For one thread.
 */
final class LookPace {
    private static final int RESTS_FOR_A_LOOK = 6;
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);

    /** For a look and its rest together, since contract gives up on a look that has not come within 3 s. */
    private static final Duration LONGEST_TURN = Duration.ofSeconds(2);

    private final LookBudget budget;
    private Duration last = Duration.ZERO;
    private Duration rest = AgentReport.INTERVAL;

    LookPace(LookBudget budget) {
        this.budget = budget;
    }

    /** One slow look may have met a pause, and says nothing of the next. */
    void took(Duration look) {
        Duration usual = Collections.min(List.of(look, last));
        Duration forItsTime = Collections.min(List.of(usual.multipliedBy(RESTS_FOR_A_LOOK), LONGEST_REST));
        Duration wanted = Collections.min(
                List.of(Collections.max(List.of(forItsTime, budget.spend())), LONGEST_TURN.minus(look)));
        rest = Collections.max(List.of(wanted, AgentReport.INTERVAL));
        last = look;
    }

    Duration rest() {
        return rest;
    }

    /** By how much that is longer than usual. */
    Duration extraRest() {
        return rest.minus(AgentReport.INTERVAL);
    }
}
