package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.client.FakeRouter.Reply;
import dev.switchback.client.FakeRouter.Seen;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SearchIndexTest {
    private static final String QUERY = "{\"query\": {\"term\": {\"pay\": 1.10}}}";

    private final FakeRouter router = new FakeRouter();
    private final SearchIndex staff = SwitchbackClient.builder()
            .routers(List.of(router.url()))
            .token("token")
            .retryFor(Duration.ofSeconds(60))
            .build()
            .index("staff");

    @AfterEach
    void stop() {
        router.close();
    }

    @Test
    void aSearchIsSentAgainWhenItsAnswerIsLost() {
        router.script.addAll(
                List.of(FakeRouter.HANG_UP, Reply.problem(504, "timeout"), new Reply(200, "{\"took\": 1.10}")));

        assertThat(staff.search(QUERY, Map.of("q", "a&b é")))
                .isEqualTo(new SearchResult("{\"took\": 1.10}", "original", 0));
        assertThat(router.seen)
                .hasSize(3)
                .containsOnly(new Seen("POST", "/v1/indexes/staff/_search?q=a%26b%20%C3%A9", null, QUERY));
    }

    @Test
    void aBadQueryIsRefusedInOpenSearchsWords() {
        router.script.add(new Reply(400, "{\"error\": \"unknown query\"}"));

        assertThatThrownBy(() -> staff.search(QUERY))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("unknown query");
    }
}
