package dev.switchback.controller.decide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.search.IndexReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class IndexInboxTest {
    private final AtomicLong nanos = new AtomicLong();
    private final IndexInbox inbox = new IndexInbox(nanos::get);

    @Test
    void aLateLookLosesToANewerOneThatChangedNothing() {
        take(5, 2, 2, null);
        assertThat(take(9, 2, 2, null)).isFalse();

        assertThat(take(7, 2, 1, null)).isFalse();
        assertThat(take(11, 1, 1, null)).as("under earlier orders").isFalse();
        assertThat(inbox.looks()).extracting(IndexReport::look).containsExactly(9L);
    }

    @Test
    void looksMayStartAgainUnderLaterOrdersOrOnceNothingIsHeld() {
        take(9, 2, 2, null);

        assertThat(take(3, 3, 1, null)).isTrue();
        assertThat(take(0, 3, 0, null)).isTrue();
    }

    @Test
    void anOutageIsNewsAndLastsWhileReportsAreUnbroken() {
        Blocker lost = Blocker.of("mirror_unavailable", "no answer", "");
        take(1, 2, 2, null);
        assertThat(take(2, 2, 2, lost)).isTrue();
        nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        take(3, 2, 2, lost);
        assertThat(inbox.of("finder", 0).orElseThrow().lasted()).hasSeconds(1);

        nanos.addAndGet(Duration.ofSeconds(3).toNanos());
        assertThat(inbox.looks()).isEmpty();
        take(4, 2, 2, lost);
        assertThat(inbox.of("finder", 0).orElseThrow().lasted()).isZero();
    }

    private boolean take(long look, long ordersEpoch, long applied, Blocker waiting) {
        IndexReport.Facts facts = new IndexReport.Facts(new Epoch(applied), List.of(), null, List.of(), List.of());
        ShardProgress progress = new ShardProgress(0, 0, 0, 0, 0, null, waiting);
        return inbox.take(List.of(new IndexReport("finder", 0, look, new Epoch(ordersEpoch), facts, progress)));
    }
}
