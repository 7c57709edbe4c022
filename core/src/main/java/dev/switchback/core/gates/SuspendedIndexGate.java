package dev.switchback.core.gates;

import dev.switchback.core.state.Index;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.SuspendedLayout;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport.Condition;
import dev.switchback.protocol.spec.WhenDown;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A layout of an index that is or was suspended must catch up, and be verified again. */
public final class SuspendedIndexGate {
    private SuspendedIndexGate() {}

    /** What keeps every step from leading to this layout, until it has every acknowledged write. */
    public static Optional<Blocker> blocker(Index index, LayoutId id) {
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
    public static Optional<String> failure(Index index, LayoutId layout) {
        return conditions(index, layout)
                .flatMap(Optional::stream)
                .map(Condition::failure)
                .filter(Objects::nonNull)
                .findFirst();
    }

    public static String oneCopy(Index index) {
        return "writes of " + index.dataset() + " go on without it, with one copy";
    }

    /** One for each shard. */
    public static Stream<Optional<Condition>> conditions(Index index, LayoutId layout) {
        return index.seen().stream()
                .map(seen -> seen.facts().conditions().stream()
                        .filter(condition -> condition.layout().equals(layout))
                        .findFirst());
    }

    public static Stream<IndexLayout> written(Index index) {
        return Stream.concat(
                index.staying().stream().map(IndexOrders.Attached::layout),
                index.leavingAt(Leaving.Step.ATTACHED).stream().map(Leaving::layout));
    }
}
