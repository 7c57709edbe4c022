package dev.switchback.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.ProblemException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class InspectionsTest {
    private final Inspections inspections = new Inspections();

    @Test
    void aCommandThatIsSentAgainGetsTheAnswerOfItsFirstInspection() throws InterruptedException, ExecutionException {
        CompletableFuture<Object> begun = new CompletableFuture<>();
        CompletableFuture<Object> rehearsal = new CompletableFuture<>();
        Thread.startVirtualThread(() -> inspections.answer("start-1", "plan", () -> {
            begun.complete(true);
            return rehearsal.join();
        }));
        begun.join();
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
    void aFailureIsNotKept() {
        assertThatThrownBy(() -> inspections.answer("start-1", "plan", () -> {
                    throw ProblemException.refused("held_up", "a table is locked", "");
                }))
                .isInstanceOf(ProblemException.class);

        assertThat(inspections.answer("start-1", "plan", () -> "second")).isEqualTo("second");
    }
}
