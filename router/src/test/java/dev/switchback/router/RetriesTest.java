package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RetriesTest {
    private static final Duration LONG = Duration.ofMinutes(5);

    private final Vertx vertx = Vertx.vertx();
    private final Retries retries = new Retries(vertx);
    private final List<String> tried = new ArrayList<>();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @Test
    void aFewTryAtATimeWithoutHoldingUpAnotherShardAndTheRestFollowTheFirstThatIsServed() {
        onTheLoop(() -> {
            IntStream.range(0, 1000).forEach(_ -> retry("stalled"));
            retry("healthy");
            assertThat(tried).hasSizeLessThan(10).endsWith("healthy");

            retries.release("stalled");
            assertThat(tried).hasSize(1001);
        });
    }

    @Test
    void eachGetsItsTurnThoughNoneIsServedOrElseIsGivenUp() {
        CompletableFuture<String> patient = new CompletableFuture<>();
        CompletableFuture<String> hasty = new CompletableFuture<>();
        onTheLoop(() -> {
            IntStream.range(0, 20).forEach(_ -> retry("stalled"));
            retries.inTurn("stalled", Duration.ZERO, () -> hasty.complete("tried"), () -> hasty.complete("given up"));
            retries.inTurn("stalled", LONG, () -> patient.complete("tried"), () -> patient.complete("given up"));
        });

        assertThat(List.of(patient.join(), hasty.join())).containsExactly("tried", "given up");
    }

    private void retry(String shard) {
        retries.inTurn(shard, LONG, () -> tried.add(shard), () -> {});
    }

    private void onTheLoop(Runnable steps) {
        CompletableFuture.runAsync(steps, task -> vertx.runOnContext(_ -> task.run()))
                .join();
    }
}
