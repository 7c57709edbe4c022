package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DeadlinesTest {
    @Test
    void thoseThatAreNotCancelledFallDueInOrderThoughTheTimersOwnWas() {
        Vertx vertx = Vertx.vertx();
        List<String> due = new ArrayList<>();
        CompletableFuture<List<String>> all = new CompletableFuture<>();
        vertx.runOnContext(_ -> {
            Deadlines deadlines = new Deadlines(vertx, Duration.ofMillis(20));
            Deadlines.Deadline first = deadlines.set(() -> due.add("first"));
            deadlines.set(() -> due.add("second"));
            Deadlines.Deadline third = deadlines.set(() -> due.add("third"));
            deadlines.set(() -> {
                due.add("fourth");
                deadlines.set(() -> all.complete(due));
            });
            first.cancel();
            third.cancel();
            first.cancel();
        });

        assertThat(all.join()).containsExactly("second", "fourth");
        vertx.close().await();
    }
}
