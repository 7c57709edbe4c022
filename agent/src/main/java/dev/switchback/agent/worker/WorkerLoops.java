package dev.switchback.agent.worker;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** A worker's loops: one that looks at the store, others that act on what it saw, and what each is waiting for. */
public final class WorkerLoops implements AutoCloseable {
    /** The pause of a loop that has nothing to do before the next look. */
    public static final Duration UNTIL_A_LOOK = Loops.UNTIL_RAISED;

    private static final Object ANY_ORDERS = new Object();

    private final String name;
    private final Supplier<Object> orders;
    private final Loops loops = new Loops();
    private final Signal lookNow = new Signal();
    private final Signal looked = new Signal();
    private final Rest rest;
    private final LookBudget budget;
    private final AtomicBoolean askedForLook = new AtomicBoolean();
    private final Trouble looking;
    private final List<Trouble> troubles = new CopyOnWriteArrayList<>();
    private volatile long putOffUntilNanos = System.nanoTime();
    private volatile boolean isLookOwed;
    private volatile Duration doze = Duration.ZERO;
    private volatile Duration leastRest = Duration.ZERO;

    /** A trouble counts for as long as {@code orders} gives what it gave when that arose. */
    public WorkerLoops(String name, Supplier<Object> orders) {
        this(name, orders, new LookBudget(System::nanoTime));
    }

    WorkerLoops(String name, Supplier<Object> orders, LookBudget budget) {
        this.rest = new Rest(lookNow::raise, budget);
        this.budget = budget;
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
        loops.start(name + " look", lookNow, AgentReport.INTERVAL, () -> looking.watch(ANY_ORDERS, look));
    }

    /**
     * The same for looks that may come to {@link Rest}. A store that is out of reach costs little to ask, and gets the usual pause,
     * so that its return is seen.
     *
     * @param news raised after a look that was {@link #askForLook asked for}
     */
    public void startLooking(Supplier<Optional<Rest.Settled>> look, Supplier<List<Watch>> watches, Signal news) {
        loops.start(
                name + " look",
                lookNow,
                this::untilNextLook,
                () -> {
                    isLookOwed = putOffFor().isPositive();
                    if (isLookOwed) {
                        return;
                    }
                    looking.watch(ANY_ORDERS, () -> {
                        boolean asked = askedForLook.get();
                        try {
                            rest.look(look, watches);
                        } finally {
                            askedForLook.compareAndSet(asked, false);
                        }
                        if (asked) {
                            news.raise();
                        }
                    });
                },
                rest::end);
    }

    private Duration untilNextLook() {
        if (isLookOwed) {
            return putOffFor();
        }
        leastRest = budget.leastRest();
        return blind().isPresent() ? AgentReport.INTERVAL : Collections.max(List.of(rest.pause(), doze, leastRest));
    }

    private Duration putOffFor() {
        return Duration.ofNanos(Math.max(0, putOffUntilNanos - System.nanoTime()));
    }

    /** No look begins for this long, whoever asks for it. Zero ends that. */
    void putOffLooks(Duration time) {
        putOffUntilNanos = System.nanoTime() + time.toNanos();
    }

    /** Between looks too, unless they rest. */
    public void afterEachLook(String what, Trouble trouble, Loops.Task task) {
        afterEachLook(what, trouble, () -> isResting() ? UNTIL_A_LOOK : AgentReport.INTERVAL, task);
    }

    /** And after each pause. */
    public void afterEachLook(String what, Trouble trouble, Supplier<Duration> pause, Loops.Task task) {
        loops.start(name + " " + what, looked, pause, () -> trouble.watch(orders.get(), task), () -> {});
    }

    public void every(Duration pause, String what, Trouble trouble, Loops.Task task) {
        loops.start(name + " " + what, new Signal(), pause, () -> trouble.watch(orders.get(), task));
    }

    /** From each look until the next that nobody asks for, at least. */
    public void dozeFor(Duration time) {
        doze = time;
    }

    /** Whether the pace allows another look. Calls that fail for want of processors must not bring more looks than that. */
    boolean mayLookAgain() {
        return !rest.isSpacedOut();
    }

    /** Whether the next look comes late unless somebody calls for it. */
    boolean needsWaking() {
        return isResting() || doze.isPositive() || leastRest.isPositive();
    }

    public boolean isResting() {
        return rest.isResting();
    }

    /** Looks at their usual pace come soon enough. Controllers ask again with each reply, so only the first since the last answer counts. */
    public void askForLook() {
        if ((needsWaking() || rest.isSpacedOut()) && !askedForLook.getAndSet(true)) {
            lookNow.raise();
        }
    }

    public void looked() {
        looked.raise();
    }

    public void lookNow() {
        lookNow.raise();
    }

    public void ordersChanged() {
        rest.disturb();
        looked.raise();
        lookNow.raise();
    }

    /** Keeps a loop from acting twice on one look. */
    public void awaitFreshLook() throws InterruptedException {
        awaitFreshLook(AgentReport.INTERVAL);
    }

    void awaitFreshLook(Duration atMost) throws InterruptedException {
        looked.awaitAfter(lookNow, atMost);
    }

    /** Why the store cannot be looked at, if it cannot. */
    public Optional<Blocker> blind() {
        return looking.under(ANY_ORDERS);
    }

    public Optional<Blocker> trouble() {
        Object current = orders.get();
        return troubles.stream()
                .flatMap(trouble -> trouble.under(current).stream())
                .sorted(Comparator.comparing(blocker -> blocker.code().equals(Trouble.NO_PROGRESS)))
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
