package dev.switchback.agent.move.copy;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.Side;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CompanionsTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNewShardThatHangsIsLeftToItsOwnWorker() {
        Range range = new Range(0, null, null, 0, 1, Epoch.NONE);
        Ranges ranges = fake(Ranges.class, Map.of("unfinished", _ -> List.of(range)));
        Side side = fake(Side.class, Map.of("ranges", _ -> ranges));
        Companions companions = new Companions(Ranges.Pass.COPY, 0, ranges, List.of(0, 1, 2), _ -> side);
        CompletableFuture<Boolean> hung = new CompletableFuture<>();
        List<String> ends = List.of("5");

        companions.bring(companions.in(range).orElseThrow(), range, ends, 5, each -> each.link() == 2 || hung.join());
        hung.complete(true);

        assertThat(companions.in(range.after(ends, 5).orElseThrow()).orElseThrow())
                .extracting(Companions.Companion::link)
                .containsExactly(2);
    }
}
