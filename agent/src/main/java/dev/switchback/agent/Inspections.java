package dev.switchback.agent;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Inspects the stores once for a command, however often that is sent. Rehearsals of one plan lock each other out, so on a
 * slow machine each repeat would make the answer later still, and bring on the next. Another command gets an inspection
 * of its own, because the tables may have been changed for it.
 */
final class Inspections {
    /** The controller that asked may have gone, and the next comes with the client's next try. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(30);

    /**
     * An inspection may hang on a server that has vanished, and it takes a new connection to find that out. So a repeat
     * does begin another after this long, and after twice as long each time.
     */
    private static final Duration FIRST_ALONE_FOR = Duration.ofSeconds(15);

    private record Asked(String command, Object question) {}

    private final Map<Asked, Tries> asked = new ConcurrentHashMap<>();
    private final LongSupplier nanos;

    Inspections(LongSupplier nanos) {
        this.nanos = nanos;
    }

    Object answer(String command, Object question, Supplier<Object> inspection) {
        Tries tries = asked.computeIfAbsent(new Asked(command, question), Tries::new);
        if (tries.mayBegin()) {
            try {
                tries.succeeded(inspection.get());
            } catch (RuntimeException | Error failure) {
                tries.failed(failure);
            }
        }
        try {
            return tries.answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** The first to succeed gives the answer, or else the last to fail. */
    private final class Tries {
        final CompletableFuture<Object> answer = new CompletableFuture<>();
        private final Asked key;
        private Duration aloneFor = FIRST_ALONE_FOR;
        private long nextNanos = nanos.getAsLong();
        private int running;

        Tries(Asked key) {
            this.key = key;
        }

        synchronized boolean mayBegin() {
            if (answer.isDone() || nanos.getAsLong() - nextNanos < 0) {
                return false;
            }
            nextNanos = nanos.getAsLong() + aloneFor.toNanos();
            aloneFor = aloneFor.multipliedBy(2);
            running++;
            return true;
        }

        void succeeded(Object found) {
            answer.complete(found);
            CompletableFuture.delayedExecutor(KEPT_FOR.toSeconds(), TimeUnit.SECONDS)
                    .execute(() -> asked.remove(key, this));
        }

        synchronized void failed(Throwable failure) {
            if (--running == 0) {
                asked.remove(key, this);
                answer.completeExceptionally(failure);
            }
        }
    }
}
