package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.postgres.jdbc.SharedCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A question is a number, its kind is its sign, and its answer is its double. Each call lasts until the test ends it. */
@Timeout(60)
class SharedCallTest {
    private record Call(List<Integer> questions, Thread caller, CompletableFuture<Void> end) {}

    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private SharedCall<Integer, Integer> shared = new SharedCall<>(Duration.ZERO, Duration.ofHours(1));

    @Test
    void thoseWhoComeDuringACallShareTheNextWithTheirKind() throws InterruptedException {
        CompletableFuture<Integer> first = ask(1);
        Call under = calls.take();
        List<CompletableFuture<Integer>> later = List.of(ask(2), ask(-3), ask(4));

        under.end().complete(null);

        assertThat(List.of(endNext(), endNext())).containsExactlyInAnyOrder(List.of(2, 4), List.of(-3));
        assertThat(first.join()).isEqualTo(2);
        assertThat(later).map(CompletableFuture::join).containsExactly(4, -6, 8);
    }

    @Test
    void aFailureIsSharedToo() throws InterruptedException {
        List<CompletableFuture<Integer>> both = askTogether();

        calls.take().end().completeExceptionally(new IllegalStateException("down"));

        both.forEach(answer -> assertThatThrownBy(answer::join).hasMessageContaining("down"));
    }

    @Test
    void exceptThatOfACallerWhoIsBeingStopped() throws InterruptedException {
        List<CompletableFuture<Integer>> both = askTogether();
        Call failing = calls.take();

        failing.caller().interrupt();
        failing.end().completeExceptionally(new IllegalStateException("interrupted"));

        int again = endNext().getFirst();
        assertThat(both.get(again - 2).join()).isEqualTo(2 * again);
    }

    @Test
    void aCallThatHangsStopsCounting() throws InterruptedException {
        shared = new SharedCall<>(Duration.ZERO, Duration.ofMillis(1));
        var _ = ask(1);
        Call hanging = calls.take();

        CompletableFuture<Integer> later = ask(2);

        assertThat(endNext()).containsExactly(2);
        assertThat(later.join()).isEqualTo(4);
        hanging.end().complete(null);
    }

    private List<CompletableFuture<Integer>> askTogether() throws InterruptedException {
        var _ = ask(1);
        Call under = calls.take();
        List<CompletableFuture<Integer>> both = List.of(ask(2), ask(3));
        under.end().complete(null);
        return both;
    }

    private List<Integer> endNext() throws InterruptedException {
        Call call = calls.take();
        call.end().complete(null);
        return call.questions();
    }

    /** Returns once it waits, for its turn or in its call. */
    private CompletableFuture<Integer> ask(int question) {
        CompletableFuture<Thread> started = new CompletableFuture<>();
        CompletableFuture<Integer> answer = CompletableFuture.supplyAsync(
                () -> shared.ask(Integer.signum(question), question, this::call),
                task -> started.complete(Thread.ofPlatform().daemon().start(task)));
        while (!List.of(Thread.State.WAITING, Thread.State.TIMED_WAITING)
                .contains(started.join().getState())) {
            LockSupport.parkNanos(1_000_000);
        }
        return answer;
    }

    private List<Integer> call(List<Integer> questions) {
        Call call = new Call(questions, Thread.currentThread(), new CompletableFuture<>());
        calls.add(call);
        call.end().join();
        return questions.stream().map(question -> 2 * question).toList();
    }
}
