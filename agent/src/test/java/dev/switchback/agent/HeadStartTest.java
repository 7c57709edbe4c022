package dev.switchback.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.traffic.Lanes;
import dev.switchback.agent.traffic.Pending;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each group stays in the store until the test lets it go. */
@Timeout(60)
class HeadStartTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final BlockingQueue<Integer> sizes = new LinkedBlockingQueue<>();
    private final Semaphore commits = new Semaphore(0);

    @AfterEach
    void letAllGo() {
        commits.release(100);
        threads.shutdownNow();
    }

    @Test
    void writesThatComeDuringAGroupFormTheNextOne() throws InterruptedException {
        Lanes lanes = withOneGroupRunning(Duration.ofHours(1));
        write(lanes, 3);
        commits.release();
        assertThat(sizes.take()).isEqualTo(3);
    }

    @Test
    void manyWritesDoNotWait() throws InterruptedException {
        write(withOneGroupRunning(Duration.ofHours(1)), 12);
        assertThat(sizes.take()).isEqualTo(12);
    }

    @Test
    void aSlowGroupHoldsUpNoOtherForLong() throws InterruptedException {
        write(withOneGroupRunning(Duration.ofMillis(3)), 1);
        assertThat(sizes.take()).isEqualTo(1);
    }

    private Lanes withOneGroupRunning(Duration headStart) throws InterruptedException {
        Lanes lanes = new Lanes(() -> 3, 3, headStart, threads, group -> {
            sizes.add(group.size());
            commits.acquireUninterruptibly();
        });
        lanes.submit(put("first"));
        assertThat(sizes.take()).isEqualTo(1);
        return lanes;
    }

    private static void write(Lanes lanes, int records) {
        IntStream.range(0, records).forEach(record -> lanes.submit(put("key " + record)));
    }

    private static Pending put(String key) {
        return Pending.of(List.of(new Operation(Operation.Kind.PUT, List.of(key), new Epoch(1), "{}", null, null)));
    }
}
