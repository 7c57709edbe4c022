package dev.switchback.agent.move.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OldSilenceTest {
    @Test
    void itIsToldWhileTheLookStillHangsAndEndsWithAnAnswer() {
        CompletableFuture<Void> answer = new CompletableFuture<>();
        OldSilence silence = new OldSilence(answer::join);
        assertThat(silence.lasts()).isFalse();

        silence.during(() -> {
            awaitLasting(silence, true);
            answer.complete(null);
            awaitLasting(silence, false);
            return answer;
        });
    }

    private static void awaitLasting(OldSilence silence, boolean wanted) {
        while (silence.lasts() != wanted && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(10_000_000);
        }
    }
}
