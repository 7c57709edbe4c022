package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.LoneSearchServer;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Tests of the search store on a real server, which they all share. Each begins with no index. */
@Timeout(300)
@ExtendWith(OnAServer.Starter.class)
abstract class OnAServer {
    private static final OpenSearchDriver DRIVER = new OpenSearchDriver(Map.of());

    static final SearchStore.Planned NO_RECORDS = (_, _) -> {};

    static LoneSearchServer server;
    static SearchStore store;
    static Fixtures behind;

    /** The server stops when the last class has run. */
    static final class Starter implements BeforeAllCallback {
        @Override
        public void beforeAll(ExtensionContext context) throws Exception {
            if (server != null) {
                return;
            }
            Path dir = Files.createTempDirectory("switchback-search-test");
            HttpClient http =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
            server = new LoneSearchServer(dir);
            store = open(server.url());
            behind = new Fixtures(server.url(), http);
            // Each look at the disks lifts the blocks with which tests stand in for a full one.
            behind.call("PUT", "/_cluster/settings", """
                    {'persistent':{'cluster.routing.allocation.disk.threshold_enabled':false,
                     'cluster.blocks.create_index.auto_release':false}}""");
            AutoCloseable stop = () -> {
                DRIVER.close();
                http.close();
                server.stop();
                org.assertj.core.util.Files.delete(dir.toFile());
            };
            context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).put(Starter.class, stop);
        }
    }

    @AfterEach
    final void deleteEveryIndex() {
        behind.attempt("PUT", "/*/_settings?expand_wildcards=all", "{'index.blocks.read_only':false}");
        behind.call("DELETE", "/*?expand_wildcards=all", "");
    }

    static SearchStore open(String... urls) {
        return DRIVER.open(new SearchStoreSpec("search", List.of(urls)));
    }

    static IndexLayout created(String index) {
        IndexLayout layout = layout(index, 1);
        store.create(layout, () -> true);
        store.create(layout, () -> true);
        return layout;
    }

    static List<Document> many(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> document("" + i, 1, "{'age':" + i + "}"))
                .toList();
    }

    /** The ids, tombstones aside. */
    static List<String> scanned(SearchStore from, IndexLayout layout, int slices) {
        return scanned(from, layout, slices, null).stream()
                .filter(document -> document.source() != null)
                .map(Document::id)
                .toList();
    }

    static List<Document> scanned(SearchStore from, IndexLayout layout, int slices, SearchStore.Mark since) {
        List<Document> documents = new ArrayList<>();
        for (int slice = 0; slice < slices; slice++) {
            try (SearchStore.Scan scan = from.scan(layout, slice, slices, since)) {
                documents.addAll(rest(scan));
            }
        }
        return documents;
    }

    static List<Document> rest(SearchStore.Scan scan) {
        List<Document> documents = new ArrayList<>();
        for (List<Document> page = page(scan); !page.isEmpty(); page = page(scan)) {
            documents.addAll(page);
        }
        return documents;
    }

    static List<Document> page(SearchStore.Scan scan) {
        List<SearchStore.Listed> page = scan.next();
        List<String> ids = page.stream().map(SearchStore.Listed::id).toList();
        Map<String, Document> read = scan.read(ids, document -> document);
        List<Document> documents = new ArrayList<>();
        for (SearchStore.Listed listed : page) {
            Document document = requireNonNull(read.get(listed.id()), () -> listed + " was not read");
            assertThat(document.version()).as("version of %s", listed.id()).isEqualTo(listed.version());
            documents.add(document);
        }
        return documents;
    }
}
