package dev.switchback.agent.worker;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that each repeat one task until they are closed. */
public final class Loops implements AutoCloseable {
    /** The pause of a loop that has nothing to do before its signal is raised. */
    public static final Duration UNTIL_RAISED = Duration.ofHours(1);

    private static final Logger LOG = LoggerFactory.getLogger(Loops.class);

    private static final Duration LONG_PAUSE = Duration.ofSeconds(3);

    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    /** A task that may block. */
    public interface Task {
        void run() throws InterruptedException;
    }

    /** Runs the task now, then after each pause, or sooner when the signal is raised. */
    public void start(String name, Signal signal, Duration pause, Task task) {
        start(name, signal, () -> pause, task, () -> {});
    }

    /** The same, with a pause that is asked for after each run. {@code last} runs once it has been closed. */
    public void start(String name, Signal signal, Supplier<Duration> pause, Task task, Runnable last) {
        new Loop(name, signal, pause, task, last).goOn(signal.raises());
    }

    /** It gives up its thread for a long pause, since an agent may have thousands of loops with nothing to do. */
    private final class Loop {
        private final String name;
        private final Signal signal;
        private final Supplier<Duration> pause;
        private final Task task;
        private final Runnable last;

        Loop(String name, Signal signal, Supplier<Duration> pause, Task task, Runnable last) {
            this.name = name;
            this.signal = signal;
            this.pause = pause;
            this.task = task;
            this.last = last;
        }

        void goOn(long seen) {
            handOver(Thread.ofPlatform().daemon(), () -> repeat(seen));
        }

        private void repeat(long first) throws InterruptedException {
            long seen = first;
            while (!closed) {
                try {
                    task.run();
                } catch (RuntimeException e) {
                    LOG.error("{} failed, and will run again", name, e);
                }
                Duration next = pause.get();
                if (next.compareTo(LONG_PAUSE) > 0) {
                    long known = seen;
                    handOver(Thread.ofVirtual(), () -> goOn(signal.await(known, next)));
                    return;
                }
                seen = signal.await(seen, next);
            }
            last.run();
        }

        private void handOver(Thread.Builder kind, Task part) {
            Runnable body = () -> {
                try {
                    part.run();
                } catch (InterruptedException stopped) {
                    LOG.debug("{} stopped", name);
                    last.run();
                } finally {
                    synchronized (Loops.this) {
                        threads.remove(Thread.currentThread());
                    }
                }
            };
            synchronized (Loops.this) {
                if (!closed) {
                    threads.add(kind.name(name).start(body));
                    return;
                }
            }
            last.run();
        }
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
