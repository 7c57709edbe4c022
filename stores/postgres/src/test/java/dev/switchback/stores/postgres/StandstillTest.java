package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.jdbc.Standstill;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class StandstillTest {
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final Duration SHORT = Duration.ofMillis(1);

    private final List<String> order = new CopyOnWriteArrayList<>();

    @Test
    void aCallWaitsUntilTheStepHasEnded() throws Exception {
        Standstill standstill = new Standstill(LONG, LONG);
        Thread caller = new Thread(() -> standstill.call(() -> order.add("call")));

        standstill.during(() -> {
            caller.start();
            while (caller.isAlive() && caller.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
            order.add("step");
        });
        caller.join();

        assertThat(order).containsExactly("step", "call");
    }

    @Test
    void aStepThatHangsStopsNoCall() {
        Standstill standstill = new Standstill(LONG, SHORT);

        standstill.during(() -> CompletableFuture.runAsync(() -> standstill.call(() -> order.add("call")))
                .join());

        assertThat(order).containsExactly("call");
    }

    @Test
    void aCallThatHangsStopsNoStep() {
        Standstill standstill = new Standstill(SHORT, LONG);

        standstill.call(() -> CompletableFuture.runAsync(() -> standstill.during(() -> order.add("step")))
                .thenApply(_ -> true)
                .join());

        assertThat(order).containsExactly("step");
    }
}
