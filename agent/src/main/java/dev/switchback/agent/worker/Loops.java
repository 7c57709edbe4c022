package dev.switchback.agent.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that each repeat one task until they are closed. */
public final class Loops implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Loops.class);

    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean closed;

    /** A task that may block. */
    public interface Task {
        void run() throws InterruptedException;
    }

    /** Runs the task now, then after each pause, or sooner when the signal is raised. */
    public void start(String name, Signal signal, Duration pause, Task task) {
        start(name, signal, () -> pause, task);
    }

    /** The same, with a pause that is asked for after each run. */
    synchronized void start(String name, Signal signal, Supplier<Duration> pause, Task task) {
        threads.add(Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                long seen = signal.await(-1, Duration.ZERO);
                while (!closed) {
                    try {
                        task.run();
                    } catch (RuntimeException e) {
                        LOG.error("{} failed, and will run again", name, e);
                    }
                    seen = signal.await(seen, pause.get());
                }
            } catch (InterruptedException stopped) {
                LOG.debug("{} stopped", name);
            }
        }));
    }

    boolean closed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
    }
}
