package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.jdbc.WorkQueue;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
    private final List<String> done = new CopyOnWriteArrayList<>();

    @Test
    void theSecondWaitsForTheFirst() throws InterruptedException {
        assertTheSecondWaits(new WorkQueue(1, Duration.ofMinutes(2)));
    }

    private void assertTheSecondWaits(WorkQueue queue) throws InterruptedException {
        Thread second = new Thread(() -> queue.inTurn(() -> done.add("second")));
        queue.inTurn(() -> {
            second.start();
            while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
            done.add("first");
        });
        second.join();
        assertThat(done).containsExactly("first", "second");
    }

    @Test
    void aCrowdGoesInNoMoreWavesThanAllowed() throws InterruptedException {
        WorkQueue queue = new WorkQueue(1, 2, Duration.ofHours(1));
        Phaser pair = new Phaser(2);
        List<Thread> others = Stream.generate(() ->
                        new Thread(() -> queue.inTurn(() -> done.add("met " + pair.arriveAndAwaitAdvance()))))
                .limit(2)
                .toList();

        queue.inTurn(() -> others.forEach(other -> {
            other.start();
            while (!Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING).contains(other.getState())) {
                Thread.onSpinWait();
            }
        }));

        for (Thread other : others) {
            other.join(Duration.ofMinutes(1));
        }
        assertThat(done).containsExactly("met 1", "met 1");
    }

    @Test
    void underStrainOneGoesAtATime() throws InterruptedException {
        WorkQueue queue = new WorkQueue(8, 1, Duration.ofMinutes(2), () -> true);
        assertTheSecondWaits(queue);
    }

    @Test
    void oneThatHangsDoesNotStopTheOthers() {
        WorkQueue queue = new WorkQueue(1, Duration.ofMillis(1));
        queue.inTurn(() -> queue.inTurn(() -> done.add("second")));
        assertThat(done).containsExactly("second");
    }
}
