package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.failure;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException.Kind;
import dev.switchback.stores.api.WriteAliases;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several nodes, TLS and passwords. */
class ConnectingTest extends OnAServer {
    @Test
    void callsMoveOnFromNodesThatFail() throws IOException {
        IndexLayout layout = created("failover");
        AtomicInteger asked = new AtomicInteger();
        try (Proxy failing = Proxy.plain(behind.direct, (request, _, _) -> {
            // Any slow call has every node probed.
            if (!request.getRequestURI().getPath().equals("/_cluster/health")) {
                asked.incrementAndGet();
            }
            return Proxy.reply(502, "no");
        })) {
            String dead;
            try (Proxy stopped = Proxy.plain(behind.direct, (_, body, forward) -> forward.apply(body))) {
                dead = stopped.url();
            }
            assertThat(failure(() -> open(dead).refresh(layout)).kind()).isEqualTo(Kind.UNREACHABLE);
            // A node that is slow to answer its probe is passed over.
            while (asked.get() == 0) {
                SearchStore several = open(dead, failing.url(), server.url() + "/");
                assertThat(several.write(layout, WriteAliases.FIRST, many(1))).isEmpty();
                assertThat(several.read(layout, List.of("0"))).hasSize(1);
            }
            assertThat(asked).hasValue(1);
        }
    }

    @Test
    void aGuardedClusterNeedsItsCertificateAndItsPassword(@TempDir Path dir) throws Exception {
        IndexLayout layout = created("guarded");
        Path certificate = dir.resolve("ca.pem");
        Path passwords = dir.resolve("passwords");
        try (Proxy proxy = Proxy.guarded(behind.direct, certificate, "agent:pä ss:word");
                OpenSearchDriver untrusting =
                        new OpenSearchDriver(Map.of(ClusterCredentials.PASSWORDS, passwords.toString()));
                OpenSearchDriver driver = new OpenSearchDriver(Map.of(
                        ClusterCredentials.PASSWORDS,
                        passwords.toString(),
                        ClusterCredentials.CERTIFICATES,
                        certificate.toString()))) {
            String url = "https://agent@127.0.0.1:" + proxy.port();
            String byName = url.replace("127.0.0.1", "localhost");
            SearchStoreSpec spec = new SearchStoreSpec("guarded", List.of(url));
            SearchStore guarded = driver.open(spec);
            Files.writeString(passwords, byName + " outdated\n");
            assertThat(failure(() -> guarded.refresh(layout))).hasMessageContaining("has no password for " + url);
            assertThat(failure(() -> driver.open(new SearchStoreSpec("guarded", List.of(byName)))
                            .refresh(layout)))
                    .hasMessageContaining("TLS");
            Files.writeString(passwords, url + " outdated\n");
            assertThat(failure(() -> guarded.refresh(layout)))
                    .hasMessageContaining("another user or password")
                    .hasMessageNotContaining("outdated");
            Files.writeString(passwords, "\uFEFF" + url + "/  pä ss:word\r\n\r\n# " + url + " outdated\r\n");
            assertThat(guarded.write(layout, WriteAliases.FIRST, many(1))).isEmpty();
            assertThat(failure(() -> untrusting.open(spec).refresh(layout)))
                    .hasMessageContaining(ClusterCredentials.CERTIFICATES);
        }
    }
}
