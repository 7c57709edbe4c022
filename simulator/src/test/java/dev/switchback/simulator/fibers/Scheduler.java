package dev.switchback.simulator.fibers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Passes one baton among fibers, which are virtual threads. A fiber keeps it until it waits. The next is drawn from those
 * that can go on, and when none can, the clock jumps to the first deadline.
 */
public final class Scheduler {
    static final long FOREVER = Long.MAX_VALUE / 2;

    private static final ThreadLocal<Fiber> CURRENT = new ThreadLocal<>();
    private static final long NANOS_PER_TURN = 1_000;

    final IdentityHashMap<Object, Monitor> monitors = new IdentityHashMap<>();

    private final RandomGenerator random;
    private final List<Fiber> fibers = new ArrayList<>();
    private final List<Fiber> ready = new ArrayList<>();
    private final CompletableFuture<Optional<Throwable>> ended = new CompletableFuture<>();
    private volatile Fiber holder;
    private Throwable failure;
    private boolean ending;
    private long nowNanos;
    private long turns;

    /** Unwinds a fiber whose node has died. */
    private static final class Killed extends Error {
        private static final long serialVersionUID = 1;

        Killed() {
            super(null, null, false, false);
        }
    }

    /** A fiber's work. Whatever it throws fails the run. */
    public interface Task {
        void run() throws Exception;
    }

    final class Fiber {
        final Scheduler scheduler = Scheduler.this;
        final Node node;
        boolean interrupted;
        private Thread thread;
        private BooleanSupplier until = () -> true;
        private long deadlineNanos;

        private Fiber(Node node) {
            this.node = node;
        }

        private boolean mustDie() {
            return node.dead || ending;
        }
    }

    public Scheduler(RandomGenerator random) {
        this.random = random;
    }

    /** Returns once {@code main} has ended or any fiber has failed, and all the others have unwound. */
    public Optional<Throwable> run(Task main) {
        start(new Node("world"), () -> {
            main.run();
            ending = true;
        });
        passBaton();
        return ended.join();
    }

    public long nanos() {
        return nowNanos;
    }

    public long turns() {
        return turns;
    }

    /** The node of the calling fiber. */
    public static Node node() {
        return current().node;
    }

    public Thread start(Node node, Task task) {
        Fiber fiber = new Fiber(node);
        fiber.thread = Thread.ofVirtual().name(node.name()).unstarted(() -> live(fiber, task));
        fibers.add(fiber);
        fiber.thread.start();
        return fiber.thread;
    }

    public void sleep(Duration time) {
        await(() -> false, time.toNanos());
    }

    /** Whether the condition came true in time. It must change nothing, since any fiber may evaluate it. */
    public boolean await(BooleanSupplier condition, Duration limit) {
        return await(condition, limit.toNanos());
    }

    boolean await(BooleanSupplier condition, long limitNanos) {
        Fiber self = current();
        if (self.mustDie()) {
            throw new Killed();
        }
        if (condition.getAsBoolean()) {
            return true;
        }
        self.until = condition;
        self.deadlineNanos = nowNanos + Math.min(limitNanos, FOREVER);
        passBaton();
        awaitBaton(self);
        return condition.getAsBoolean();
    }

    static Fiber current() {
        return CURRENT.get();
    }

    Optional<Fiber> fiberOf(Thread thread) {
        return fibers.stream().filter(fiber -> fiber.thread.equals(thread)).findAny();
    }

    private void live(Fiber self, Task task) {
        CURRENT.set(self);
        try {
            awaitBaton(self);
            task.run();
        } catch (Exception | Error thrown) {
            if (!self.mustDie()) {
                failure = thrown;
                ending = true;
            }
        }
        fibers.remove(self);
        if (fibers.isEmpty()) {
            ended.complete(Optional.ofNullable(failure));
        } else {
            passBaton();
        }
    }

    private void awaitBaton(Fiber self) {
        while (!self.equals(holder)) {
            LockSupport.park();
        }
        if (self.mustDie()) {
            throw new Killed();
        }
    }

    private void passBaton() {
        turns++;
        nowNanos += NANOS_PER_TURN;
        for (long next = gatherReady(); ready.isEmpty(); next = gatherReady()) {
            nowNanos = next;
        }
        Fiber chosen = ready.get(random.nextInt(ready.size()));
        holder = chosen;
        LockSupport.unpark(chosen.thread);
    }

    /** Returns the next moment at which one of the others may be ready. */
    private long gatherReady() {
        ready.clear();
        long next = Long.MAX_VALUE;
        for (Fiber fiber : fibers) {
            if (fiber.mustDie()) {
                ready.add(fiber);
            } else if (fiber.node.pausedUntilNanos > nowNanos) {
                next = Math.min(next, fiber.node.pausedUntilNanos);
            } else if (fiber.deadlineNanos <= nowNanos || fiber.until.getAsBoolean()) {
                ready.add(fiber);
            } else {
                next = Math.min(next, fiber.deadlineNanos);
            }
        }
        return next;
    }
}
