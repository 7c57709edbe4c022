package dev.switchback.lab.load;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Checker;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Stores;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.lab.history.Snapshot.Layouts;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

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
public final class Load implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long IDLE_NANOS = 1_000_000;
    private static final int CORES_PER_LANE = 4;

    private final Employees employees;
    private final Stores stores;
    private final List<URI> routers;
    private final Workload workload;
    private final Vertx vertx;
    private final List<Lane> lanes = new CopyOnWriteArrayList<>();
    private final Thread pacer = Thread.ofPlatform().name("load-pacer").daemon().unstarted(this::pace);
    private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private final List<Snapshot> snapshots = new CopyOnWriteArrayList<>();
    private final Map<String, Long> failures = new ConcurrentSkipListMap<>();
    private final AtomicLong inFlight = new AtomicLong();
    private final AtomicLong acknowledgedWrites = new AtomicLong();
    private final Timeline timeline = new Timeline();
    private volatile int writesPerSecond;
    private volatile boolean stopped;

    private Load(FleetInfo fleet, Employees employees, Stores stores, String token) {
        this.employees = employees;
        this.stores = stores;
        routers = fleet.routers().stream().map(URI::create).toList();
        workload = new Workload(employees);
        int loops = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_LANE);
        vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(loops).setUseDaemonThread(true));
        Supplier<Deployable> lane = () -> context ->
                Future.succeededFuture(lanes.add(new Lane(vertx, context, token, this::record, this::noteFailure)));
        // One deployment, because its instances each get a loop of their own, and separate deployments may not.
        vertx.deployVerticle(lane, new DeploymentOptions().setInstances(loops)).await();
    }

    /** Starts sending to all of the fleet's routers. The employees' seed also chooses the requests. */
    public static Load start(FleetInfo fleet, Employees employees, int writesPerSecond) {
        return start(fleet, employees, writesPerSecond, Stores.one(fleet));
    }

    /** Like the other {@code start}, for a dataset that may move to another store. */
    public static Load start(FleetInfo fleet, Employees employees, int writesPerSecond, Stores stores) {
        Load load = new Load(fleet, employees, stores, Tokens.of(fleet));
        load.setRate(writesPerSecond);
        load.pacer.start();
        return load;
    }

    /** 0 pauses the load. */
    public void setRate(int writesPerSecond) {
        this.writesPerSecond = writesPerSecond;
    }

    /** Ends the current step, and begins one that {@link #figures} can be asked about. */
    public void mark(String step) {
        timeline.mark(step, System.nanoTime());
    }

    public long acknowledgedWrites() {
        return acknowledgedWrites.get();
    }

    /** Returns once that many more writes have been acknowledged. */
    public void awaitWrites(long more) {
        long target = acknowledgedWrites.get() + more;
        Waiting.until(more + " more writes are acknowledged", PATIENCE, () -> acknowledgedWrites.get() >= target);
    }

    /** Pauses the load, and returns once every request has its outcome. */
    public void drain() {
        setRate(0);
        Waiting.until("every request has ended", PATIENCE, () -> inFlight.get() == 0);
    }

    /** Reads the tables by SQL while the load goes on, for {@link #check} to hold against the history. */
    public void checkpoint(Layouts layouts) {
        snapshots.addAll(stores.read(layouts, timeline.current()));
    }

    public void stop() {
        stopped = true;
        Waiting.until("the load has stopped", PATIENCE, () -> !pacer.isAlive());
        drain();
    }

    /** Stops the load, reads the tables a last time, and gives every broken promise. */
    public List<Violation> check(Layouts layouts) {
        mark("end");
        stop();
        snapshots.addAll(stores.readAtRest(layouts, timeline.current(), PATIENCE));
        return new Checker(employees::firstContent, employees.count(), stores.oldShards(), stores.newShards()).check(exchanges(), snapshots);
    }

    /** The requests that have ended so far. */
    public List<Exchange> exchanges() {
        return List.copyOf(exchanges);
    }

    /** How many requests have failed, by the step in which they did and the reason. */
    public Map<String, Long> failures() {
        return new TreeMap<>(failures);
    }

    /** The latencies of the requests that were due in the steps that the test picks, and have ended. */
    public Figures figures(Predicate<String> steps) {
        return Figures.of(exchanges, timeline.spans(steps, System.nanoTime()), stores.oldShards());
    }

    @Override
    public void close() {
        stopped = true;
        Waiting.until("the load has stopped", PATIENCE, () -> !pacer.isAlive());
        vertx.close().await();
    }

    private void record(Exchange exchange) {
        workload.saw(exchange);
        exchanges.add(exchange);
        if (exchange.acknowledgedWrite()) {
            acknowledgedWrites.incrementAndGet();
        }
        inFlight.decrementAndGet();
    }

    private void noteFailure(String reason) {
        failures.merge(timeline.current() + ": " + reason, 1L, Long::sum);
    }

    private void pace() {
        SplittableRandom random = new SplittableRandom(~employees.seed());
        long due = System.nanoTime();
        while (!stopped) {
            int rate = writesPerSecond;
            long early = due - System.nanoTime();
            if (rate == 0) {
                LockSupport.parkNanos(IDLE_NANOS);
                due = System.nanoTime();
            } else if (early > 0) {
                LockSupport.parkNanos(early);
            } else {
                inFlight.incrementAndGet();
                URI router = routers.get(random.nextInt(routers.size()));
                lanes.get(random.nextInt(lanes.size())).send(workload.next(), router, due);
                due += TimeUnit.SECONDS.toNanos(1) / (2L * rate);
            }
        }
    }
}
