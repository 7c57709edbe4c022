package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.gates.SuspendedIndexGate;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.EndedIndexMigration;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexMigration;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Cutover, rollback and contract of an index's migration, behind the gates that tables have. */
public final class Rebuilds {
    private Rebuilds() {}

    static Outcome cutover(Draft draft, Command.Cutover command) {

        return beforeContract(draft.state(), command.migration(), index -> {
            if (command.percent() < 100) {
                throw ProblemException.refused(
                        "no_canary",
                        "the searches of an index switch all at once",
                        "judge the new layout with: switchback compare " + command.migration()
                                + " FILE; then leave --percent out");
            }
            if (index.cutOver()) {
                return IndexVerbs.set(draft, index, "searches of " + index.name() + " are already cut over");
            }
            // It calls off a rollback that waits for a suspended layout, which may never come back.
            // An agent that has started since then reports no layout as serving.
            Route wanted = index.serving();
            Index judged =
                    wanted != null && index.isSuspended(wanted.authority()) ? index.withServing(index.served()) : index;
            Gates.require(Gates.cutover(draft.state(), Subject.of(draft.state(), judged), _ -> true));
            return Outcome.changed(
                    "switching searches of " + index.name() + " to layout " + command.migration(),
                    IndexSteps.switchTo(draft, index, index.running().layoutId()));
        });
    }

    static Outcome contract(Draft draft, Index index, String message) {
        Leaving old = leaving(
                Objects.requireNonNull(index.own()).layout(), index.running().name(), true);
        String stays = old.kept()
                ? ". " + old.layout().concreteIndex() + " was adopted, so it stays in the store, closed"
                : "";
        return Outcome.changed(message + stays, endWithout(draft, index, old, true));
    }

    static Outcome leaveOldStore(Draft draft, String name) {
        EndedIndexMigration ended = draft.state().search().ended().get(name);
        if (ended == null || !ended.contracted()) {
            throw ProblemException.refused(
                    "not_clearing",
                    name + " is not dropping the old layout of index "
                            + IndexVerbs.running(draft.state(), name).name() + ", which it does last in its contract",
                    "run: switchback status " + name);
        }
        return stopAwaiting(draft, ended);
    }

    static Outcome rollback(Draft draft, Command.Rollback command) {
        String name = command.migration();
        EndedIndexMigration ended = draft.state().search().ended().get(name);
        if (ended != null && !ended.contracted()) {
            return command.detach() ? stopAwaiting(draft, ended) : alreadyEnded(ended);
        }
        Index index = IndexVerbs.running(draft.state(), name);
        IndexOrders.Attached own = index.own();
        if (own == null) {
            return removeFirst(draft, index, command);
        }
        String back =
                "searches of " + index.name() + " go to layout " + own.layout().name();
        boolean switching = index.cutOver();
        String lost = lostByRollback(draft.state(), index).map("; "::concat).orElse("");
        if (switching || (!index.switched() && !index.running().detached())) {
            refuseIfOldIsSuspended(index, own, command);
        }
        if (switching && !command.detach()) {
            Gates.require(leftBehind(draft.state(), index));
        }
        if (switching) {
            Epoch epoch = IndexSteps.switchTo(draft, index, own.layout().id());
            if (!command.all() && !command.detach()) {
                String when = index.isSuspended(own.layout().id()) ? ", once it is no longer suspended" : "";
                return Outcome.changed("rolling back; " + back + when + lost, epoch);
            }
            index = draft.state().search().index(index.name());
        }
        IndexMigration migration = index.running();
        if (!command.all() && (!command.detach() || migration.detached())) {
            return IndexVerbs.set(
                    draft, index, back + (migration.detached() ? ", and " + name + " is detached" : "") + lost);
        }
        boolean awaited = command.all() && !command.detach();
        Index next = migration.detached()
                ? index.withLeaving(index.leaving().stream()
                        .map(layout -> name.equals(layout.migration()) ? layout.withAwaited(awaited) : layout))
                : index.sendingOut(leaving(migration.work().layout(), name, awaited));
        return command.all()
                ? IndexVerbs.set(
                        draft,
                        IndexSteps.end(draft, next, false),
                        "rolling back " + name + ", and removing its layout" + lost)
                : IndexVerbs.set(
                        draft,
                        next.withMigration(new IndexMigration(migration.work(), true, null, null)),
                        "detaching the layout of " + name + "; " + back + lost);
    }

    /**
     * A plain rollback waits for the old layout, and the new one answers meanwhile. Only giving that one up is refused. A detach
     * from a cluster that has gone takes nothing from searches, and the fence stays closed until the old layout is whole.
     */
    private static void refuseIfOldIsSuspended(Index index, IndexOrders.Attached old, Command.Rollback command) {
        if (command.detach() ? !index.isSuspended(index.running().layoutId()) : command.all()) {
            Gates.require(SuspendedIndexGate.blocker(index, old.layout().id()).stream()
                    .toList());
        }
    }

    /** With no layout to go back to, the index goes too. A detach is then a removal that does not wait for the store. */
    private static Outcome removeFirst(Draft draft, Index index, Command.Rollback command) {
        String name = command.migration();
        if (!command.all() && !command.detach()) {
            throw firstLayout(index, "to remove it, run: switchback rollback --all " + name);
        }
        Leaving only = leaving(index.running().work().layout(), name, !command.detach());
        return Outcome.changed(
                "rolling back " + name + ", and removing index " + index.name() + ", which has no other layout"
                        + (command.detach() ? "; what it has in store " + index.store() + " is left as it is" : ""),
                endWithout(draft, index, only, false));
    }

    /** Ends the migration under the epoch that stops the writes to a layout which searches no longer need. */
    private static Epoch endWithout(Draft draft, Index index, Leaving layout, boolean contracted) {
        Epoch epoch = IndexSteps.unattach(draft, index.sendingOut(layout));
        draft.emit(
                new Event.IndexSet(IndexSteps.end(draft, draft.state().search().index(index.name()), contracted)));
        return epoch;
    }

    private static Outcome stopAwaiting(Draft draft, EndedIndexMigration ended) {
        String name = ended.plan().migration();
        return draft.state()
                .search()
                .clearing(name)
                .map(index -> IndexVerbs.set(
                        draft,
                        index.withLeaving(index.leaving().stream()
                                .map(layout -> name.equals(layout.migration()) ? layout.unawaited() : layout)),
                        name + " no longer waits for store " + index.store() + " to remove a layout"))
                .orElseGet(() -> alreadyEnded(ended));
    }

    private static Outcome alreadyEnded(EndedIndexMigration ended) {
        return Outcome.alreadySo(
                ended.plan().migration() + " is already " + (ended.contracted() ? "contracted" : "rolled back"),
                ended.epoch());
    }

    /** Switchback drops no index that it did not create. */
    private static Leaving leaving(IndexLayout layout, String migration, boolean awaited) {
        return new Leaving(layout, migration, layout.design().adopted() != null, awaited, Leaving.Step.ATTACHED);
    }

    static Outcome beforeContract(State state, String name, Function<Index, Outcome> step) {
        EndedIndexMigration ended = state.search().ended().get(name);
        if (ended != null && ended.contracted()) {
            return alreadyEnded(ended);
        }
        Index index = IndexVerbs.running(state, name);
        if (index.own() == null) {
            throw firstLayout(index, "run: switchback status " + name);
        }
        IndexVerbs.refuseIfDetached(index);
        return step.apply(index);
    }

    private static ProblemException firstLayout(Index index, String next) {
        return ProblemException.refused(
                "first_layout",
                index.running().name() + " adds the first layout of index " + index.name()
                        + ", which serves by itself once it is verified",
                next);
    }

    /** What searches have only from the new layout, by a change that its plan did not make. */
    public static List<Blocker> leftBehind(State state, Index index) {
        Subject old = Subject.of(
                state, index, Objects.requireNonNull(index.own()).layout().id());
        return old.mirrors()
                .flatMap(mirror -> mirror.cutoverBlockers().stream())
                .distinct()
                .toList();
    }

    /** Names the records that the old layout cannot hold. They stop no rollback, since PostgreSQL has them whole. */
    public static Optional<String> lostByRollback(State state, Index index) {
        IndexOrders.Attached own = index.own();
        if (own == null) {
            return Optional.empty();
        }
        return Gates.faults(Subject.of(state, index, own.layout().id()), _ -> true).stream()
                .filter(fault -> fault.code().equals("misfits"))
                .findFirst()
                .map(misfits -> "after a rollback, searches do not find the records that layout "
                        + own.layout().name()
                        + " cannot hold, until they are corrected: " + ShardBlockers.names(misfits.keys())
                        + " (see: switchback status " + index.name() + ")");
    }
}
