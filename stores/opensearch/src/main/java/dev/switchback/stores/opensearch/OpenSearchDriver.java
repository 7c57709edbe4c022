package dev.switchback.stores.opensearch;

import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.stores.api.SearchDriver;
import dev.switchback.stores.api.SearchStore;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens OpenSearch clusters, with the passwords and certificates that this process's environment names. */
public final class OpenSearchDriver implements SearchDriver {
    private final ClusterCredentials credentials;
    private @Nullable HttpClient http;

    public OpenSearchDriver() {
        this(System.getenv());
    }

    OpenSearchDriver(Map<String, String> environment) {
        this.credentials = new ClusterCredentials(environment);
    }

    @Override
    public SearchStore open(SearchStoreSpec store) {
        return new OpenSearchStore(new Cluster(store, this::http, credentials));
    }

    @Override
    public List<Finding> examine(SearchStoreSpec store) {
        return new ClusterDoctor(store.name(), new Cluster(store, this::http, credentials)).examine();
    }

    /** Made when first needed, because it has threads of its own, and most agents never need it. */
    private synchronized HttpClient http() {
        if (http == null) {
            http = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .connectTimeout(Duration.ofSeconds(2))
                    .sslContext(credentials.trust())
                    .build();
        }
        return http;
    }

    @Override
    public synchronized void close() {
        if (http != null) {
            http.shutdownNow();
        }
    }
}
