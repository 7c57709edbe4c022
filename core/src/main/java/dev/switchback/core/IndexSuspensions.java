package dev.switchback.core;

import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.SuspendedLayout;
import dev.switchback.core.state.SuspendedLayout.Stage;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport.Condition;
import dev.switchback.protocol.spec.WhenDown;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Takes a layout of an index out when a shard cannot write it, and back once every shard can. No slice's fence moves, and
 * nor does the index's epoch, since either would take a lock that plain SQL waits for.
 */
final class IndexSuspensions {
    private IndexSuspensions() {}

    static void advance(Draft draft, String name) {
        Index before = draft.state().search().index(name);
        List<LayoutId> written = written(before).map(IndexLayout::id).toList();
        if (before.suspensions().stream().anyMatch(each -> !written.contains(each.layout()))) {
            draft.emit(new Event.IndexSet(before.withSuspensions(
                    before.suspensions().stream().filter(each -> written.contains(each.layout())))));
        }
        written(before).forEach(layout -> advance(draft, draft.state().search().index(name), layout));
    }

    /** What keeps every step from leading to this layout, until it has every acknowledged write. */
    static Optional<Blocker> blocker(Index index, LayoutId id) {
        return written(index)
                .filter(layout -> layout.id().equals(id) && index.isSuspended(id))
                .findFirst()
                .map(layout -> Blocker.of(
                        WhenDown.SUSPENDED,
                        "layout " + layout.name() + " of index " + index.name()
                                + " is suspended, so it answers no search, and "
                                + oneCopy(index) + ": "
                                + failure(index, id)
                                        .or(() -> index.suspension(id).map(SuspendedLayout::cause))
                                        .orElseThrow(),
                        failure(index, id).isPresent()
                                ? "mend it, or store " + index.store() + "; it then catches up and is verified unaided"
                                : "wait for it to catch up, which needs every shard and every agent to reach store "
                                        + index.store()));
    }

    static List<Blocker> blockers(Index index) {
        return written(index)
                .flatMap(layout -> blocker(index, layout.id()).stream())
                .toList();
    }

    static Stream<String> notes(Index index) {
        return written(index)
                .filter(layout -> index.isSuspended(layout.id()))
                .map(layout -> layout.concreteIndex() + " is suspended, so " + oneCopy(index));
    }

    /** The {@link #blocker}, and after that the verification which follows the layout's return. */
    static List<Blocker> gate(Subject.OfIndex subject) {
        Index index = subject.index();
        return blocker(index, subject.layoutId())
                .or(() -> index.suspension(subject.layoutId())
                        .filter(past -> subject.mirrors().anyMatch(mirror -> mirror.verifiedRound() < past.round()))
                        .map(_ -> Blocker.of(
                                "not_verified",
                                "it was suspended, and has yet to be verified again",
                                index.migration() == null ? Gates.WAIT : Gates.waitOrResume(index.running()))))
                .stream()
                .toList();
    }

    /** Why some shard cannot write the layout now. */
    static Optional<String> failure(Index index, LayoutId layout) {
        return conditions(index, layout)
                .flatMap(Optional::stream)
                .map(Condition::failure)
                .filter(Objects::nonNull)
                .findFirst();
    }

    /** After a recovery of the log: a shard may have taken steps that were lost, and a new suspension is past them all. */
    static Index pastLostSteps(Draft draft, Index index, Epoch epoch) {
        Index next = index;
        for (IndexLayout layout : written(index).toList()) {
            if (index.suspension(layout.id()).isPresent()
                    || conditions(index, layout.id())
                            .flatMap(Optional::stream)
                            .anyMatch(condition -> condition.epoch().isAfter(Epoch.NONE))) {
                next = suspended(draft, next, layout, epoch, "the controllers' log was restored");
            }
        }
        return next;
    }

    private static void advance(Draft draft, Index index, IndexLayout layout) {
        SuspendedLayout last = index.suspension(layout.id()).orElse(null);
        Optional<String> failure = failure(index, layout.id());
        if (last != null && last.stage() == Stage.SUSPENDED) {
            // After a restart in the middle of its copy, a layout is trusted only once the copy has gone on to its end.
            boolean copied =
                    Subject.of(draft.state(), index, layout.id()).mirrors().allMatch(MirrorFacts::copied);
            if (conditions(index, layout.id())
                    .allMatch(at(last, each -> each.caughtUp() && (each.trusted() || !copied)))) {
                draft.emit(new Event.IndexSet(index.with(last.lifted(draft.nextEpoch(index.dataset())))));
            }
        } else if (failure.isPresent() && Views.orders(draft.state(), index).maySuspend(layout.id())) {
            Epoch epoch = draft.nextEpoch(index.dataset());
            draft.emit(new Event.IndexSet(suspended(draft, index, layout, epoch, failure.get())));
        } else if (last != null
                && last.stage() == Stage.LIFTED
                && conditions(index, layout.id()).limit(1).allMatch(at(last, first -> !first.barred()))) {
            attach(draft, index, layout, last);
        }
    }

    private static Index suspended(Draft draft, Index index, IndexLayout layout, Epoch epoch, String cause) {
        draft.audit(
                Draft.CONTROLLER,
                "suspend",
                index.name(),
                epoch,
                layout.concreteIndex() + " answers no search, and " + oneCopy(index) + ": " + cause);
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

    private static String oneCopy(Index index) {
        return "writes of " + index.dataset() + " go on without it, with one copy";
    }

    private static Predicate<Optional<Condition>> at(SuspendedLayout step, Predicate<Condition> wanted) {
        return seen -> seen.filter(each -> each.epoch().equals(step.epoch()))
                .filter(wanted)
                .isPresent();
    }

    /** One for each shard. */
    private static Stream<Optional<Condition>> conditions(Index index, LayoutId layout) {
        return index.seen().stream()
                .map(seen -> seen.facts().conditions().stream()
                        .filter(condition -> condition.layout().equals(layout))
                        .findFirst());
    }

    private static Stream<IndexLayout> written(Index index) {
        return Stream.concat(
                index.staying().stream().map(IndexOrders.Attached::layout),
                index.leavingAt(Leaving.Step.ATTACHED).stream().map(Leaving::layout));
    }
}
