package dev.switchback.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.ProblemException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InspectionsTest {
    private final AtomicLong nanos = new AtomicLong();
    private final Inspections inspections = new Inspections(nanos::get);

    @Test
    void aCommandThatIsSentAgainGetsTheAnswerOfItsFirstInspection() throws InterruptedException, ExecutionException {
        CompletableFuture<Object> rehearsal = beginRehearsal();
        FutureTask<Object> repeat = new FutureTask<>(() -> inspections.answer("start-1", "plan", () -> "second"));
        Thread waiting = Thread.startVirtualThread(repeat);
        while (waiting.isAlive() && waiting.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        assertThat(inspections.answer("start-2", "plan", () -> "own")).isEqualTo("own");
        assertThat(inspections.answer("start-1", "other layout", () -> "own")).isEqualTo("own");
        rehearsal.complete("first");

        assertThat(repeat.get()).isEqualTo("first");
        assertThat(inspections.answer("start-1", "plan", () -> "third")).isEqualTo("first");
    }

    @Test
    void aRepeatIsNotKeptWaitingByAnInspectionThatHangs() {
        CompletableFuture<Object> hanging = beginRehearsal();
        nanos.addAndGet(Duration.ofSeconds(15).toNanos());

        // Its new connection is what breaks the first one's.
        Object answer = inspections.answer("start-1", "plan", () -> {
            hanging.completeExceptionally(new IllegalStateException("the connection broke"));
            return "second";
        });

        assertThat(answer).isEqualTo("second");
    }

    @Test
    void aFailureIsNotKept() {
        assertThatThrownBy(() -> inspections.answer("start-1", "plan", () -> {
                    throw ProblemException.refused("held_up", "a table is locked", "");
                }))
                .isInstanceOf(ProblemException.class);

        assertThat(inspections.answer("start-1", "plan", () -> "second")).isEqualTo("second");
    }

    /** It goes on until the result is completed. */
    private CompletableFuture<Object> beginRehearsal() {
        CompletableFuture<Object> begun = new CompletableFuture<>();
        CompletableFuture<Object> rehearsal = new CompletableFuture<>();
        Thread.startVirtualThread(() -> inspections.answer("start-1", "plan", () -> {
            begun.complete(true);
            return rehearsal.join();
        }));
        begun.join();
        return rehearsal;
    }
}
