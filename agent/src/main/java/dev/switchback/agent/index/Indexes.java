package dev.switchback.agent.index;

import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.traffic.Admission;
import dev.switchback.agent.worker.Signal;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/** The search indexes that this agent has orders for, and its work on them. */
public final class Indexes implements AutoCloseable {

    private record Held(DatasetOrders dataset, Index index, Map<Integer, IndexTarget> workers) {

        boolean fits(IndexOrders orders, DatasetOrders now) {
            return index.orders().store().equals(orders.store())
                    && dataset.name().equals(now.name())
                    && dataset.store().equals(now.store())
                    && dataset.shapedAt().equals(now.shapedAt());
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
                    Epoch.NONE));
        }
    }

    private final String agent;
    private final StoreDriver tables;
    private final SearchDriver search;
    private final Executor threads;
    private final Admission admission;
    private final Signal news;
    private volatile Map<String, Held> indexes = Map.of();

    public Indexes(
            String agent, StoreDriver tables, SearchDriver search, Executor threads, Admission admission, Signal news) {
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
            Held held = before.get(index.name());
            if (held == null || !held.fits(index, dataset)) {
                Index opened = new Index(
                        index,
                        dataset.slicing(),
                        search.open(index.store()),
                        shard -> tables.openFeed(dataset, shard, index.name()),
                        threads);
                held = new Held(dataset, opened, new ConcurrentHashMap<>());
            }
            held.index().obey(index);
            for (int shard = 0; shard < dataset.shards().size(); shard++) {
                held.index()
                        .sources()
                        .noteRun(shard, dataset.shards().get(shard).boot());
            }
            next.put(index.name(), held);
        }
        indexes = next;
        before.values().stream()
                .filter(held ->
                        next.values().stream().noneMatch(kept -> kept.index().equals(held.index())))
                .forEach(held ->
                        held.close(next.containsKey(held.index().orders().name())));
    }

    /** {@code latency} gives that of a dataset's writes on one shard. */
    public synchronized void work(Orders orders, BiFunction<String, Integer, WriteLatency> latency) {
        for (Held held : indexes.values()) {
            DatasetOrders dataset = datasetOf(orders, held.dataset().name());
            for (int shard = 0; shard < dataset.shards().size(); shard++) {
                if (agent.equals(dataset.shards().get(shard).agent())) {
                    held.workers()
                            .computeIfAbsent(
                                    shard,
                                    own -> new IndexTarget(held.index(), own, latency.apply(dataset.name(), own), news)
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
        return admission
                .ofIndex(request.index())
                .admitSearch(
                        request.body().length(), () -> held.index().searches().search(request));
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
