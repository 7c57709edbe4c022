package dev.switchback.agent.throttle;

import dev.switchback.protocol.orders.Throttle;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Room;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Runs chunks of the copy or of verification side by side, as fast as the {@link Pace} allows. */
public final class Streams {
    private static final Duration LONGEST_SLEEP = Duration.ofSeconds(1);
    private static final long RECHECK_MILLIS = 50;

    private final Pace pace;
    private double recordsPerSecond;
    private long nextChunkNanos = System.nanoTime();
    private int busy;
    private boolean working;

    public Streams(SharedPace shared) {
        pace = new Pace(shared);
    }

    public synchronized void limit(Throttle throttle, int shards) {
        pace.limit(throttle);
        double cap = (double) throttle.maxRecordsPerSecond() / shards;
        if (cap != recordsPerSecond) {
            recordsPerSecond = cap;
            nextChunkNanos = System.nanoTime();
        }
    }

    synchronized void observe(WriteLatency.Interval writes, Duration replicaLag) {
        if (working) {
            pace.observe(writes, replicaLag);
            notifyAll();
        } else {
            pace.observeIdle(writes);
        }
    }

    public synchronized boolean working() {
        return working;
    }

    public synchronized Optional<String> slowed() {
        if (!working) {
            return Optional.empty();
        }
        return pace.slowed()
                .or(() -> recordsPerSecond > 0 ? Optional.of("at the rate limit") : Optional.empty())
                .or(() -> pace.isHeldBackByOthers()
                        ? Optional.of("the agent's shards share one budget")
                        : Optional.empty());
    }

    /** Returns when no chunk is left, or {@code wanted} turns false. Fails with the first chunk that does. */
    public void run(String name, Pace.Work work, IntUnaryOperator chunk, BooleanSupplier wanted)
            throws InterruptedException {
        run(name, work, chunk, _ -> 0, wanted);
    }

    /** After each chunk the same stream runs {@code follower} at the same size. That counts towards the share, and not the cap. */
    public void run(
            String name, Pace.Work work, IntUnaryOperator chunk, IntUnaryOperator follower, BooleanSupplier wanted)
            throws InterruptedException {
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        BooleanSupplier goOn = () -> failure.get() == null && wanted.getAsBoolean();
        begin(work);
        List<Thread> threads = IntStream.range(0, Pace.STREAMS)
                .mapToObj(i -> Thread.ofPlatform()
                        .name(name + " " + work + " " + i)
                        .daemon()
                        .start(() -> {
                            try {
                                stream(chunk, follower, goOn);
                            } catch (RuntimeException e) {
                                failure.compareAndSet(null, e);
                            } catch (InterruptedException stopped) {
                                Thread.currentThread().interrupt();
                            }
                        }))
                .toList();
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } finally {
            end();
        }
        RuntimeException failed = failure.get();
        if (failed != null) {
            throw failed;
        }
    }

    private void stream(IntUnaryOperator chunk, IntUnaryOperator follower, BooleanSupplier goOn)
            throws InterruptedException {
        for (int size = takeTurn(goOn); size > 0; size = takeTurn(goOn)) {
            int records = 0;
            try {
                long began = System.nanoTime();
                records = attempt(chunk, size);
                if (records == Mirror.NOTHING_FREE) {
                    return;
                }
                chunkTook(size, records, Duration.ofNanos(System.nanoTime() - began));
                if (records > 0) {
                    attempt(follower, size);
                }
                rest(Duration.ofNanos(System.nanoTime() - began), goOn);
            } finally {
                // A chunk that outgrows its size is catching up with inserts, which no cap may keep it from.
                endTurn(size - Math.clamp(records, 0, size));
            }
        }
    }

    /** A rest among many shards may be long, so it ends as soon as the share has grown or the work is no longer wanted. */
    private void rest(Duration took, BooleanSupplier goOn) throws InterruptedException {
        long began = System.nanoTime();
        for (Duration left = restAfter(took);
                left.isPositive() && goOn.getAsBoolean();
                left = restAfter(took).minusNanos(System.nanoTime() - began)) {
            Thread.sleep(Collections.min(List.of(left, LONGEST_SLEEP)));
        }
    }

    synchronized int probeSpacing() {
        return pace.probeSpacing();
    }

    /** A chunk that meets a writer's lock gives way, and is simply run again. */
    private static int attempt(IntUnaryOperator chunk, int size) {
        try (var _ = Room.FOR_BACKGROUND.enter()) {
            return chunk.applyAsInt(size);
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.CONTENDED) {
                return 0;
            }
            throw e;
        }
    }

    /** The size of the chunk to run, or 0 to stop. */
    private synchronized int takeTurn(BooleanSupplier goOn) throws InterruptedException {
        while (goOn.getAsBoolean()) {
            long now = System.nanoTime();
            long early = recordsPerSecond > 0 ? nextChunkNanos - now : 0;
            if (early <= 0 && busy < pace.streams()) {
                int size = pace.chunkSize(recordsPerSecond);
                busy++;
                // A little credit makes up for late wake-ups, without a burst after a long pause.
                nextChunkNanos =
                        Math.max(nextChunkNanos, now - TimeUnit.MILLISECONDS.toNanos(RECHECK_MILLIS)) + nanosFor(size);
                return size;
            }
            wait(early > 0 ? Math.clamp(TimeUnit.NANOSECONDS.toMillis(early), 1, RECHECK_MILLIS) : RECHECK_MILLIS);
        }
        return 0;
    }

    private synchronized void chunkTook(int size, int records, Duration took) {
        pace.chunkTook(size, records, took);
    }

    private synchronized Duration restAfter(Duration took) {
        return pace.restAfter(took);
    }

    private synchronized void endTurn(int unusedRecords) {
        busy--;
        nextChunkNanos -= nanosFor(unusedRecords);
        notifyAll();
    }

    private long nanosFor(int records) {
        return recordsPerSecond > 0 ? (long) (records * 1e9 / recordsPerSecond) : 0;
    }

    private synchronized void begin(Pace.Work work) {
        pace.begin(work);
        working = true;
    }

    private synchronized void end() {
        pace.end();
        working = false;
    }
}
