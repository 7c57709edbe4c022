package dev.switchback.agent.index;

import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.traffic.Admission;
import dev.switchback.agent.worker.Signal;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Feeders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.stores.api.SearchDriver;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The search indexes that this agent has orders for, and its work on them. */
public final class ServedIndexes implements AutoCloseable {

    private record Held(DatasetOrders dataset, ServedIndex index, Map<Integer, IndexTarget> workers) {

        boolean fits(IndexOrders orders, DatasetOrders now) {
            return index.orders().store().equals(orders.store())
                    && dataset.name().equals(now.name())
                    && dataset.store().equals(now.store())
                    && Feeders.of(dataset).equals(Feeders.of(now))
                    && dataset.shapedAt().equals(now.shapedAt());
        }

        String storeOf(ServedIndex ownOrPredecessor) {
            return (ownOrPredecessor.equals(index) ? Feeders.of(dataset).store() : dataset.store()).name();
        }

        /** It may ask the shards. */
        ServedIndex answering() {
            return index.succession()
                    .filter(each -> !each.isOver())
                    .map(IndexSuccession::predecessor)
                    .orElse(index);
        }

        /** Writers who wait for an index that has only changed its address must not be told that it has their writes. */
        void close(boolean succeeded) {
            workers.values().forEach(IndexTarget::close);
            if (succeeded) {
                index.retire();
                return;
            }
            IndexOrders last = index.orders();
            index.obey(new IndexOrders(
                    last.name(),
                    last.dataset(),
                    last.store(),
                    last.epoch(),
                    List.of(),
                    null,
                    List.of(),
                    List.of(),
                    true,
                    List.of(),
                    Epoch.NONE,
                    null));
        }
    }

    private final String agent;
    private final StoreDriver tables;
    private final SearchDriver search;
    private final Executor threads;
    private final Admission admission;
    private final Signal news;
    private final Resender resender;
    private volatile Map<String, Held> indexes = Map.of();

    public ServedIndexes(
            String agent,
            StoreDriver tables,
            SearchDriver search,
            Executor threads,
            Admission admission,
            Signal news,
            Resender resender) {
        this.resender = resender;
        this.agent = agent;
        this.tables = tables;
        this.search = search;
        this.threads = threads;
        this.admission = admission;
        this.news = news;
    }

    /** Must come before any write is served under these orders. */
    public synchronized void obey(Orders orders) {
        Map<String, Held> before = indexes;
        Map<String, Held> next = new HashMap<>();
        for (IndexOrders index : orders.indexes()) {
            DatasetOrders dataset = datasetOf(orders, index.dataset());
            Feeders feeders = Feeders.of(dataset);
            Held held = before.get(index.name());
            if (held == null || !held.fits(index, dataset)) {
                held = new Held(dataset, open(index, dataset, feeders), new ConcurrentHashMap<>());
            }
            held.index().obey(index);
            for (int shard = 0; shard < feeders.slicing().shards(); shard++) {
                held.index()
                        .sources()
                        .noteRun(
                                shard,
                                dataset.shards().get(feeders.firstLinkOf(shard)).boot());
            }
            held.index()
                    .sources()
                    .noteAuthorities(
                            feeders.areNew() ? Set.of() : newShardsThatServe(dataset),
                            shard -> tables.readsAsMirrored(dataset, shard));
            next.put(index.name(), held);
        }
        indexes = next;
        before.values().stream()
                .filter(held ->
                        next.values().stream().noneMatch(kept -> kept.index().equals(held.index())))
                .forEach(held ->
                        held.close(next.containsKey(held.index().orders().name())));
    }

    private static Set<Integer> newShardsThatServe(DatasetOrders dataset) {
        return IntStream.range(
                        0,
                        dataset.slicing().target() == null
                                ? 0
                                : dataset.shards().size())
                .filter(link -> dataset.shards().get(link).routes().stream()
                        .anyMatch(route ->
                                !route.authority().equals(dataset.layout().id())))
                .mapToObj(link -> dataset.slicing().link(link).to())
                .collect(Collectors.toSet());
    }

    private ServedIndex open(IndexOrders index, DatasetOrders dataset, Feeders feeders) {
        MigrationOrders migration = dataset.migration();
        // A plan that normalizes changes the records, so the old store's documents are of no use to the new one.
        boolean inherits =
                feeders.areNew() && migration != null && migration.layout().normalize() == null;
        return new ServedIndex(
                index,
                feeders.slicing(),
                search.open(index.store()),
                shard -> tables.openFeed(dataset.name(), feeders, shard, index.name()),
                threads,
                dataset.slicing().target() == null ? null : (key, past) -> resender.resendPast(dataset, key, past),
                inherits ? open(index, dataset, new Feeders(dataset.store(), dataset.slicing(), false)) : null);
    }

    /** What would keep the link's new shard from taking over the dataset's indexes. */
    public List<Blocker> obstaclesToFollowing(DatasetOrders dataset, int link) {
        return indexes.values().stream()
                .filter(held -> held.dataset().name().equals(dataset.name()))
                .flatMap(held -> held.index().layouts())
                .flatMap(layout -> tables.obstacleToFeeding(dataset, link, layout.plan()).stream())
                .toList();
    }

    /** Fails as not ready while a move's old store answers the searches of one of the dataset's indexes. */
    public void requireFollowed(String dataset) {
        for (Held held : indexes.values()) {
            if (held.dataset().name().equals(dataset) && !held.answering().equals(held.index())) {
                String name = held.index().orders().name();
                throw new StoreException(
                        StoreException.Kind.NOT_READY,
                        StoreException.INDEX_FOLLOWING,
                        "the new store has yet to take over the index " + name,
                        null);
            }
        }
    }

    /** {@code latency} gives that of a dataset's writes on one shard. */
    public synchronized void work(Orders orders, BiFunction<String, Integer, WriteLatency> latency) {
        for (Held held : indexes.values()) {
            DatasetOrders dataset = datasetOf(orders, held.dataset().name());
            Feeders feeders = Feeders.of(dataset);
            for (int shard = 0; shard < feeders.slicing().shards(); shard++) {
                int link = feeders.firstLinkOf(shard);
                if (agent.equals(dataset.shards().get(link).agent())) {
                    held.workers()
                            .computeIfAbsent(
                                    shard,
                                    own -> new IndexTarget(held.index(), own, latency.apply(dataset.name(), link), news)
                                            .start())
                            .ordersChanged();
                } else {
                    Optional.ofNullable(held.workers().remove(shard)).ifPresent(IndexTarget::close);
                }
            }
        }
    }

    /** Those that the shard's writes wait for. */
    public List<IndexCourier> couriers(String dataset, int shard) {
        Map<String, Held> held = indexes;
        return held.isEmpty()
                ? List.of()
                : held.values().stream()
                        .filter(each -> each.dataset().name().equals(dataset))
                        .flatMap(each -> each.index().awaitedCouriers(shard))
                        .toList();
    }

    public CompletableFuture<SearchReply> search(SearchRequest request) {
        Held held = indexes.get(request.index());
        if (held == null) {
            throw new ProblemException(503, "no_orders", "this agent has no orders for the index " + request.index());
        }
        return admission.ofIndex(request.index()).admitSearch(request.body().length(), () -> search(held, request));
    }

    private SearchReply search(Held held, SearchRequest request) throws InterruptedException {
        ServedIndex answering = held.answering();
        return answering.searches().search(request, () -> {
            Held now = indexes.getOrDefault(request.index(), held);
            ServedIndex next = now.answering();
            return !next.equals(answering) && !now.storeOf(next).equals(held.storeOf(answering));
        });
    }

    /** Whether the cluster answers, whatever state the layouts are in. */
    public boolean reachesStoreOf(String index) {
        Held held = indexes.get(index);
        try {
            if (held != null) {
                held.index().store().greet(index);
            }
            return held != null;
        } catch (StoreException | ProblemException outOfReach) {
            return false;
        }
    }

    public void askForLook(String index, int shard) {
        Optional.ofNullable(indexes.get(index))
                .map(held -> held.workers().get(shard))
                .ifPresent(IndexTarget::askForLook);
    }

    public List<IndexReport> reports() {
        return indexes.values().stream()
                .flatMap(held -> held.workers().values().stream())
                .flatMap(worker -> worker.report().stream())
                .toList();
    }

    private static DatasetOrders datasetOf(Orders orders, String name) {
        return orders.datasets().stream()
                .filter(dataset -> dataset.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public synchronized void close() {
        indexes.values().forEach(held -> held.workers().values().forEach(IndexTarget::close));
    }
}
