package dev.switchback.core.gates;

import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.Reversible;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One layout of a dataset, tables or an index, as the gates and {@code status} see it. Both kinds share those. */
public sealed interface Subject {
    Dataset dataset();

    /** The migration that is adding the layout, which must exist. */
    Reversible migration();

    LayoutId layoutId();

    /** How far the layout has come on this shard, if the shard holds it. */
    Optional<MirrorFacts> held(ShardRecord shard);

    /** The epoch of the orders that this shard should have applied. */
    Epoch intent(ShardRecord shard);

    /** The epoch of an intent that this shard has yet to report. */
    Optional<Epoch> unreported(ShardRecord shard);

    boolean storeIsLost(ShardRecord shard);

    /** Words for {@link #storeIsLost}. */
    String loss();

    /** Whether a shard that answers, and yet cannot reach a store, is speaking of the other store. */
    boolean waitsOnOtherStore();

    int slices();

    /** How many slices are meant to have the layout as their authority. */
    int slicesCutOver();

    /** Words for {@link #slicesCutOver}. */
    String share();

    /** The epoch that every router must have confirmed before contract. The other kind's steps do not raise it. */
    Epoch toConfirm();

    Optional<Progress.Heard> heard(Progress progress, ShardRecord shard);

    /** What a suspension of the layout holds against a step towards it, unless each shard's facts say that. */
    default List<Blocker> suspension() {
        return List.of();
    }

    default MirrorFacts mirror(ShardRecord shard) {
        return held(shard).orElseGet(() -> MirrorFacts.untouched(layoutId()));
    }

    default Stream<MirrorFacts> mirrors() {
        return dataset().shards().stream().map(this::mirror);
    }

    static Subject of(Dataset dataset) {
        return new Tables(dataset);
    }

    /** The layout that the index's migration adds. */
    static Subject of(State state, Index index) {
        return of(state, index, index.running().layoutId());
    }

    static Subject of(State state, Index index, LayoutId layout) {
        return new OfIndex(state.dataset(index.dataset()), index, layout);
    }

    record Tables(Dataset dataset) implements Subject {
        @Override
        public Reversible migration() {
            return dataset.running();
        }

        @Override
        public LayoutId layoutId() {
            return migration().layoutId();
        }

        /** Facts about an earlier migration's layout count for nothing. */
        @Override
        public Optional<MirrorFacts> held(ShardRecord shard) {
            return Optional.ofNullable(shard.seen().facts())
                    .map(ShardFacts::mirror)
                    .filter(mirror -> mirror.layout().equals(layoutId()));
        }

        @Override
        public Epoch intent(ShardRecord shard) {
            return shard.intent().epoch();
        }

        @Override
        public Optional<Epoch> unreported(ShardRecord shard) {
            return shard.reported() ? Optional.empty() : Optional.of(intent(shard));
        }

        @Override
        public boolean storeIsLost(ShardRecord shard) {
            return dataset.moving() && shard.servers().newIsLost();
        }

        @Override
        public String loss() {
            return "the new store, " + dataset.running().plan().store() + ", is out of reach";
        }

        @Override
        public boolean waitsOnOtherStore() {
            return dataset.ending() != null;
        }

        @Override
        public int slices() {
            return dataset.slices();
        }

        @Override
        public int slicesCutOver() {
            return dataset.slicesIntendedFor(layoutId());
        }

        @Override
        public String share() {
            return slicesCutOver() + " of " + slices() + " slices are cut over";
        }

        @Override
        public Epoch toConfirm() {
            return dataset.shards().stream().map(this::intent).reduce(Epoch.NONE, Epoch::max);
        }

        @Override
        public Optional<Progress.Heard> heard(Progress progress, ShardRecord shard) {
            return progress.of(dataset.name(), shard.number());
        }
    }

    /** Searches switch as a whole, so an index counts as one slice. */
    record OfIndex(Dataset dataset, Index index, LayoutId layoutId) implements Subject {
        @Override
        public Reversible migration() {
            return index.running();
        }

        /** An index has nothing to build after its copy. */
        @Override
        public Optional<MirrorFacts> held(ShardRecord shard) {
            return index.held(dataset.feederOf(shard), layoutId)
                    .map(facts -> new MirrorFacts(
                            layoutId,
                            facts.copied(),
                            facts.copied(),
                            false,
                            facts.verifiedRound(),
                            facts.faults(),
                            facts.contractBlockers(),
                            facts.cutoverBlockers(),
                            List.of()));
        }

        @Override
        public Epoch intent(ShardRecord shard) {
            return index.epoch();
        }

        @Override
        public Optional<Epoch> unreported(ShardRecord shard) {
            Epoch added = new Epoch(layoutId.value());
            if (!index.reported(dataset.feederOf(shard))) {
                return Optional.of(index.epoch());
            }
            // Until its fences have risen, an agent that has not heard of the layout could acknowledge a write.
            if (shard.seen().routes().stream().anyMatch(route -> added.isAfter(route.epoch()))) {
                return Optional.of(added);
            }
            return shard.number() > 0 || index.releasing() || index.switched()
                    ? Optional.empty()
                    : Optional.ofNullable(index.serving()).map(Route::epoch);
        }

        @Override
        public boolean storeIsLost(ShardRecord shard) {
            return index.seen().get(dataset.feederOf(shard)).storeIsLost();
        }

        @Override
        public List<Blocker> suspension() {
            return SuspendedIndexGate.gate(this);
        }

        @Override
        public String loss() {
            return "a layout of index " + index.name() + " refuses writes, or store " + index.store()
                    + " is out of reach";
        }

        @Override
        public boolean waitsOnOtherStore() {
            return true;
        }

        @Override
        public int slices() {
            return 1;
        }

        @Override
        public int slicesCutOver() {
            return index.cutOver() ? 1 : 0;
        }

        @Override
        public String share() {
            return "searches go to the " + (index.cutOver() ? "new" : "old") + " layout";
        }

        @Override
        public Epoch toConfirm() {
            Route serving = index.serving();
            return serving == null ? index.epoch() : serving.epoch();
        }

        @Override
        public Optional<Progress.Heard> heard(Progress progress, ShardRecord shard) {
            return progress.ofIndex(index.name(), dataset.feederOf(shard));
        }
    }
}
