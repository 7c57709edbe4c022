package dev.switchback.agent.index;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.traffic.Outage;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.WriteAliases;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** In a move's contract, where the old store feeds the index and the new one has yet to take it over. */
class IndexSuccessionTest {
    private static final IndexLayout LAYOUT = SearchesTest.layout("only", 1);
    private static final SearchStore.Runs RUNS = new SearchStore.Runs(Map.of(0, Set.of("a")), Map.of(0, "a"));

    private final AtomicBoolean inherited = new AtomicBoolean();
    private final AtomicInteger collections = new AtomicInteger();
    private final WriteAliases doors =
            fake(WriteAliases.class, Map.of("crowded", _ -> collections.incrementAndGet() < 0));
    private final SearchStore store = fake(SearchStore.class, Map.of("runs", _ -> RUNS, "writeAliases", _ -> doors));
    private final ServedIndex old = IndexOutageTest.index(feed(new AtomicBoolean(true)), store, LAYOUT);
    private final ServedIndex heir = new ServedIndex(
            old.orders(), old.slicing(), store, _ -> feed(inherited), Thread::startVirtualThread, null, old);

    private static Feed feed(AtomicBoolean matchesTheIndex) {
        Source source = fake(Source.class, Map.of("unchanged", _ -> matchesTheIndex.get()));
        Checkpoints checkpoints =
                fake(Checkpoints.class, Map.of("trust", _ -> Optional.of(new Checkpoints.Trust(1, RUNS))));
        Feed.Fence open = new Feed.Fence(new Epoch(1), new Epoch(1), 1, true, LAYOUT.id(), List.of());
        return fake(Feed.class, Map.of("source", _ -> source, "checkpoints", _ -> checkpoints, "fence", _ -> open));
    }

    @Test
    void theOldShardsDoorsStayOpenUntilThen() throws InterruptedException {
        try (IndexWatch watch = new IndexWatch(heir, LAYOUT)) {
            watch.collectIfDue();
            assertThat(collections).hasValue(0);

            inherited.set(true);
            watch.collectIfDue();
            assertThat(collections).hasValue(1);
        }
    }

    @Test
    void nobodyWaitsForOldShardsWhoseWritesKeepFailing() throws InterruptedException {
        IndexSuccession succession = heir.succession().orElseThrow();
        assertThat(succession.isOver()).isFalse();

        Outage outage = old.courier(0, LAYOUT).outage();
        while (outage.lasting(WhenDown.SUSPEND_AFTER).isEmpty()) {
            outage.note("its door is closed");
            Thread.sleep(100);
        }

        assertThat(succession.isOver()).isTrue();
        assertThat(succession.mayYetInherit(LAYOUT)).isFalse();
    }
}
