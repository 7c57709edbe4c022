package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TroubleTest {
    private final Trouble trouble = new Trouble("shard");

    @Test
    void aStepThatFailsOnceAfterAnOutageHasNotFailedForGood() throws InterruptedException {
        failWith(StoreException.Kind.UNREACHABLE);
        failWith(StoreException.Kind.UNREACHABLE);
        assertThat(failWith(StoreException.Kind.FAILED)).isNotEqualTo("step_failed");
        failWith(StoreException.Kind.FAILED);
        assertThat(failWith(StoreException.Kind.FAILED)).isEqualTo("step_failed");
    }

    @Test
    void anErrorOfTheAgentsOwnIsToldOnceItRepeats() {
        for (int tries = 0; tries < 3; tries++) {
            assertThat(trouble.under("orders")).isEmpty();
            assertThatThrownBy(() -> trouble.watch("orders", () -> {
                        throw new NumberFormatException("a salary");
                    }))
                    .isInstanceOf(NumberFormatException.class);
        }

        assertThat(trouble.under("orders").orElseThrow().message())
                .contains("NumberFormatException")
                .doesNotContain("salary");
    }

    @Test
    void anyWaitThatDoesNotEndIsTold() {
        for (int tries = 0; tries < 15; tries++) {
            assertThat(trouble.under("orders")).isEmpty();
            // That spares the pause.
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> trouble.watch("orders", () -> {
                        throw StoreException.notReady("it has a commit that does not end");
                    }))
                    .isInstanceOf(InterruptedException.class);
        }

        assertThat(trouble.under("orders").orElseThrow().message()).contains("a commit that does not end");
    }

    @Test
    void butItHidesNoOtherLoopsFailure() throws InterruptedException {
        try (WorkerLoops loops = new WorkerLoops("shard", () -> "orders")) {
            Blocker cause = Blocker.of("step_failed", "a role is missing", "create it");
            for (Blocker blocker : List.of(Trouble.gettingNoFurther(StoreException.notReady("it waits")), cause)) {
                Trouble ofLoop = loops.newTrouble();
                ofLoop.watch("orders", () -> {});
                ofLoop.waitFor(Optional.of(blocker));
            }

            assertThat(loops.trouble()).contains(cause);
        }
    }

    private String failWith(StoreException.Kind kind) throws InterruptedException {
        trouble.watch("orders", () -> {
            throw new StoreException(kind, "code", "it failed", null);
        });
        return trouble.under("orders").orElseThrow().code();
    }
}
