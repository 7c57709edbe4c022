package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.NameRules;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.PortSessions;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a verb names, with the part of each verb that differs between tables and indexes. {@link Verbs} has the rest. */
sealed interface Target permits TableTarget, IndexTarget {
    static Target named(Draft draft, String name) {
        return NameRules.isOfSearch(draft.state(), name) ? new IndexTarget(draft, name) : new TableTarget(draft, name);
    }

    Outcome setPaused(boolean paused, String message);

    Outcome changeThrottle(UnaryOperator<Throttle> change, Function<Throttle, String> message);

    /** The message is given the round's number. */
    Outcome beginRound(MigrationOrders.@Nullable RepairSource repair, LongFunction<String> message);

    /** What a repair takes as right, in words. */
    String sourceOf(MigrationOrders.RepairSource repair);

    /** Takes a step towards contract, which is already so once contract has been committed. */
    Outcome beforeContract(Function<Subject, Outcome> step);

    /** For when the gate has let it through, as is the next. */
    Outcome approve(String message);

    Outcome contract(String message);

    Outcome cutover(Command.Cutover command, PortSessions sessions);

    Outcome rollback(Command.Rollback command, List<Integer> unseen);

    Outcome leaveOldStore(List<Integer> unreachable);
}
