package dev.switchback.controller;

import static org.assertj.core.api.Assertions.assertThat;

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
