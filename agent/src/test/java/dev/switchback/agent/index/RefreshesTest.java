package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RefreshesTest {
    @Test
    void aRefreshCoversOnlyThoseWhoCameBeforeItBegan() {
        AtomicLong during = new AtomicLong();
        long before = System.nanoTime() - 1;
        Refreshes refreshes = refreshes(Map.of("refresh", _ -> during.getAndSet(System.nanoTime())));
        assertThat(refreshes.cover(before)).isFalse();

        refreshes.refreshNow();
        assertThat(refreshes.cover(before)).isTrue();
        assertThat(refreshes.cover(during.get())).isFalse();
    }

    @Test
    void aRefreshThatFailsCoversNobody() {
        long before = System.nanoTime() - 1;
        Refreshes refreshes = refreshes(Map.of());
        assertThatThrownBy(refreshes::refreshNow).hasMessage("down");
        assertThat(refreshes.cover(before)).isFalse();
    }

    private static Refreshes refreshes(Map<String, Function<Object[], Object>> answers) {
        return new Refreshes(
                IndexOutageTest.fake(SearchStore.class, answers),
                new IndexLayout(new LayoutId(5), null, new IndexDesign("staff", 0)),
                1,
                () -> {},
                Thread::startVirtualThread);
    }
}
