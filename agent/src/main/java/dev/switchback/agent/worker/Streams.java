package dev.switchback.agent.worker;

import dev.switchback.agent.throttle.Pace;
import dev.switchback.agent.throttle.Permits;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Runs chunks of the copy or of verification side by side, each under one of the throttle's {@link Permits}. */
public final class Streams {
    private final Permits permits;

    Streams(Permits permits) {
        this.permits = permits;
    }

    public void limit(Throttle throttle, int shards) {
        permits.limit(throttle, shards);
    }

    public boolean working() {
        return permits.working();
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
        Permits.Stint stint = permits.begin(work);
        List<Thread> threads = IntStream.range(0, Pace.STREAMS)
                .mapToObj(i -> Thread.ofPlatform()
                        .name(name + " " + work + " " + i)
                        .daemon()
                        .start(() -> {
                            try {
                                stream(stint, chunk, follower, goOn);
                            } catch (RuntimeException e) {
                                failure.compareAndSet(null, e);
                            } catch (InterruptedException stopped) {
                                Thread.currentThread().interrupt();
                            }
                        }))
                .toList();
        try (stint) {
            for (Thread thread : threads) {
                thread.join();
            }
        }
        RuntimeException failed = failure.get();
        if (failed != null) {
            throw failed;
        }
    }

    private static void stream(
            Permits.Stint stint, IntUnaryOperator chunk, IntUnaryOperator follower, BooleanSupplier goOn)
            throws InterruptedException {
        boolean more = true;
        while (more) {
            more = stint.run(size -> attempt(chunk, size), size -> attempt(follower, size), goOn);
        }
    }

    /** A chunk that meets a writer's lock gives way, and is simply run again. */
    private static int attempt(IntUnaryOperator chunk, int size) {
        try (var _ = ByteBudget.FOR_BACKGROUND.enter()) {
            return chunk.applyAsInt(size);
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.CONTENDED) {
                return 0;
            }
            throw e;
        }
    }
}
