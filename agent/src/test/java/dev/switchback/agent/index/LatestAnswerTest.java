package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LatestAnswerTest {
    private final List<CompletableFuture<Boolean>> askings = new ArrayList<>();
    private final LatestAnswer<Boolean> latest = new LatestAnswer<>(
            () -> {
                askings.add(new CompletableFuture<>());
                return askings.getLast();
            },
            answer -> answer);
    private final long before = System.nanoTime() - 1;

    @Test
    void thoseWhoCameBeforeItBeganShareAnAskingThatOneOfThemCannotCancel() {
        latest.since(before).cancel(false);
        CompletableFuture<Boolean> second = latest.since(before);
        askings.getFirst().complete(true);

        assertThat(second).isCompletedWithValue(true);
        assertThat(latest.since(before)).isCompletedWithValue(true);
        assertThat(askings).hasSize(1);
    }

    @Test
    void oneWhoCameLaterAsksAgain() {
        var _ = latest.since(before);
        CompletableFuture<Boolean> later = latest.since(System.nanoTime());
        askings.getFirst().complete(true);

        assertThat(later).isNotDone();
    }

    @Test
    void anAnswerThatDoesNotStandIsNotGivenAgain() {
        var _ = latest.since(before);
        askings.getFirst().complete(false);

        assertThat(latest.since(before)).isNotDone();
    }
}
