package dev.switchback.agent.worker;

import dev.switchback.agent.throttle.Sampler;
import dev.switchback.agent.throttle.Streams;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.AgentReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** A worker's loops: one that looks at the store, others that act on what it saw, and what each is waiting for. */
public final class Chores implements AutoCloseable {
    private static final Object ANY_ORDERS = new Object();

    private final String name;
    private final Supplier<Object> orders;
    private final Loops loops = new Loops();
    private final Signal lookNow = new Signal();
    private final Signal looked = new Signal();
    private final Trouble looking;
    private final List<Trouble> troubles = new CopyOnWriteArrayList<>();

    /** A trouble counts for as long as {@code orders} gives what it gave when that arose. */
    public Chores(String name, Supplier<Object> orders) {
        this.name = name;
        this.orders = orders;
        this.looking = new Trouble(name);
    }

    /** For one loop. Of several at once, {@link #trouble} tells the one that was made first. */
    public Trouble newTrouble() {
        Trouble trouble = new Trouble(name);
        troubles.add(trouble);
        return trouble;
    }

    /** The task calls {@link #looked} when it has something to act on. */
    public void startLooking(Loops.Task look) {
        startLooking(() -> AgentReport.INTERVAL, look);
    }

    /** A store that is out of reach costs little to ask, and gets no longer {@code rest}, so that its return is seen. */
    void startLooking(Supplier<Duration> rest, Loops.Task look) {
        loops.start(
                name + " look",
                lookNow,
                () -> blind().isPresent() ? AgentReport.INTERVAL : rest.get(),
                () -> looking.watch(ANY_ORDERS, look));
    }

    public void afterEachLook(String what, Trouble trouble, Loops.Task task) {
        loops.start(name + " " + what, looked, AgentReport.INTERVAL, () -> trouble.watch(orders.get(), task));
    }

    public void every(Duration pause, String what, Trouble trouble, Loops.Task task) {
        loops.start(name + " " + what, new Signal(), pause, () -> trouble.watch(orders.get(), task));
    }

    public void feedThrottle(Sampler sampler, Streams streams, Supplier<Duration> replicaLag) {
        loops.start(name + " throttle", new Signal(), Duration.ZERO, () -> sampler.sample(streams, replicaLag));
    }

    public void looked() {
        looked.raise();
    }

    public void lookNow() {
        lookNow.raise();
    }

    public void ordersChanged() {
        looked.raise();
        lookNow.raise();
    }

    /** Keeps a loop from acting twice on one look. */
    public void awaitFreshLook() throws InterruptedException {
        looked.awaitAfter(lookNow, AgentReport.INTERVAL);
    }

    /** Why the store cannot be looked at, if it cannot. */
    public Optional<Blocker> blind() {
        return looking.under(ANY_ORDERS);
    }

    public Optional<Blocker> trouble() {
        Object current = orders.get();
        return troubles.stream()
                .flatMap(trouble -> trouble.under(current).stream())
                .findFirst();
    }

    public boolean closed() {
        return loops.closed();
    }

    @Override
    public void close() {
        loops.close();
    }
}
