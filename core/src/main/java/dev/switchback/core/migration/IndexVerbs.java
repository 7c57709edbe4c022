package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Next;
import dev.switchback.core.state.Dataset;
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
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.spec.WhenDown;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Releasing an index, and finding the one that a command names. */
public final class IndexVerbs {
    private IndexVerbs() {}

    /** {@code detach} gives up on clearing the store, also once the release has begun. */
    public static Outcome release(Draft draft, String name, boolean detach) {
        Index index = draft.state().search().indexes().get(name);
        if (index == null) {
            if (!wasReleased(draft.state(), name)) {
                throw Checks.unknown("index", name);
            }
            return Outcome.alreadySo("index " + name + " is already released", Epoch.NONE);
        }
        String left = "; what it has in store " + index.store() + " is left as it is";
        if (detach && IndexRecovery.isHalted(draft.state(), draft.state().dataset(index.dataset()))) {
            return Outcome.changed("releasing index " + name + left, IndexRecovery.giveUp(draft, index));
        }
        if (index.migration() != null) {
            throw migrating(index);
        }
        IndexOrders.Attached own = index.own();
        if (own == null) {
            Index next = detach ? index.withLeaving(index.leaving().stream().map(Leaving::unawaited)) : index;
            return set(draft, next, "index " + name + " is being released" + (detach ? left : ""));
        }
        Route served = index.served();
        // The stable alias stays where it is, also if a switch away from that layout never finished.
        Stream<Leaving> others = index.leaving().stream()
                .map(other -> new Leaving(
                        other.layout(),
                        null,
                        other.kept()
                                || (served != null
                                        && served.authority()
                                                .equals(other.layout().id())),
                        !detach,
                        other.step()));
        Index emptied = index.withOwn(null)
                .withLeaving(others)
                .sendingOut(new Leaving(own.layout(), null, true, !detach, Leaving.Step.ATTACHED));
        return Outcome.changed(
                "releasing index " + name
                        + (detach ? left : "; " + own.layout().concreteIndex() + " stays, and is no longer written"),
                IndexSteps.unattach(draft, emptied));
    }

    /** The audit log tells a repeated command from a mistyped name. */
    static boolean wasReleased(State state, String name) {
        return state.audit().has(name, IndexSteps.RELEASED);
    }

    /** In a move no write waits for an index, so it must have one layout, which may be suspended. */
    static void requireAbleToFollow(State state, Dataset dataset) {
        for (Index index : state.search().indexesOf(dataset.name())) {
            IndexOrders.Attached own = index.own();
            if (index.migration() != null) {
                throw migrating(index);
            } else if (own == null) {
                throw releasing(index);
            } else if (own.layout().plan().whenDown() == WhenDown.WAIT) {
                throw ProblemException.refused(
                        "dataset_indexed",
                        "the index " + index.name() + " has when_down: wait, and in a move no write waits for an index",
                        "rebuild it with when_down: suspend");
            } else if (!index.leavingAt(Leaving.Step.ATTACHED).isEmpty()) {
                throw ProblemException.refused(
                        "dataset_indexed",
                        "searches of index " + index.name() + " have yet to leave its other layout",
                        "wait; see: switchback status " + index.name());
            }
        }
    }

    static void refuseIfIndexed(State state, Dataset dataset, String because) {
        Gates.require(state.search().indexesOf(dataset.name()).stream()
                .map(index -> Blocker.of(
                        "dataset_indexed",
                        dataset.name() + " has the index " + index.name() + ", " + because,
                        "first run: " + Next.releaseIndex(index.name(), false)))
                .toList());
    }

    /** The layouts that {@code verify} and {@code status} mean by an index's own name: those with a whole copy, or a first one. */
    public static List<IndexOrders.Attached> complete(State state, Index index) {
        return index.staying().stream()
                .filter(work -> index.own() == null
                        || work.equals(index.own())
                        || Subject.of(state, index).mirrors().allMatch(MirrorFacts::copied))
                .toList();
    }

    /** The rebuild whose work was changed by a command that named its index. */
    public static Optional<String> rebuildSteered(State before, State after, String named) {
        Function<State, Optional<IndexMigration>> rebuild = state ->
                Optional.ofNullable(state.search().indexes().get(named)).map(Index::migration);
        return rebuild.apply(after)
                .filter(now -> !now.name().equals(named))
                .filter(now -> rebuild.apply(before)
                        .filter(was -> !was.work().equals(now.work()))
                        .isPresent())
                .map(IndexMigration::name);
    }

    /** The index on which this migration runs. */
    static Index running(State state, String name) {
        Optional<Index> running = state.search().migrating(name);
        if (running.isPresent()) {
            return running.get();
        }
        EndedIndexMigration ended = state.search().ended().get(name);
        if (ended != null) {
            throw ended.contracted()
                    ? ProblemException.refused(
                            "contracted",
                            name + " has ended, and its layout now belongs to index "
                                    + ended.plan().index(),
                            "verify or repair it under that name; to change it, start a new migration")
                    : Migrations.rolledBack(name);
        }
        IndexMigration migration = state.search().index(name).migration();
        throw ProblemException.refused(
                "not_a_migration",
                name + " is an index, and this command takes a migration",
                migration == null ? "start a plan that rebuilds it" : "name its migration, " + migration.name());
    }

    static void refuseIfDetached(Index index) {
        if (index.running().detached()) {
            Gates.require(List.of(detached(index)));
        }
    }

    public static Blocker detached(Index index) {
        return Blocker.of(
                "detached",
                "the new layout of index " + index.name() + " is detached, and no longer written",
                "to build it afresh, run: switchback start FILE; to give it up: switchback rollback --all "
                        + index.running().name());
    }

    static ProblemException migrating(Index index) {
        String migration = index.running().name();
        return ProblemException.refused(
                "migration_running",
                "migration " + migration + " is running on index " + index.name(),
                "finish it, or run: switchback rollback --all " + migration + " (with --detach if the store is gone)");
    }

    static ProblemException releasing(Index index) {
        return ProblemException.refused(
                "index_releasing",
                "index " + index.name() + " is still being released",
                "run: switchback status " + index.name());
    }

    static Outcome set(Draft draft, Index next, String message) {
        Epoch epoch = draft.state().dataset(next.dataset()).epoch();
        if (next.equals(draft.state().search().index(next.name()))) {
            return Outcome.alreadySo(message, epoch);
        }
        draft.emit(new Event.IndexSet(next));
        return Outcome.changed(message, epoch);
    }
}
