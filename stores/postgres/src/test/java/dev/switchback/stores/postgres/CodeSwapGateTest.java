package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.jdbc.CodeSwapGate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class CodeSwapGateTest {
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final Duration SHORT = Duration.ofMillis(1);

    private final List<String> order = new CopyOnWriteArrayList<>();

    @Test
    void aCallWaitsUntilTheStepHasEnded() throws Exception {
        CodeSwapGate codeSwapGate = new CodeSwapGate(LONG, LONG);
        Thread caller = new Thread(() -> codeSwapGate.call(() -> order.add("call")));

        codeSwapGate.during(() -> {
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
        CodeSwapGate codeSwapGate = new CodeSwapGate(LONG, SHORT);

        codeSwapGate.during(() -> CompletableFuture.runAsync(() -> codeSwapGate.call(() -> order.add("call")))
                .join());

        assertThat(order).containsExactly("call");
    }

    @Test
    void aCallThatHangsStopsNoStep() {
        CodeSwapGate codeSwapGate = new CodeSwapGate(SHORT, LONG);

        codeSwapGate.call(() -> CompletableFuture.runAsync(() -> codeSwapGate.during(() -> order.add("step")))
                .thenApply(_ -> true)
                .join());

        assertThat(order).containsExactly("step");
    }
}
