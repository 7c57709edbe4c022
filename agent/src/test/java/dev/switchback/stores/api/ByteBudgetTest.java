package dev.switchback.stores.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
    private static final int MB = 1 << 20;

    private final ByteBudget room = new ByteBudget(10 * MB);
    private final List<Integer> allowances = new CopyOnWriteArrayList<>();
    private final Semaphore refusals = new Semaphore(0);

    @Test
    void aLargeReadWaitsUntilAnotherThreadLeavesAndASmallOneDoesNot() throws InterruptedException {
        CompletableFuture<Integer> second;
        try (var _ = room.enter()) {
            read(8 * MB);
            assertThat(allowances).containsExactly(ByteBudget.USUAL_BYTES, 10 * MB);

            assertThat(readElsewhere(1000).join()).isEqualTo(1000);
            second = readElsewhere(4 * MB);
            refusals.acquire(2);
            assertThat(allowances.subList(2, allowances.size())).containsOnly(ByteBudget.UNCOUNTED_BYTES);
            assertThat(second).isNotDone();
        }
        assertThat(second.join()).isEqualTo(4 * MB);
    }

    @Test
    void aThreadNeverWaitsForItself() {
        try (var _ = room.enter()) {
            assertThat(read(30 * MB)).isEqualTo(30 * MB);
            try (var _ = ByteBudget.besideTheLastRead()) {
                assertThat(read(8 * MB)).isEqualTo(8 * MB);
            }
            assertThat(read(8 * MB)).isEqualTo(8 * MB);
        }
    }

    private CompletableFuture<Integer> readElsewhere(int bytes) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (var _ = room.enter()) {
                        return read(bytes);
                    }
                },
                Thread::startVirtualThread);
    }

    private int read(int bytes) {
        return ByteBudget.read(
                allowed -> {
                    allowances.add(allowed);
                    if (bytes > allowed) {
                        refusals.release();
                        throw new ByteBudget.Exceeded(bytes);
                    }
                    return bytes;
                },
                size -> size);
    }
}
