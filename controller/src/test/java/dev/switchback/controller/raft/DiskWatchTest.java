package dev.switchback.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
    private final AtomicLong appended = new AtomicLong();
    private final AtomicLong flushed = new AtomicLong();
    private final AtomicLong nanos = new AtomicLong();
    private final DiskWatch watch = new DiskWatch(appended::get, flushed::get, nanos::get);

    private boolean hangsAfterTheLimit() {
        nanos.addAndGet(DiskWatch.LIMIT.toNanos() + 1);
        return watch.hangs();
    }

    @Test
    void aDiskThatIsOnlySlowHoldsUpTheEntryThatCameDuringItsLastFlush() {
        List<Boolean> heldUp = new ArrayList<>();
        for (int second = 0; second < 6; second++) {
            appended.set(Math.min(second + 1, 2));
            flushed.set(second / 2);
            heldUp.add(watch.hasHeldUp(Duration.ofMillis(2500)));
            assertThat(watch.hangs()).isFalse();
            nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        }
        assertThat(heldUp).containsExactly(false, false, false, false, true, false);
    }

    @Test
    void onlyAFlushThatStandsStillBehindTheLogIsAHang() {
        assertThat(hangsAfterTheLimit()).as("idle").isFalse();

        appended.set(10);
        flushed.set(1);
        assertThat(hangsAfterTheLimit()).as("slow").isFalse();
        assertThat(hangsAfterTheLimit()).as("stuck").isTrue();

        flushed.set(2);
        assertThat(watch.hangs()).as("back").isFalse();
    }
}
