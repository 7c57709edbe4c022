package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.WriteAliases;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The size of a search's reply is the client's choice, so it is bounded before it is read. */
class SearchRoomTest extends OnAServer {
    @Test
    void aReplyPastTheLimitIsRefusedAndOneWithNoRoomIsShed() throws Exception {
        IndexLayout layout = created("roomy");
        String large = "{'name':'" + "x ".repeat(2_500_000) + "'}";
        store.write(layout, WriteAliases.FIRST, List.of(document("a", 1, large)));
        store.write(layout, WriteAliases.FIRST, List.of(document("b", 1, large)));
        store.refresh(layout);
        Map<String, String> one = Map.of("size", "1");

        assertThatThrownBy(() -> store.search(layout, Map.of(), "")).hasMessageContaining("over the limit");

        List<SearchRoom> others = Stream.generate(SearchRoom::new).limit(6).toList();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            URI search = URI.create(server.url() + "/" + layout.concreteIndex() + "/_search?size=1");
            for (SearchRoom room : others) {
                http.send(HttpRequest.newBuilder(search).build(), room);
            }
            assertThatThrownBy(() -> store.search(layout, one, "")).hasMessageContaining("too many large");
            assertThat(store.search(layout, Map.of("size", "0"), "").status()).isEqualTo(200);
        } finally {
            others.forEach(SearchRoom::close);
        }
        assertThat(store.search(layout, one, "").body()).hasSizeGreaterThan(5_000_000);
    }
}
