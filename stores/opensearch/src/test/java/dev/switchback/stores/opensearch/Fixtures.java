package dev.switchback.stores.opensearch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.StoreException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Plans and layouts for the tests, and a way to the server behind the driver's back. JSON is written with ' for ". */
final class Fixtures {
    static final String MAPPINGS =
            "{'properties':{'name':{'type':'text'},'age':{'type':'long'},'team':{'type':'keyword'}}}";

    final Cluster direct;

    Fixtures(String url, HttpClient http) {
        this.direct =
                new Cluster(new SearchStoreSpec("direct", List.of(url)), () -> http, new ClusterCredentials(Map.of()));
    }

    static String json(String text) {
        return text.replace('\'', '"');
    }

    static IndexPlan building(String index, String settings, String mappings) {
        return new IndexPlan(
                "build",
                "people",
                Duration.ZERO,
                index,
                index,
                "search",
                null,
                json(settings),
                json(mappings),
                "",
                WhenDown.SUSPEND,
                Acknowledge.INDEXED);
    }

    static IndexPlan adopting(String index, String existing) {
        return new IndexPlan(
                "adopt",
                "people",
                Duration.ZERO,
                index,
                index,
                "search",
                existing,
                null,
                null,
                "",
                WhenDown.SUSPEND,
                Acknowledge.INDEXED);
    }

    static IndexLayout layout(String index, long id) {
        return layout(building(index, "{'number_of_shards':2}", MAPPINGS), id);
    }

    static IndexLayout layout(IndexPlan plan, long id) {
        return new IndexLayout(new LayoutId(id), plan, new IndexDesign(null, 0));
    }

    static void pointAlias(SearchStore store, IndexLayout layout) {
        assertThat(store.pointAlias(layout, new Epoch(layout.id().value()), () -> true, new Memory()))
                .isTrue();
    }

    static final class Memory implements SearchStore.KeptFilter {
        private String filter;

        @Override
        public Optional<String> read() {
            return Optional.ofNullable(filter);
        }

        @Override
        public void keep(String seen) {
            filter = seen;
        }
    }

    static Document document(String id, long version, String source) {
        return new Document(id, version, json(source));
    }

    static Document tombstone(String id, long version) {
        return new Document(id, version, null);
    }

    static StoreException failure(Runnable call) {
        StoreException failure = catchThrowableOfType(StoreException.class, call::run);
        assertThat(failure).as("the call's failure").isNotNull();
        return failure;
    }

    Reply attempt(String method, String path, String body) {
        return direct.send(Call.of(method, path, json(body)).within(Duration.ofMinutes(3)));
    }

    JsonNode call(String method, String path, String body) {
        Reply reply = attempt(method, path, body);
        assertThat(reply.isOk()).as(reply.text()).isTrue();
        return reply.json();
    }

    List<String> indexes(String pattern) {
        return List.copyOf(call("GET", "/" + pattern, "").propertyNames());
    }

    List<String> visible(String target) {
        call("POST", "/" + target + "/_refresh", "");
        return call("GET", "/" + target + "/_search", "").findValuesAsString("_id");
    }
}
