package dev.switchback.agent.index;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The last asking of a question that costs every shard a query. It serves all who came before it began. */
final class LatestAnswer<T> {
    private final Supplier<CompletableFuture<T>> question;
    private final Predicate<T> stands;
    private @Nullable CompletableFuture<T> answer;
    private long askedNanos;

    /** @param stands false for an answer that makes a search wait, which would never end if it were given that one again */
    LatestAnswer(Supplier<CompletableFuture<T>> question, Predicate<T> stands) {
        this.question = question;
        this.stands = stands;
    }

    /** An answer that was asked for after that time. The caller may cancel it. */
    synchronized CompletableFuture<T> since(long nanos) {
        CompletableFuture<T> latest = answer;
        if (latest == null || askedNanos - nanos <= 0 || (latest.isDone() && !stands.test(latest.join()))) {
            askedNanos = System.nanoTime();
            latest = question.get();
            answer = latest;
        }
        return latest.copy();
    }
}
