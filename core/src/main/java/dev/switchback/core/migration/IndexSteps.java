package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.gates.Ladder;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedIndexMigration;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexMigration;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.Migration;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.Feeders;
import dev.switchback.protocol.search.IndexOrders;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The steps of an index that follow from reports, with no command. Their order keeps searches right: off a layout
 * first, then its writes stop, and only then does the store remove it.
 */
public final class IndexSteps {
    public static final String RELEASED = "index_released";

    private IndexSteps() {}

    /** Takes each index past any step that it has reached. A report may bring it there, and so may a command. */
    public static void advance(Draft draft) {
        for (String name : draft.state().search().indexes().keySet()) {
            Supplier<Index> index = () -> draft.state().search().index(name);
            String dataset = index.get().dataset();
            if (!draft.state().dataset(dataset).logIsBehind() && !Recoveries.awaits(draft.state(), dataset)) {
                IndexSuspensions.advance(draft, name);
                finishSwitch(draft, index.get());
                serveFirst(draft, index.get());
                stopWriting(draft, index.get());
                remove(draft, index.get());
            }
        }
    }

    /**
     * A restore takes a shard's count of looks back. New orders tell the looks at the readmitted server from earlier
     * ones, and hold the gates until it has shown what it still has.
     */
    static void afterReadmit(Draft draft, Dataset dataset, Epoch epoch) {
        draft.state()
                .search()
                .indexesOf(dataset.name())
                .forEach(index -> draft.emit(new Event.IndexSet(index.withEpoch(epoch))));
    }

    /** Once a move's contract has been committed, its new store feeds the indexes. */
    static void afterContract(Draft draft, String name, Epoch epoch) {
        Feeders feeders = draft.state().dataset(name).feeders();
        if (feeders.areNew()) {
            for (Index index : draft.state().search().indexesOf(name)) {
                draft.emit(new Event.IndexSet(index.fedBy(feeders.slicing().shards(), epoch)));
            }
        }
    }

    /** Commits the intent that searches go to this layout. It may overtake an unreported one. */
    static Epoch switchTo(Draft draft, Index index, LayoutId layout) {
        Epoch epoch = draft.nextEpoch(index.dataset());
        IndexMigration migration = index.running();
        draft.emit(new Event.IndexSet(index.withServing(new Route(epoch, layout))
                .withMigration(migration.withHandoff(
                        Migration.Handoff.intended(epoch, layout.equals(migration.layoutId()))))));
        return epoch;
    }

    /** Stores the index, with its leaving layouts out of the orders. */
    static Epoch unattach(Draft draft, Index index) {
        Epoch epoch = draft.nextEpoch(index.dataset());
        draft.emit(new Event.IndexSet(
                index.withEpoch(epoch).withLeaving(moved(index, Leaving.Step.ATTACHED, Leaving.Step.UNATTACHED))));
        return epoch;
    }

    /** Records the end of the index's migration, and returns the index without it, for the caller to store. */
    static Index end(Draft draft, Index index, boolean contracted) {
        IndexOrders.Attached work = index.running().work();
        Epoch epoch = draft.state().dataset(index.dataset()).epoch();
        draft.emit(new Event.IndexMigrationEnded(
                new EndedIndexMigration(work.layout().plan(), contracted, epoch, work.throttle())));
        Index next = index.withMigration(null);
        return contracted ? next.withOwn(work.withPaused(false)) : next;
    }

    private static void finishSwitch(Draft draft, Index index) {
        Migration.Handoff handoff =
                index.migration() == null ? null : index.running().handoff();
        if (handoff == null || handoff.reportedAt() != null || !index.switched()) {
            return;
        }
        IndexMigration migration = index.running();
        if (index.own() == null) {
            draft.emit(new Event.IndexSet(end(draft, index, true)));
            note(
                    draft,
                    index,
                    "contracted",
                    migration.name(),
                    "index " + index.name() + " serves from its first layout");
        } else {
            Migration.Handoff reported = handoff.reported(draft.now(), migration.verifyRound());
            draft.emit(new Event.IndexSet(index.withMigration(migration.withHandoff(reported))));
            Milestones.noteHandoff(draft, Subject.of(draft.state(), index), handoff);
        }
    }

    private static void serveFirst(Draft draft, Index index) {
        if (index.own() == null
                && index.migration() != null
                && index.serving() == null
                && new Ladder(Subject.of(draft.state(), index)).phase() == MigrationStatus.Phase.VERIFIED) {
            switchTo(draft, index, index.running().layoutId());
            note(draft, index, "cutover", index.running().name(), "opening index " + index.name() + " for searches");
        }
    }

    private static void stopWriting(Draft draft, Index index) {
        if (index.switched() && !index.leavingAt(Leaving.Step.ATTACHED).isEmpty()) {
            unattach(draft, index);
        }
    }

    private static void remove(Draft draft, Index index) {
        Dataset dataset = draft.state().dataset(index.dataset());
        // A shard that has lost our schema writes no layout, and must not bar the way to a release.
        boolean reported = dataset.shards().stream()
                .allMatch(shard -> index.reported(dataset.feederOf(shard)) || dataset.lostSchema(shard));
        List<LayoutId> removed = index.seen().getFirst().facts().removed();
        List<Leaving> gone = index.leavingAt(Leaving.Step.REMOVABLE).stream()
                .filter(layout -> removed.contains(layout.layout().id()))
                .toList();
        Index next = index.withLeaving(
                (reported ? moved(index, Leaving.Step.UNATTACHED, Leaving.Step.REMOVABLE) : index.leaving().stream())
                        .filter(layout -> !gone.contains(layout)));
        if (!next.equals(index)) {
            draft.emit(new Event.IndexSet(next));
        }
        if (reported) {
            index.leavingAt(Leaving.Step.UNATTACHED)
                    .forEach(layout -> note(draft, index, "detached", layout, "is no longer written"));
        }
        gone.forEach(layout -> note(
                draft,
                index,
                layout.kept() ? "layout_left" : "layout_dropped",
                layout,
                layout.kept() ? "stays in store " + index.store() : "is dropped"));
        if (next.releasing() && reported && next.leaving().stream().noneMatch(Leaving::awaited)) {
            draft.emit(new Event.IndexReleased(index.name()));
            String left = next.leaving().stream()
                    .map(layout -> layout.layout().concreteIndex())
                    .collect(Collectors.joining(", "));
            note(
                    draft,
                    index,
                    RELEASED,
                    index.name(),
                    "no shard holds anything of it"
                            + (left.isEmpty() ? "" : "; not cleared in store " + index.store() + ": " + left));
        }
    }

    private static Stream<Leaving> moved(Index index, Leaving.Step from, Leaving.Step to) {
        return index.leaving().stream().map(layout -> layout.step() == from ? layout.at(to) : layout);
    }

    private static void note(Draft draft, Index index, String action, Leaving layout, String detail) {
        note(
                draft,
                index,
                action,
                Objects.requireNonNullElse(layout.migration(), index.name()),
                layout.layout().concreteIndex() + " " + detail);
    }

    private static void note(Draft draft, Index index, String action, String subject, String detail) {
        draft.audit(
                Draft.CONTROLLER,
                action,
                subject,
                draft.state().dataset(index.dataset()).epoch(),
                detail);
    }
}
