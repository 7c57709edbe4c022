package dev.switchback.stores.postgres.jdbc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One call to a server at a time, for all who were waiting when it began. So nobody gets an older answer than a call of their own
 * would give. One of them makes it. It guards nothing, so a call that lasts long, as on a connection that hangs, stops counting.
 */
public final class SharedCall<Q, A> {
    private final Duration rest;
    private final Duration longestTurn;
    private final List<Asked<Q, A>> waiting = new ArrayList<>();
    private long freeAtNanos = System.nanoTime();

    /** Its answer is empty if it has to be asked again. A future equals only itself, and so does this. */
    private record Asked<Q, A>(Object kind, Q question, CompletableFuture<Optional<A>> answer) {}

    /** The {@code rest} lasts from the end of one call to the next. */
    public SharedCall(Duration rest, Duration longestTurn) {
        this.rest = rest;
        this.longestTurn = longestTurn;
    }

    /** For a question that is the same for all. */
    public A ask(Q question, Supplier<A> call) {
        return ask(question, question, all -> Collections.nCopies(all.size(), call.get()));
    }

    /**
     * Returns once a call has answered the question.
     *
     * @param kind only questions of equal kinds share a call
     * @param call answers the questions in their order, or fails for all
     */
    public A ask(Object kind, Q question, Function<List<Q>, List<A>> call) {
        while (true) {
            Asked<Q, A> own = new Asked<>(kind, question, new CompletableFuture<>());
            List<Asked<Q, A>> all = awaitTurn(own);
            if (!all.isEmpty()) {
                answer(all, call);
            }
            try {
                Optional<A> answer = own.answer().join();
                if (answer.isPresent()) {
                    return answer.get();
                }
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
        }
    }

    /** Empty if another's call has taken the question along. */
    private synchronized List<Asked<Q, A>> awaitTurn(Asked<Q, A> own) {
        waiting.add(own);
        try {
            while (waiting.contains(own) && freeAtNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, freeAtNanos - System.nanoTime());
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        if (!waiting.contains(own)) {
            return List.of();
        }
        List<Asked<Q, A>> all =
                waiting.stream().filter(each -> each.kind().equals(own.kind())).toList();
        waiting.removeAll(all);
        freeAfter(longestTurn);
        return all;
    }

    private void answer(List<Asked<Q, A>> all, Function<List<Q>, List<A>> call) {
        try {
            List<A> answers = call.apply(all.stream().map(Asked::question).toList());
            for (int i = 0; i < all.size(); i++) {
                all.get(i).answer().complete(Optional.of(answers.get(i)));
            }
        } catch (RuntimeException e) {
            // The failure of a caller that is being stopped says nothing of the server.
            if (!Thread.currentThread().isInterrupted()) {
                all.forEach(each -> each.answer().completeExceptionally(e));
            }
            throw e;
        } finally {
            all.forEach(each -> each.answer().complete(Optional.empty()));
            freeAfter(rest);
        }
    }

    private synchronized void freeAfter(Duration time) {
        freeAtNanos = System.nanoTime() + time.toNanos();
        notifyAll();
    }
}
