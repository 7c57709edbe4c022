package dev.switchback.agent.index;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One search index, as this agent reaches it: the store, and each shard's feed and couriers, which open when first used. */
final class ServedIndex {

    private static final Duration LONGEST_WAIT_FOR_A_BULK = Duration.ofMillis(20);

    private record CourierId(int shard, LayoutId layout) {}

    private final SearchStore store;
    private final Slicing slicing;
    private final IntFunction<Feed> openFeed;
    private final Executor threads;
    private final Map<Integer, Feed> feeds = new ConcurrentHashMap<>();
    private final Map<CourierId, IndexCourier> couriers = new ConcurrentHashMap<>();
    private final Map<LayoutId, IndexPulse> pulses = new ConcurrentHashMap<>();
    private final Map<LayoutId, SharedBulks> bulks = new ConcurrentHashMap<>();
    private final Map<LayoutId, RoundBasis> bases = new ConcurrentHashMap<>();
    private final IndexSources sources;
    private final Searches searches;
    private final @Nullable BiPredicate<List<String>, Version> resender;
    private final @Nullable IndexSuccession succession;
    private volatile IndexOrders orders;

    ServedIndex(IndexOrders orders, Slicing slicing, SearchStore store, IntFunction<Feed> openFeed, Executor threads) {
        this(orders, slicing, store, openFeed, threads, null, null);
    }

    /**
     * @param resender present in a move
     * @param predecessor present in a move's contract: the same index, as the old store feeds it
     */
    ServedIndex(
            IndexOrders orders,
            Slicing slicing,
            SearchStore store,
            IntFunction<Feed> openFeed,
            Executor threads,
            @Nullable BiPredicate<List<String>, Version> resender,
            @Nullable ServedIndex predecessor) {
        this.resender = resender;
        this.succession = predecessor == null ? null : new IndexSuccession(predecessor, this);
        this.orders = orders;
        this.slicing = slicing;
        this.store = store;
        this.openFeed = openFeed;
        this.threads = threads;
        this.sources = new IndexSources(this, threads);
        this.searches = new Searches(this, threads, System::nanoTime);
    }

    void obey(IndexOrders next) {
        orders = next;
        succession().ifPresent(each -> each.predecessor().obey(next));
        couriers.entrySet().removeIf(entry -> {
            boolean gone = layout(entry.getKey().layout()).isEmpty();
            if (gone) {
                entry.getValue().detach();
            }
            return gone;
        });
        couriers.values().forEach(IndexCourier::ordersChanged);
        searches.ordersChanged();
        Stream.of(pulses, bulks, bases)
                .forEach(byLayout -> byLayout.keySet().removeIf(id -> layout(id).isEmpty()));
    }

    /** Its couriers go on only for those who are waiting. */
    void retire() {
        couriers.values().forEach(IndexCourier::retire);
        succession().ifPresent(each -> each.predecessor().retire());
    }

    Optional<IndexSuccession> succession() {
        return Optional.ofNullable(succession);
    }

    /** See {@link Feed#leap}. */
    boolean leap(Feed feed, List<String> key, Version past) {
        return resender == null ? feed.leap(key, past) : resender.test(key, past);
    }

    IndexOrders orders() {
        return orders;
    }

    SearchStore store() {
        return store;
    }

    Searches searches() {
        return searches;
    }

    IndexSources sources() {
        return sources;
    }

    Slicing slicing() {
        return slicing;
    }

    Feed feed(int shard) {
        return feeds.computeIfAbsent(shard, openFeed::apply);
    }

    Stream<IndexLayout> layouts() {
        return orders.attached().stream().map(IndexOrders.Attached::layout);
    }

    Optional<IndexLayout> layout(@Nullable LayoutId id) {
        return layouts().filter(layout -> layout.id().equals(id)).findFirst();
    }

    /** A layout that was added before these orders, and is not attached in them, never will be. */
    boolean hasPassed(LayoutId id) {
        IndexOrders now = orders;
        return id.value() <= now.epoch().value()
                && now.attached().stream().noneMatch(each -> each.layout().id().equals(id));
    }

    IndexCourier courier(int shard, IndexLayout layout) {
        return couriers.computeIfAbsent(
                new CourierId(shard, layout.id()), _ -> new IndexCourier(this, shard, layout, threads));
    }

    IndexPulse pulse(IndexLayout layout) {
        return pulses.computeIfAbsent(layout.id(), _ -> new IndexPulse(this, layout, threads));
    }

    SharedBulks bulks(IndexLayout layout) {
        return bulks.computeIfAbsent(layout.id(), _ -> new SharedBulks(store, layout, LONGEST_WAIT_FOR_A_BULK));
    }

    RoundBasis basis(IndexOrders.Attached attached) {
        long round = attached.verifyRound();
        return bases.compute(
                attached.layout().id(),
                (id, last) -> last != null && last.round() == round ? last : new RoundBasis(this, id, round, threads));
    }

    /** One for each attached layout. */
    Stream<IndexCourier> couriers(int shard) {
        return layouts().map(layout -> courier(shard, layout));
    }

    /** Those that a write waits for. No agent serves under orders from before a layout was added. */
    Stream<IndexCourier> awaitedCouriers(int shard) {
        IndexOrders now = orders;
        return now.attached().stream()
                .map(IndexOrders.Attached::layout)
                .filter(layout -> now.awaits(layout.id()))
                .map(layout -> courier(shard, layout));
    }

    void create(IndexLayout layout) {
        try {
            store.create(
                    layout,
                    () -> IntStream.range(0, slicing.shards())
                            .allMatch(shard -> feed(shard).predates(layout.id())));
        } catch (StoreException e) {
            // The watch would do this, but a first shard that has gone back to before the layout keeps none.
            BooleanSupplier witnessed =
                    () -> IntStream.range(1, slicing.shards()).anyMatch(shard -> hasWitnessed(shard, layout));
            if (!witnessed.getAsBoolean() || !store.replaceIfLost(layout, witnessed)) {
                throw e;
            }
        }
    }

    private boolean hasWitnessed(int shard, IndexLayout layout) {
        return feed(shard)
                .checkpoints(layout.id())
                .place()
                .filter(place -> place.keptWitness() > 0)
                .isPresent();
    }

    /** A release ends the outbox, so this fails unless the layout that stays has every write, or no longer exists. */
    void sendLastWrites(int shard) throws InterruptedException {
        IndexLayout staying = orders.draining();
        if (staying == null) {
            return;
        }
        try {
            if (feed(shard)
                    .suspensions(staying.id())
                    .standing()
                    .filter(now -> now.overflows() > 0)
                    .isPresent()) {
                new IndexCatchUp(this, staying, List.of(shard)).allWrites();
            }
            followChangesWithNoWrite(shard, staying);
            new IndexCourier(this, shard, staying, threads).drainOnce();
        } catch (StoreException failed) {
            if (!hasBeenDeleted(staying)) {
                throw new StoreException(
                        StoreException.Kind.UNREACHABLE,
                        "store_unreachable",
                        "the release waits until " + staying.concreteIndex() + " has the queued writes: "
                                + failed.getMessage(),
                        failed);
            }
        }
    }

    /** The layout's watch has ended with the release, perhaps before it had done so. */
    private void followChangesWithNoWrite(int shard, IndexLayout layout) throws InterruptedException {
        IndexCatchUp catchUp = new IndexCatchUp(this, layout, List.of(shard));
        try {
            Source.State state =
                    feed(shard).source(layout.id()).look(layout.plan()).orElse(null);
            if (state == null || state.change() == Source.Change.NONE) {
                return;
            }
            if (Source.NOT_READY.equals(state.obstacle())) {
                throw StoreException.notReady(state.why() + ", and " + state.obstacle());
            }
            SearchStore.Mark mark = store.mark(layout);
            catchUp.everything();
            state.keeper().keep(mark);
        } catch (StoreException e) {
            // An index whose query can no longer run has no other way out than a release.
            if (e.kind() == StoreException.Kind.NOT_READY || catchUp.canMakeDocuments(shard)) {
                throw e;
            }
        }
    }

    private boolean hasBeenDeleted(IndexLayout layout) {
        try {
            store.runs(layout);
            return false;
        } catch (StoreException e) {
            return e.code().equals(SearchStore.INDEX_MISSING);
        }
    }

    /** Returns once the layout has all that these shards have committed, be it suspended or not. */
    void drain(IndexLayout layout, IntStream shards, Duration patience) {
        try {
            IndexCourier.drainAll(shards.mapToObj(shard -> courier(shard, layout)), patience)
                    .join();
        } catch (CompletionException late) {
            throw new StoreException(
                    StoreException.Kind.UNREACHABLE,
                    "store_unreachable",
                    "the index " + layout.concreteIndex() + " has not caught up with every shard",
                    late);
        }
    }
}
