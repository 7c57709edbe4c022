package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkerLoopsTest {
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore mayEnd = new Semaphore(0);
    private final Signal news = new Signal();

    @Test
    void askingAgainWhileTheAnswerIsOnItsWayBringsNoFurtherLook() throws InterruptedException {
        try (WorkerLoops loops = new WorkerLoops("shard", () -> "orders")) {
            loops.startLooking(this::look, () -> List.of(new QuietWatch()), news);
            begun.acquire();
            mayEnd.release();
            while (!loops.isResting()) {
                Thread.onSpinWait();
            }

            loops.askForLook();
            begun.acquire();
            loops.askForLook();
            for (int unasked = 0; unasked < 2; unasked++) {
                loops.lookNow();
                mayEnd.release();
                begun.acquire();
            }
            assertThat(news.raises()).isOne();

            loops.askForLook();
            mayEnd.release(2);
            assertThat(news.await(1, Duration.ofHours(1))).isEqualTo(2);
        }
    }

    @Test
    void aLookThatIsPutOffComesByItselfAndNoSooner() throws InterruptedException {
        try (WorkerLoops loops = new WorkerLoops("link", () -> "orders")) {
            mayEnd.release(2);
            loops.startLooking(this::look, () -> List.of(new QuietWatch()), news);
            begun.acquire();
            while (!loops.isResting()) {
                Thread.onSpinWait();
            }
            Duration time = Duration.ofMillis(300);
            long began = System.nanoTime();

            loops.putOffLooks(time);
            loops.lookNow();

            begun.acquire();
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(time);
        }
    }

    @Test
    void oneThatDozesLooksWhenItIsAsked() throws InterruptedException {
        try (WorkerLoops loops = new WorkerLoops("link", () -> "orders")) {
            loops.dozeFor(Duration.ofHours(1));
            mayEnd.release(2);
            loops.startLooking(() -> look().filter(_ -> false), List::of, news);
            begun.acquire();

            loops.askForLook();

            assertThat(news.await(0, Duration.ofHours(1))).isOne();
        }
    }

    private Optional<Rest.Settled> look() {
        begun.release();
        mayEnd.acquireUninterruptibly();
        return Optional.of(new Rest.Settled("the same", Duration.ofHours(1)));
    }

    private static final class QuietWatch implements Watch {
        @Override
        public boolean cover(Runnable changed) {
            return true;
        }

        @Override
        public boolean takeChange() {
            return false;
        }

        @Override
        public void close() {}
    }
}
