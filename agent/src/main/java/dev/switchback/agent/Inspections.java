package dev.switchback.agent;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Inspects the stores once for a command, however often that is sent. Rehearsals of one plan lock each other out, so on a
 * slow machine each repeat would make the answer later still, and bring on the next. Another command gets an inspection
 * of its own, because the tables may have been changed for it.
 */
final class Inspections {
    /** The controller that asked may have gone, and the next comes with the client's next try. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(30);

    private record Asked(String command, Object question) {}

    private final Map<Asked, CompletableFuture<Object>> answers = new ConcurrentHashMap<>();

    Object answer(String command, Object question, Supplier<Object> inspection) {
        Asked asked = new Asked(command, question);
        CompletableFuture<Object> own = new CompletableFuture<>();
        CompletableFuture<Object> earlier = answers.putIfAbsent(asked, own);
        if (earlier == null) {
            inspect(asked, own, inspection);
        }
        try {
            return (earlier == null ? own : earlier).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void inspect(Asked asked, CompletableFuture<Object> answer, Supplier<Object> inspection) {
        try {
            answer.complete(inspection.get());
            CompletableFuture.delayedExecutor(KEPT_FOR.toSeconds(), TimeUnit.SECONDS)
                    .execute(() -> answers.remove(asked));
        } catch (RuntimeException | Error failed) {
            answers.remove(asked);
            answer.completeExceptionally(failed);
        }
    }
}
