package dev.switchback.agent;

import dev.switchback.agent.index.IndexConfirmer;
import dev.switchback.agent.index.ServedIndexes;
import dev.switchback.agent.move.LinkWork;
import dev.switchback.agent.move.stream.ChorePace;
import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.LinkTraffic;
import dev.switchback.agent.move.stream.Lookout;
import dev.switchback.agent.move.stream.SealWatch;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.throttle.Governor;
import dev.switchback.agent.throttle.Hops;
import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.traffic.Admission;
import dev.switchback.agent.traffic.LateReads;
import dev.switchback.agent.traffic.Serving;
import dev.switchback.agent.traffic.Strain;
import dev.switchback.agent.traffic.Tick;
import dev.switchback.agent.traffic.Traffic;
import dev.switchback.agent.worker.LookBudget;
import dev.switchback.agent.worker.Loops;
import dev.switchback.agent.worker.ShadowReads;
import dev.switchback.agent.worker.ShardOrLink;
import dev.switchback.agent.worker.ShardTarget;
import dev.switchback.agent.worker.Signal;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.orders.Trial;
import dev.switchback.protocol.routing.KnownLayouts;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.SearchDriver;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shards and links that this agent has been asked to serve, and those that it has been ordered to work on. */
final class Shards implements AutoCloseable {

    private static final int SESSIONS_WARMED_AHEAD = 2;

    private record Id(String dataset, int shard) {}

    /**
     * What the objects for a shard were made from. A dataset that is adopted again may have other shards or keys, and a
     * detach starts afresh so that nothing waits behind a call to the dead store.
     */
    private record Shape(
            StoreSpec store,
            Slicing slicing,
            Epoch shapedAt,
            @Nullable StoreSpec target,
            @Nullable LayoutId move,
            boolean detached,
            @Nullable Epoch detachedAt) {

        static Shape of(DatasetOrders dataset) {
            MigrationOrders migration = dataset.migration();
            MoveOrders move = migration == null ? null : migration.move();
            return migration == null || move == null
                    ? new Shape(dataset.store(), dataset.slicing(), dataset.shapedAt(), null, null, false, null)
                    : new Shape(
                            dataset.store(),
                            dataset.slicing(),
                            dataset.shapedAt(),
                            move.store(),
                            migration.layout().id(),
                            migration.stage() == MigrationOrders.Stage.DETACHED,
                            move.detachedAt());
        }
    }

    private record Opened(ShardOrLink shardOrLink, Serving serving, Traffic.Shared shared) {}

    private final String agent;
    private final StoreDriver driver;
    private final MeterRegistry metrics;
    private final Signal news;
    private final Strain strain = new Strain(System::nanoTime);
    private final LookBudget lookBudget = new LookBudget(System::nanoTime, strain::isHigh);
    private final Predicate<DatasetOrders> stillAdopting;
    private final ServedIndexes indexes;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("lane-", 0).daemon().factory());
    private final Admission admission = new Admission();
    private final Tick tick = new Tick(strain);
    private final LateReads lateReads = new LateReads(tick);
    private final Hops hops = new Hops();
    private final Governor governor = new Governor();
    private final Signal newOrders = new Signal();
    private final Loops loops = new Loops();
    private final Map<Id, ShardTarget> workers = new ConcurrentHashMap<>();
    private volatile @Nullable Map<String, Held> datasets;
    private volatile boolean mayConnect;

    /** A dataset's orders, with objects that fit them. The lookouts are by old shard, and the watches by new one. */
    private record Held(
            DatasetOrders orders,
            Shape shape,
            Map<Integer, Opened> opened,
            Map<Integer, Lookout> lookouts,
            Map<Integer, SealWatch> sealWatches) {}

    Shards(
            String agent,
            StoreDriver driver,
            SearchDriver search,
            MeterRegistry metrics,
            Signal news,
            Predicate<DatasetOrders> stillAdopting) {
        this.stillAdopting = stillAdopting;
        this.indexes = new ServedIndexes(agent, driver, search, threads, admission, news, this::resendPast);
        this.agent = agent;
        this.driver = driver;
        this.metrics = metrics;
        this.news = news;
        driver.slowStepsWhile(strain::isHigh);
        loops.start("expire", newOrders, Duration.ofMillis(250), () -> {
            seeToWaitingRequests();
            workers.values().forEach(ShardTarget::tick);
        });
    }

    private void seeToWaitingRequests() {
        for (Held dataset : held().values()) {
            for (Opened each : dataset.opened().values()) {
                each.serving().obey(dataset.orders());
                each.serving().expire();
            }
        }
    }

    ServedIndexes indexes() {
        return indexes;
    }

    boolean hasOrders() {
        return datasets != null;
    }

    /** An agent that could serve nothing of some store stops a rolling upgrade, while the earlier ones still can. */
    boolean isReady() {
        return hasOrders() && mayConnect;
    }

    KnownLayouts layouts() {
        return KnownLayouts.of(held().values().stream().map(Held::orders).toList());
    }

    Hops hops() {
        return hops;
    }

    /** The router's shard number is not used, since it may be of another shape. The epoch decides. */
    CompletableFuture<DataReply> serve(DataRequest request) {
        Held dataset = held().get(request.dataset());
        if (dataset == null || request.operations().isEmpty()) {
            return noOrders(request.dataset());
        }
        int shard = dataset.orders()
                .slicing()
                .sliceOf(request.operations().getFirst().key())
                .shard();
        return serve(
                dataset,
                shard,
                request.operations().stream().map(Operation::epoch),
                serving -> serving.submit(dataset.orders(), request));
    }

    CompletableFuture<DataReply> serve(ListRequest request) {
        Held dataset = held().get(request.dataset());
        return dataset == null || !dataset.orders().shapedAt().equals(request.shapedAt())
                ? noOrders(request.dataset())
                : serve(
                        dataset,
                        request.shard(),
                        request.epochs().stream(),
                        serving -> serving.list(dataset.orders(), request));
    }

    CompletableFuture<DataReply> serve(SettleRequest request) {
        Held dataset = held().get(request.dataset());
        if (dataset == null) {
            return noOrders(request.dataset());
        }
        List<Epoch> epochs = request.part().epochs();
        if (dataset.orders().shapedAt().isAfter(epochs.stream().reduce(Epoch.NONE, Epoch::max))) {
            if (request.part().ofIndex()) {
                // A move has begun that had yet to reach the shard, and in a move no write waits for an index.
                return CompletableFuture.completedFuture(new DataReply.Served(List.of()));
            }
            return CompletableFuture.completedFuture(
                    request.transaction() == 0
                            ? DataReply.failed(409, "stale_read", "its move has ended")
                            : DataReply.failed(
                                    504, "outcome_unknown", "the move ended before the transaction was settled"));
        }
        if (epochs.size() != dataset.orders().slicing().bucketsPerShard()) {
            throw new ProblemException(400, "bad_request", "a ticket has one epoch for each slice");
        }
        return serve(dataset, request.part().shard(), epochs.stream(), serving -> serving.settle(request));
    }

    CompletableFuture<DataReply> serve(PortRequest request) {
        Held dataset = held().get(request.dataset());
        if (dataset != null && request.question() instanceof PortRequest.Confirm question) {
            return confirm(Shape.of(dataset.orders()), question).orElseGet(() -> noOrders(request.dataset()));
        }
        // A link of that number in a later move knows nothing of the session.
        return dataset == null
                        || request.epochs().stream()
                                .max(Epoch::compareTo)
                                .filter(dataset.orders().shapedAt()::isAfter)
                                .isPresent()
                ? noOrders(request.dataset())
                : serve(dataset, request.link(), request.epochs().stream(), serving -> serving.answer(request));
    }

    private Optional<CompletableFuture<DataReply>> confirm(Shape dataset, PortRequest.Confirm question) {
        return Stream.of(dataset.store(), dataset.target())
                .filter(Objects::nonNull)
                .flatMap(store -> IntStream.range(0, store.shards().size())
                        .filter(shard -> store.shardName(shard).equals(question.shard()))
                        .mapToObj(shard -> Admission.onOwnThread(() -> driver.awaitsStandbys(
                                        store, shard, question.run())
                                ? new DataReply.Served(List.of())
                                : DataReply.failed(504, "outcome_unknown", "no synchronous standby has answered"))))
                .findFirst();
    }

    /** An epoch past the orders may belong to a move that this agent has not heard of, whose writes it could not settle. */
    private CompletableFuture<DataReply> serve(
            Held dataset, int shard, Stream<Epoch> epochs, Function<Serving, CompletableFuture<DataReply>> call) {
        List<ShardOrders> shards = dataset.orders().shards();
        return shard < 0
                        || shard >= shards.size()
                        || epochs.anyMatch(
                                epoch -> epoch.isAfter(shards.get(shard).epoch()))
                ? noOrders(dataset.orders().name())
                : call.apply(open(dataset, shard).serving())
                        .whenComplete((reply, _) -> lookIfFailed(dataset, shard, reply));
    }

    private void lookIfFailed(Held dataset, int shard, @Nullable DataReply reply) {
        if (reply instanceof DataReply.Failed(Problem problem) && problem.status() >= 500) {
            Optional.ofNullable(workers.get(new Id(dataset.orders().name(), shard)))
                    .ifPresent(ShardTarget::noteFailedCall);
        }
    }

    private static CompletableFuture<DataReply> noOrders(String dataset) {
        return CompletableFuture.completedFuture(DataReply.failed(
                503, "no_orders", "this agent's orders for " + dataset + " are not those of the request"));
    }

    synchronized void obey(Orders orders) {
        Map<String, Held> before = held();
        Map<String, Held> next = new HashMap<>();
        for (DatasetOrders dataset : orders.datasets()) {
            Held earlier = before.get(dataset.name());
            Shape shape = Shape.of(dataset);
            next.put(
                    dataset.name(),
                    earlier != null && earlier.shape().equals(shape)
                            ? new Held(dataset, shape, earlier.opened(), earlier.lookouts(), earlier.sealWatches())
                            : new Held(
                                    dataset,
                                    shape,
                                    new ConcurrentHashMap<>(),
                                    new ConcurrentHashMap<>(),
                                    new ConcurrentHashMap<>()));
        }
        next.values()
                .forEach(dataset ->
                        openAhead(dataset, before.get(dataset.orders().name())));
        indexes.obey(orders);
        mayConnect = next.values().stream()
                .flatMap(held -> Stream.concat(
                        Stream.of(held.shape().store()),
                        Stream.ofNullable(held.shape().target())))
                .distinct()
                .allMatch(driver::mayConnectTo);
        datasets = next;
        newOrders.raise();
        Predicate<String> kept = name -> next.containsKey(name)
                && before.containsKey(name)
                && next.get(name).shape().equals(before.get(name).shape());
        before.forEach((name, dataset) -> {
            if (!kept.test(name)) {
                dataset.opened().values().forEach(each -> each.serving().retire());
            }
        });
        for (Id id : List.copyOf(workers.keySet())) {
            if (!kept.test(id.dataset())
                    || !isOurs(Objects.requireNonNull(next.get(id.dataset())).orders(), id.shard())) {
                Objects.requireNonNull(workers.remove(id)).close();
            }
        }
        next.values().forEach(this::work);
        indexes.work(
                orders,
                (dataset, shard) -> open(Objects.requireNonNull(next.get(dataset)), shard)
                        .shared()
                        .latency());
    }

    /** A process's first link takes over 100 ms to open. Meanwhile requests go on under the earlier orders. */
    private void openAhead(Held held, @Nullable Held earlier) {
        if (earlier == null || earlier.shape().equals(held.shape())) {
            return;
        }
        try {
            for (int shard = 0; shard < held.orders().shards().size(); shard++) {
                if (isOurs(held.orders(), shard) || earlier.opened().containsKey(shard)) {
                    open(held, shard);
                }
            }
        } catch (RuntimeException e) {
            // The orders must hold even so, and the work on them meets this again.
        }
    }

    private void work(Held held) {
        DatasetOrders dataset = held.orders();
        for (int shard = 0; shard < dataset.shards().size(); shard++) {
            if (isOurs(dataset, shard)) {
                Opened store = open(held, shard);
                workers.computeIfAbsent(
                                new Id(dataset.name(), shard),
                                id -> ShardTarget.start(
                                        dataset,
                                        id.shard(),
                                        store.shardOrLink(),
                                        store.shared().latency(),
                                        store.shared().shadowReads(),
                                        orders -> driver.watch(orders, id.shard()),
                                        lookBudget,
                                        news))
                        .obey(dataset);
            }
        }
    }

    /** Whether every store of the shard or link answers a look, which may find nothing installed yet. */
    boolean reaches(Trial trial) {
        if (trial.index() != null) {
            return indexes.reachesStoreOf(trial.index());
        }
        Held dataset = held().get(trial.dataset());
        if (dataset == null || trial.shard() >= dataset.orders().shards().size()) {
            return false;
        }
        try {
            return open(dataset, trial.shard()).shardOrLink().isInReach(dataset.orders());
        } catch (StoreException | ProblemException outOfReach) {
            return false;
        }
    }

    /** Readies a link's sessions in both stores, if they answer. */
    void warm(Trial link) {
        Held dataset = held().get(link.dataset());
        if (dataset != null && reaches(link) && open(dataset, link.shard()).shardOrLink() instanceof LinkWork work) {
            for (End end : work.ends().both()) {
                end.side().warmCourier();
                end.side().warmTraffic(SESSIONS_WARMED_AHEAD);
            }
        }
    }

    void askForLook(AgentReport.Wanted wanted) {
        if (wanted.ofIndex()) {
            indexes.askForLook(wanted.name(), wanted.shard());
        } else {
            Optional.ofNullable(workers.get(new Id(wanted.name(), wanted.shard())))
                    .ifPresent(ShardTarget::askForLook);
        }
    }

    List<ShardReport> reports() {
        return workers.values().stream()
                .flatMap(worker -> worker.report().stream())
                .toList();
    }

    private boolean resendPast(DatasetOrders orders, List<String> key, Version past) {
        Held dataset = held().get(orders.name());
        SliceId slice = orders.slicing().sliceOf(key);
        if (dataset != null
                && dataset.orders().shapedAt().equals(orders.shapedAt())
                && open(dataset, slice.shard()).shardOrLink() instanceof LinkWork link) {
            return link.ends().resendPast(key, slice.bucket(), past.epoch());
        }
        throw StoreException.notReady("the move has ended");
    }

    private Map<String, Held> held() {
        return Objects.requireNonNullElse(datasets, Map.of());
    }

    private boolean isOurs(DatasetOrders dataset, int shard) {
        return agent.equals(dataset.shards().get(shard).agent());
    }

    private Opened open(Held held, int shard) {
        DatasetOrders dataset = held.orders();
        return held.opened().computeIfAbsent(shard, index -> {
            Traffic.Shared shared = new Traffic.Shared(
                    threads,
                    tick,
                    lateReads,
                    admission.ofShard(dataset.name(), index),
                    metrics.counter("switchback.agent.stale.rejections", "dataset", dataset.name()),
                    new WriteLatency(hops, governor),
                    new ShadowReads());
            if (held.shape().move() != null) {
                SealWatch watch = held.sealWatches()
                        .computeIfAbsent(dataset.slicing().link(index).to(), _ -> new SealWatch());
                StorePair ends = StorePair.open(driver, dataset, index, threads, watch);
                return new Opened(
                        new LinkWork(
                                dataset,
                                ends,
                                link -> driver.openSide(dataset, link, true).fences(),
                                link -> driver.openSide(dataset, link, false),
                                held.lookouts()
                                        .computeIfAbsent(
                                                dataset.slicing().link(index).from(),
                                                _ -> new Lookout(ChorePace.of(dataset), System::nanoTime)),
                                () -> indexes.requireFollowed(dataset.name()),
                                () -> indexes.obstaclesToFollowing(dataset, index)),
                        new LinkTraffic(ends, dataset, shared),
                        shared);
            }
            Shard whole = driver.open(dataset, index);
            IndexConfirmer confirmer = new IndexConfirmer(() -> indexes.couriers(dataset.name(), index));
            Traffic traffic = new Traffic(whole.authority(), confirmer, dataset.slicing(), index, shared);
            return new Opened(
                    new WholeShard(dataset, index, whole, driver::openRemnant, stillAdopting, traffic::refusedWrites),
                    new WholeTraffic(traffic, confirmer),
                    shared);
        });
    }

    @Override
    public synchronized void close() {
        indexes.close();
        loops.close();
        workers.values().forEach(ShardTarget::close);
        held().values()
                .forEach(dataset ->
                        dataset.opened().values().forEach(each -> each.serving().retire()));
        threads.shutdown();
    }
}
