package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Checks;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.State;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.protocol.search.IndexOrders;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A migration of a search index or, for the verbs from pause to repair, the index itself. */
record IndexTarget(Draft draft, String name) implements Target {
    @Override
    public Outcome setPaused(boolean paused, String message) {
        return change(work -> work.withPaused(paused), _ -> message);
    }

    @Override
    public Outcome changeThrottle(UnaryOperator<Throttle> change, Function<Throttle, String> message) {
        return change(work -> work.withThrottle(change.apply(work.throttle())), work -> message.apply(work.throttle()));
    }

    @Override
    public Outcome beginRound(MigrationOrders.@Nullable RepairSource repair, LongFunction<String> message) {
        Checks.require(
                repair == null || repair == MigrationOrders.RepairSource.AUTHORITY,
                "bad_value",
                "an index is always repaired from the records, so leave --from out");
        draft.state().search().migrating(name).ifPresent(IndexVerbs::refuseIfDetached);
        return change(
                work -> work.withRound(work.verifyRound() + 1, repair != null),
                work -> message.apply(work.verifyRound()));
    }

    @Override
    public String sourceOf(MigrationOrders.RepairSource repair) {
        return "the records";
    }

    @Override
    public Outcome beforeContract(Function<Subject, Outcome> step) {
        return Rebuilds.beforeContract(draft.state(), name, index -> step.apply(Subject.of(draft.state(), index)));
    }

    @Override
    public Outcome approve(String message) {
        Index index = IndexVerbs.running(draft.state(), name);
        return IndexVerbs.set(draft, index.withMigration(index.running().withApproval()), message);
    }

    @Override
    public Outcome contract(String message) {
        return Rebuilds.contract(draft, IndexVerbs.running(draft.state(), name), message);
    }

    @Override
    public Outcome cutover(Command.Cutover command, PortSessions sessions) {
        return Rebuilds.cutover(draft, command);
    }

    @Override
    public Outcome rollback(Command.Rollback command, List<Integer> unseen) {
        return Rebuilds.rollback(draft, command);
    }

    @Override
    public Outcome leaveOldStore(List<Integer> unreachable) {
        return Rebuilds.leaveOldStore(draft, name);
    }

    /** Changes the work on a migration's layout or, given an index's name, on each of its complete layouts. */
    private Outcome change(UnaryOperator<IndexOrders.Attached> change, Function<IndexOrders.Attached, String> message) {
        State state = draft.state();
        boolean byIndex = state.search().migrating(name).isEmpty()
                && state.search().indexes().containsKey(name);
        Index index = byIndex ? state.search().index(name) : IndexVerbs.running(state, name);
        if (index.releasing()) {
            throw IndexVerbs.releasing(index);
        }
        List<IndexOrders.Attached> chosen = byIndex
                ? IndexVerbs.complete(state, index)
                : List.of(index.running().work());
        Index next = index;
        for (IndexOrders.Attached work : chosen) {
            next = next.withWork(change.apply(work));
        }
        return IndexVerbs.set(draft, next, message.apply(change.apply(chosen.getFirst())));
    }
}
