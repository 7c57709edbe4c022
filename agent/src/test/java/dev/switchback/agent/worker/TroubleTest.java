package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.StoreException;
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

    private String failWith(StoreException.Kind kind) throws InterruptedException {
        trouble.watch("orders", () -> {
            throw new StoreException(kind, "code", "it failed", null);
        });
        return trouble.under("orders").orElseThrow().code();
    }
}
