package dev.switchback.lab.load;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Checker;
import dev.switchback.lab.check.Retagging;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.ShardSlice;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.spec.Slicing;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpVersion;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Traffic on Quillmark's adopted dataset, at a fixed rate whatever the fleet does, with one read for each write.
 *
 * <pre>{@code
 * QuillmarkTables.load(Shards.of(fleet), employees);   // then adopt
 * try (Load load = Load.start(fleet, employees, 200)) {
 *     load.mark("cutover");                            // then cut over
 *     load.awaitWrites(100);
 *     load.checkpoint(Layouts.BOTH);
 *     assertThat(load.check(Layouts.BOTH)).isEmpty();
 * }
 * }</pre>
 *
 * It must be the only writer of ids from 1 to {@link QuillmarkTables#FIRST_FREE_ID}, from the loading on.
 */
public final class Load extends Traffic {
    private static final int CORES_PER_LANE = 4;

    private final Employees employees;
    private volatile LayoutStores stores;
    private final List<URI> routers;
    private final Workload workload;
    private final Vertx vertx;
    private final List<Retagging> retaggings = new CopyOnWriteArrayList<>();
    private final List<Long> alterations = new CopyOnWriteArrayList<>();
    private final List<Lane> lanes = new CopyOnWriteArrayList<>();
    private final SplittableRandom random;
    private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private final List<Snapshot> snapshots = new CopyOnWriteArrayList<>();
    private final Map<String, String> layoutsByNumber = new ConcurrentHashMap<>();
    private volatile int lastWrittenKey = 1;
    private final SilentRouters silent = new SilentRouters();
    private final Balancer balancer = new Balancer();
    private volatile boolean passesOverSilent;

    private Load(FleetInfo fleet, Employees employees, LayoutStores stores, String recordsPath, HttpVersion protocol) {
        this(fleet, employees, stores, recordsPath, protocol, CORES_PER_LANE);
    }

    private Load(
            FleetInfo fleet,
            Employees employees,
            LayoutStores stores,
            String recordsPath,
            HttpVersion protocol,
            int coresPerLane) {
        String token = FleetToken.of(fleet);
        this.employees = employees;
        this.stores = stores;
        routers = fleet.routers().stream().map(URI::create).toList();
        workload = new Workload(employees);
        random = new SplittableRandom(~employees.seed());
        int loops = Math.max(1, Runtime.getRuntime().availableProcessors() / coresPerLane);
        vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(loops).setUseDaemonThread(true));
        Supplier<Deployable> lane = () -> context -> Future.succeededFuture(lanes.add(new Lane(
                vertx,
                context,
                protocol,
                key -> recordsPath + employees.keys().of(key),
                token,
                this::record,
                this::noteFailure,
                silent)));
        // One deployment, because its instances each get a loop of their own, and separate deployments may not.
        vertx.deployVerticle(lane, new DeploymentOptions().setInstances(loops)).await();
    }

    /** Starts sending to all of the fleet's routers. The employees' seed also chooses the requests. */
    public static Load start(FleetInfo fleet, Employees employees, int writesPerSecond) {
        return start(fleet, employees, writesPerSecond, LayoutStores.one(fleet));
    }

    /** Like the other {@code start}, for a dataset that may move to another store. */
    public static Load start(FleetInfo fleet, Employees employees, int writesPerSecond, LayoutStores stores) {
        return start(fleet, employees, writesPerSecond, stores, Employees.RECORDS_PATH);
    }

    /** Like the other {@code start}, for a table of employees that was adopted under another name. */
    public static Load start(
            FleetInfo fleet, Employees employees, int writesPerSecond, LayoutStores stores, String recordsPath) {
        Load load = new Load(fleet, employees, stores, recordsPath, HttpVersion.HTTP_1_1);
        load.startSending(writesPerSecond);
        return load;
    }

    /**
     * Paused, balanced, and for one part of the shards. It speaks HTTP/2, because over HTTP/1.1 each slow reply leads to
     * another connection, whose TLS handshake slows the router further.
     */
    public static Load onPart(FleetInfo fleet, Employees employees, ShardSlice part) {
        Load load = new Load(
                fleet, employees, LayoutStores.partOfOne(fleet, part), Employees.RECORDS_PATH, HttpVersion.HTTP_2);
        load.balance();
        load.passesOverSilent = true;
        load.startSending(0);
        return load;
    }

    /** Paused, and with an event loop for each core, to offer far more than the fleet can take. */
    public static Load flood(FleetInfo fleet, Employees employees) {
        Load load =
                new Load(fleet, employees, LayoutStores.one(fleet), Employees.RECORDS_PATH, HttpVersion.HTTP_1_1, 1);
        load.startSending(0);
        return load;
    }

    /** Opens that many more connections to the first router. From then on it uses only those, each in its turn. */
    public void connect(int more) {
        Future.all(lanes.stream()
                        .map(lane -> lane.connect(routers.getFirst(), more / lanes.size()))
                        .toList())
                .await();
    }

    /** From now on a request that cannot connect to its router tries one other, as a load balancer would. */
    public void balance() {
        balancer.turnOn();
    }

    /** From now on that share of the writes goes to the hottest record, beside those that it gets anyway. */
    public void focus(double share) {
        workload.focus(share);
    }

    /** The seed decides it, and with it what a write to that record costs. */
    public int hottestRecordBytes() {
        return workload.hottestRecordBytes();
    }

    /** For when a later migration has given the same shards other tables. */
    public void readFrom(LayoutStores changed) {
        stores = changed;
    }

    @Override
    public void checkpoint(Layouts layouts) {
        snapshots.addAll(stores.read(layouts, timeline.current()));
    }

    @Override
    public void checkpoint(Layouts store, LongSupplier owedUntil) {
        List<Snapshot> read = stores.read(store, timeline.current());
        long moment = owedUntil.getAsLong();
        read.forEach(snapshot -> snapshots.add(snapshot.owedUntil(moment)));
    }

    @Override
    public List<Violation> check(Layouts layouts) {
        mark("end");
        stop();
        snapshots.addAll(stores.readAtRest(layouts, timeline.current(), PATIENCE));
        List<Exchange> named = exchanges.stream().map(this::withLayoutNamed).toList();
        retaggings.addAll(Retagging.after(alterations, named));
        return checker().check(Retagging.takeOut(retaggings, named), snapshots);
    }

    /** DDL is about to change how records read, and nobody will say which epoch they get for it. */
    public void expectAlteration() {
        alterations.add(System.nanoTime());
    }

    public void expect(Retagging retagging) {
        retaggings.add(retagging);
    }

    @Override
    public void nameLayout(long number, String name) {
        layoutsByNumber.put(Long.toString(number), name);
    }

    /** The requests that have ended so far. */
    public List<Exchange> exchanges() {
        return List.copyOf(exchanges);
    }

    @Override
    public Figures figures(Predicate<String> steps) {
        return figures(steps, _ -> true);
    }

    /** Of the requests for some shards only. */
    public Figures figures(Predicate<String> steps, IntPredicate shards) {
        int count = stores.oldShards();
        return Figures.of(
                exchanges.stream()
                        .filter(exchange -> shards.test(exchange.key() % count))
                        .toList(),
                timeline.spans(steps, System.nanoTime()),
                count);
    }

    /** The figures of each second from that moment on. */
    public List<Figures> eachSecond(long from) {
        long second = TimeUnit.SECONDS.toNanos(1);
        Map<Long, List<Exchange>> bySecond = exchanges.stream()
                .filter(exchange -> exchange.scheduled() >= from)
                .collect(Collectors.groupingBy(exchange -> (exchange.scheduled() - from) / second));
        return LongStream.rangeClosed(0, bySecond.keySet().stream().reduce(-1L, Math::max))
                .mapToObj(at -> Figures.of(
                        bySecond.getOrDefault(at, List.of()),
                        List.of(new Timeline.Span(from + at * second, from + (at + 1) * second)),
                        1))
                .toList();
    }

    /** From that moment until each slice had acknowledged a write. Infinite if one has yet to. */
    public double secondsUntilEverySliceIsWritten(long from) {
        Slicing slicing = checker().slicing();
        Map<SliceId, Long> firstDone = exchanges.stream()
                .filter(exchange -> exchange.acknowledgedWrite() && exchange.done() > from)
                .collect(Collectors.toMap(
                        write -> slicing.sliceOf(List.of(Integer.toString(write.key()))), Exchange::done, Math::min));
        return firstDone.size() < slicing.routedShards() * Slicing.BUCKETS
                ? Double.POSITIVE_INFINITY
                : (Collections.max(firstDone.values()) - from) / 1e9;
    }

    @Override
    public void close() {
        stopSending();
        vertx.close().await();
    }

    @Override
    void sendNext(long due) {
        Workload.Request request = workload.next();
        if (!stores.part().has(request.key())) {
            ended(false);
            return;
        }
        List<URI> usable = passesOverSilent ? silent.without(routers, System.nanoTime()) : routers;
        List<URI> choices = balancer.choose(usable, random);
        lanes.get(random.nextInt(lanes.size())).send(request, choices, due);
    }

    Employees employees() {
        return employees;
    }

    /** That of the write which was acknowledged last. */
    int lastWrittenKey() {
        return lastWrittenKey;
    }

    private Exchange withLayoutNamed(Exchange exchange) {
        String name = exchange.layout() == null ? null : layoutsByNumber.get(exchange.layout());
        return name == null ? exchange : exchange.withLayout(name);
    }

    private Checker checker() {
        return new Checker(
                key -> stores.part().has(key) ? employees.firstContent(key) : Content.ABSENT,
                employees.count(),
                stores.oldShards(),
                stores.newShards(),
                employees.keys());
    }

    private void record(Exchange exchange) {
        workload.saw(exchange);
        exchanges.add(exchange);
        if (exchange.acknowledgedWrite()) {
            lastWrittenKey = exchange.key();
        }
        ended(exchange.acknowledgedWrite());
    }
}
