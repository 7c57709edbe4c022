package dev.switchback.agent.index;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Passes an index from a move's old store to its new one, while both are still written. A new shard answers no search until it has
 * been compared with the index. This spares it that, where the old store can show that the index has every earlier write.
 */
final class IndexSuccession {
    static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

    private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(10);
    private static final int MISFITS_AT_ONCE = 1_000;

    private final ServedIndex predecessor;
    private final ServedIndex heir;
    private volatile boolean over;

    IndexSuccession(ServedIndex predecessor, ServedIndex heir) {
        this.predecessor = predecessor;
        this.heir = heir;
    }

    ServedIndex predecessor() {
        return predecessor;
    }

    /** Whether searches have nothing more to gain from the old store: the new one answers them, or the old one cannot. */
    boolean isOver() {
        try {
            if (!over && heir.layouts().allMatch(layout -> isAnsweredByHeir(layout) || isBehindInOld(layout))) {
                over = true;
            }
        } catch (StoreException unknown) {
            // Whoever needs that store next will say so.
        }
        return over;
    }

    /** Takes the steps that are due. False once they are done, or the new shards must be compared with the layout after all. */
    boolean mayYetInherit(IndexLayout layout) {
        if (over || isBehindInOld(layout)) {
            return false;
        }
        // A shard that shows a state posts its writes. Each earlier one has landed in the old store before it
        // committed.
        List<Source.State> states = shardsOf(heir)
                .boxed()
                .flatMap(shard -> heir.feed(shard).source(layout.id()).look(layout.plan()).stream())
                .toList();
        if (states.size() < heir.slicing().shards()) {
            return true;
        }
        if (states.stream().noneMatch(state -> state.change() == Source.Change.UNKNOWN)) {
            return false;
        }
        SearchStore.Runs runs = heir.store().runs(layout);
        if (states.stream().anyMatch(state -> state.obstacle() != null) || !IndexTrust.isRecorded(heir, layout, runs)) {
            return true;
        }
        SearchStore.Mark mark = heir.store().mark(layout);
        predecessor.drain(layout, shardsOf(predecessor), DRAIN_PATIENCE);
        shardsOf(predecessor).forEach(shard -> passOnMisfits(predecessor.feed(shard), layout));
        new StableFilter(predecessor, layout).read().ifPresent(new StableFilter(heir, layout)::keep);

        // Asked last: an old shard that still feeds the layout has missed no write, and its drain was real.
        IndexSources.Answers ofOld =
                predecessor.sources().ask(layout.id(), IndexSources.PATIENCE).join();
        if (ofOld.changed().isEmpty()
                && ofOld.silent().isEmpty()
                && IndexTrust.isRecorded(predecessor, layout, runs)
                && predecessor.feed(0).fence().open()) {
            shardsOf(heir)
                    .filter(shard -> states.get(shard).change() == Source.Change.UNKNOWN)
                    .forEach(shard -> {
                        heir.feed(shard).skipCopy(layout.id());
                        states.get(shard).keeper().keep(mark);
                    });
        }
        return true;
    }

    /** Nobody catches a layout up with the old store any more. */
    private boolean isBehindInOld(IndexLayout layout) {
        return heir.orders().suspends(layout.id())
                || cannotBeFedByOld(layout)
                || predecessor.sources().ask(layout.id(), null).join().silent().stream()
                        .anyMatch(shard -> isOutOfReach(shard, layout))
                || !predecessor.feed(0).fence().open()
                || predecessor.sources().changed(layout.id()).join().stream()
                        .anyMatch(shard -> hasChanged(shard, layout))
                || !IndexTrust.isRecorded(predecessor, layout, heir.store().runs(layout));
    }

    /** Whatever the cause, nobody tends the old store's feeds any more, so nothing would end it. */
    private boolean cannotBeFedByOld(IndexLayout layout) {
        return shardsOf(predecessor)
                .mapToObj(shard -> predecessor.courier(shard, layout))
                .anyMatch(IndexCourier::keepsFailing);
    }

    /** It may be gone for good, and the other shards' links must contract before it can be left behind. */
    private boolean isOutOfReach(int oldShard, IndexLayout layout) {
        try {
            predecessor.feed(oldShard).source(layout.id()).unchanged();
            return false;
        } catch (StoreException failure) {
            return failure.kind() == StoreException.Kind.UNREACHABLE;
        }
    }

    /** It keeps a state whose change can have altered no document, as the watch of the old store would have. */
    private boolean hasChanged(int oldShard, IndexLayout layout) {
        Source.State state = predecessor
                .feed(oldShard)
                .source(layout.id())
                .look(layout.plan())
                .orElse(null);
        if (state == null || state.change() != Source.Change.NONE) {
            return true;
        }
        state.keeper().keep(heir.store().mark(layout));
        return false;
    }

    /** The first shard bars the layout for a moment when it learns of a suspension that is long past. */
    private boolean isAnsweredByHeir(IndexLayout layout) {
        IndexSources.Answers ofNew = heir.sources().ask(layout.id(), null).join();
        return ofNew.changed().isEmpty()
                && ofNew.silent().isEmpty()
                && heir.orders().suspension(layout.id()).stream()
                        .allMatch(step -> heir.feed(0)
                                .suspensions(layout.id())
                                .standing()
                                .filter(now -> now.epoch().equals(step.epoch()))
                                .isPresent())
                && heir.feed(0).fence().open();
    }

    /** Sent again, each becomes a misfit of its new shard. */
    private void passOnMisfits(Feed old, IndexLayout layout) {
        for (List<List<String>> keys = old.misfitsAfter(layout.id(), null, MISFITS_AT_ONCE);
                !keys.isEmpty();
                keys = old.misfitsAfter(layout.id(), keys.getLast(), MISFITS_AT_ONCE)) {
            keys.stream()
                    .collect(Collectors.groupingBy(
                            key -> heir.slicing().sliceOf(key).shard()))
                    .forEach((shard, own) ->
                            heir.feed(shard).forEachBatch(layout.id(), own, heir.courier(shard, layout)::send));
        }
    }

    private static IntStream shardsOf(ServedIndex index) {
        return IntStream.range(0, index.slicing().shards());
    }
}
