package dev.switchback.agent.index;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchDriver;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexRehearsalTest {
    /** With no sampled document every stored field is unmatched, and only the query's columns tell. */
    @Test
    void anAdoptionIsRefusedForTheStoredFieldsThatTheQueryHasNoColumnFor() {
        Feed.Sample sample = new Feed.Sample(0, List.of("title"), List.of(), 0);
        SearchStore.Rehearsed found = new SearchStore.Rehearsed(
                new IndexDesign("goods_v1", 1), Map.of(), Set.of("title", "rank"), List.of(), List.of());
        SearchStore store = fake(SearchStore.class, Map.of("rehearse", _ -> found));
        IndexRehearsal rehearsal = new IndexRehearsal(
                fake(StoreDriver.class, Map.of("sampleDocuments", _ -> sample)),
                fake(SearchDriver.class, Map.of("open", _ -> store)));
        IndexPlan plan = new IndexPlan(
                "adopt",
                "goods",
                Duration.ZERO,
                "goods",
                "goods",
                "search",
                "goods_v1",
                null,
                null,
                "",
                WhenDown.SUSPEND,
                Acknowledge.INDEXED);

        assertThatThrownBy(() -> rehearsal.run(new IndexInspection(null, null, null, plan, true)))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("store rank, which");
    }
}
