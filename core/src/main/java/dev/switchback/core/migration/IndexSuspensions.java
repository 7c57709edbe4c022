package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Views;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.gates.SuspendedIndexGate;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.SuspendedLayout;
import dev.switchback.core.state.SuspendedLayout.Stage;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport.Condition;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Takes a layout of an index out when a shard cannot write it, and back once every shard can. No slice's fence moves, and
 * nor does the index's epoch, since either would take a lock that plain SQL waits for.
 */
public final class IndexSuspensions {
    private IndexSuspensions() {}

    static void advance(Draft draft, String name) {
        Index before = draft.state().search().index(name);
        List<LayoutId> written =
                SuspendedIndexGate.written(before).map(IndexLayout::id).toList();
        if (before.suspensions().stream().anyMatch(each -> !written.contains(each.layout()))) {
            draft.emit(new Event.IndexSet(before.withSuspensions(
                    before.suspensions().stream().filter(each -> written.contains(each.layout())))));
        }
        SuspendedIndexGate.written(before)
                .forEach(layout -> advance(draft, draft.state().search().index(name), layout));
    }

    public static List<Blocker> blockers(Index index) {
        return SuspendedIndexGate.written(index)
                .flatMap(layout -> SuspendedIndexGate.blocker(index, layout.id()).stream())
                .toList();
    }

    public static Stream<String> notes(Index index) {
        return SuspendedIndexGate.written(index)
                .filter(layout -> index.isSuspended(layout.id()))
                .map(layout -> layout.concreteIndex() + " is suspended, so " + SuspendedIndexGate.oneCopy(index));
    }

    /** After a recovery of the log: a shard may have taken steps that were lost, and a new suspension is past them all. */
    static Index pastLostSteps(Draft draft, Index index, Epoch epoch) {
        Index next = index;
        for (IndexLayout layout : SuspendedIndexGate.written(index).toList()) {
            if (index.suspension(layout.id()).isPresent()
                    || SuspendedIndexGate.conditions(index, layout.id())
                            .flatMap(Optional::stream)
                            .anyMatch(condition -> condition.epoch().isAfter(Epoch.NONE))) {
                next = suspended(draft, next, layout, epoch, "the controllers' log was restored");
            }
        }
        return next;
    }

    private static void advance(Draft draft, Index index, IndexLayout layout) {
        SuspendedLayout last = index.suspension(layout.id()).orElse(null);
        Optional<String> failure = SuspendedIndexGate.failure(index, layout.id());
        if (last != null && last.stage() == Stage.SUSPENDED) {
            // After a restart in the middle of its copy, a layout is trusted only once the copy has gone on to its end.
            boolean copied =
                    Subject.of(draft.state(), index, layout.id()).mirrors().allMatch(MirrorFacts::copied);
            if (SuspendedIndexGate.conditions(index, layout.id())
                    .allMatch(at(last, each -> each.caughtUp() && (each.trusted() || !copied)))) {
                draft.emit(new Event.IndexSet(index.with(last.lifted(draft.nextEpoch(index.dataset())))));
            }
        } else if (failure.isPresent() && Views.orders(draft.state(), index).maySuspend(layout.id())) {
            Epoch epoch = draft.nextEpoch(index.dataset());
            draft.emit(new Event.IndexSet(suspended(draft, index, layout, epoch, failure.get())));
        } else if (last != null
                && last.stage() == Stage.LIFTED
                && SuspendedIndexGate.conditions(index, layout.id())
                        .limit(1)
                        .allMatch(at(last, first -> !first.barred()))) {
            attach(draft, index, layout, last);
        }
    }

    private static Index suspended(Draft draft, Index index, IndexLayout layout, Epoch epoch, String cause) {
        draft.audit(
                Draft.CONTROLLER,
                "suspend",
                index.name(),
                epoch,
                layout.concreteIndex() + " answers no search, and " + SuspendedIndexGate.oneCopy(index) + ": " + cause);
        return index.with(new SuspendedLayout(layout.id(), Stage.SUSPENDED, epoch, draft.now(), cause, 0));
    }

    private static void attach(Draft draft, Index index, IndexLayout layout, SuspendedLayout lifted) {
        Subject subject = Subject.of(draft.state(), index, layout.id());
        Index next = index.with(lifted.attached(0));
        for (IndexOrders.Attached work : index.staying()) {
            if (work.layout().equals(layout)) {
                boolean unfinished = subject.mirrors().anyMatch(mirror -> mirror.verifiedRound() < work.verifyRound());
                next = index.withWork(work.withRound(work.verifyRound() + 1, work.repair() && unfinished))
                        .with(lifted.attached(work.verifyRound() + 1));
            }
        }
        draft.emit(new Event.IndexSet(next));
        draft.audit(
                Draft.CONTROLLER,
                "attach",
                index.name(),
                lifted.epoch(),
                layout.concreteIndex() + " has caught up, and is written before each acknowledgement again");
    }

    private static Predicate<Optional<Condition>> at(SuspendedLayout step, Predicate<Condition> wanted) {
        return seen -> seen.filter(each -> each.epoch().equals(step.epoch()))
                .filter(wanted)
                .isPresent();
    }
}
