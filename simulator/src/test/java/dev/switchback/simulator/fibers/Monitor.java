package dev.switchback.simulator.fibers;

/** Stands in for an object's monitor, which would block a thread without handing on the baton. */
final class Monitor {
    private Scheduler.Fiber owner;
    private int depth;
    private int sleepers;
    private long notices;

    static Monitor of(Object lock) {
        return Scheduler.current().scheduler.monitors.computeIfAbsent(lock, _ -> new Monitor());
    }

    void enter() {
        Scheduler.Fiber self = Scheduler.current();
        if (owner != null && !self.equals(owner)) {
            sleepers++;
            self.scheduler.await(() -> owner == null, Scheduler.FOREVER);
            sleepers--;
        }
        owner = self;
        depth++;
    }

    /** Never throws, and a killed fiber may come here from a wait in which it did not hold the monitor. */
    void exit(Object lock) {
        Scheduler.Fiber self = Scheduler.current();
        if (self.equals(owner) && --depth == 0) {
            owner = null;
            if (sleepers == 0) {
                self.scheduler.monitors.remove(lock);
            }
        }
    }

    void await(long limitNanos) throws InterruptedException {
        int held = depth;
        long seen = notices;
        owner = null;
        depth = 0;
        sleepers++;
        try {
            Hooks.block(() -> notices != seen, limitNanos);
        } finally {
            sleepers--;
            enter();
            depth = held;
        }
    }

    void wakeAll() {
        notices++;
    }
}
