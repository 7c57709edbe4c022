package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BacklogTest {
    @Test
    void passesItsBoundOnlyIfNoTakeHasReachedTheEndMeanwhile() {
        AtomicLong now = new AtomicLong();
        Backlog backlog = new Backlog(now::get);
        for (boolean leftMore : new boolean[] {true, false, true}) {
            backlog.noteTake(leftMore);
            now.addAndGet(Backlog.LONGEST.toNanos());
            assertThat(backlog.isPastBound()).isFalse();
        }

        backlog.noteTake(true);
        now.incrementAndGet();
        assertThat(backlog.isPastBound()).isTrue();
    }
}
