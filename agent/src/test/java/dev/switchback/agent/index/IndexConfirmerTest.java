package dev.switchback.agent.index;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** What wrapped SQL hears when it has committed behind an outbox that does not end. */
class IndexConfirmerTest {
    private static final IndexLayout LAYOUT = new IndexLayout(new LayoutId(5), null, new IndexDesign("staff", 0));

    @Test
    void aBacklogThatIsDrainingIsNoOutage() {
        Feed.Entry entry = new Feed.Entry(List.of("7"), new Version(new Epoch(1), 1), "{}", null, 1);
        AtomicReference<Feed.Batch> batch = new AtomicReference<>(new Feed.Batch(List.of(entry), 1, true));
        ServedIndex index = IndexOutageTest.index(
                fake(Feed.class, Map.of("take", _ -> batch.get(), "clear", _ -> true)),
                fake(SearchStore.class, Map.of("write", _ -> Map.of())),
                LAYOUT);
        SettleRequest request =
                new SettleRequest("people", LAYOUT.id(), new SqlTicket.Part(0, List.of(new Epoch(1))), 77, false);

        DataReply reply = new IndexConfirmer(() -> index.couriers(0).toList())
                .settle(request)
                .join();
        batch.set(new Feed.Batch(List.of(), 0, false));

        assertThat(((DataReply.Failed) reply).problem().code()).isEqualTo(SettleRequest.BACKLOG);
    }
}
