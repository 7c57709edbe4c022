package dev.switchback.agent.move.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangeoverTest {
    @Test
    void aQuestionWaitsUntilTheLinkIsOpenAgain() {
        Changeover changeover = new Changeover(Duration.ofMinutes(1));
        assertThat(changeover.outlast()).isTrue();

        CompletableFuture<Boolean> asked;
        try (Changeover.UnderWay _ = changeover.begin()) {
            asked = CompletableFuture.supplyAsync(changeover::outlast, Thread::startVirtualThread);
            assertThat(asked).failsWithin(Duration.ofMillis(50));
        }

        assertThat(asked.join()).isTrue();
    }

    @Test
    void butNotForAStepThatHangs() {
        Changeover changeover = new Changeover(Duration.ofMillis(10));
        try (Changeover.UnderWay _ = changeover.begin()) {
            assertThat(changeover.outlast()).isFalse();
        }
    }
}
