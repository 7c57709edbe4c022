package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.postgresql.Driver;

/** What the driver itself reads from a shard's URL, once the agent's variables are added. */
class TlsSettingsTest {
    private static final Map<String, String> STRICT =
            Map.of("PGSSLMODE", "verify-full", "PGSSLROOTCERT", "/a b/ca.pem");

    @Test
    void theVariablesApplyWhereTheUrlIsSilent() {
        assertThat(read("", STRICT))
                .containsEntry("sslmode", "verify-full")
                .containsEntry("sslrootcert", "/a b/ca.pem");
        assertThat(read("?sslmode=disable", STRICT)).containsEntry("sslmode", "disable");
        assertThat(read("", Map.of())).doesNotContainKey("sslmode");
    }

    @Test
    void anAuthorityIsCheckedAsLibpqWould() {
        assertThat(read("?sslmode=require", STRICT)).containsEntry("sslmode", "verify-ca");
        assertThat(read("?sslmode=require", Map.of())).containsEntry("sslmode", "require");
        assertThat(read("?sslrootcert=system", Map.of()))
                .containsEntry("sslmode", "verify-full")
                .containsKey("sslfactory");
    }

    @Test
    void aStoreBeyondLoopbackMustNameItsMode() {
        // An address from the block for examples, which is only parsed.
        for (String hosts : List.of("192.0.2.1:5432", "127.0.0.1:5432,192.0.2.1:5432")) {
            assertThatThrownBy(() -> requireSslMode(hosts + "/app")).hasMessageContaining("names no sslmode");
            requireSslMode(hosts + "/app?sslmode=prefer");
            requireSslMode(hosts + "/app?sslrootcert=system");
        }
        requireSslMode("localhost/app");
        requireSslMode("[::1]:5432/app");
    }

    /** The wildcard address is no loopback, and leads only to this test's own socket. */
    @Test
    void soMustOneThatAnEarlierReleaseTookIntoUse() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                PostgresDriver driver = new PostgresDriver()) {
            String url = "postgresql://0.0.0.0:" + socket.getLocalPort() + "/app";

            assertThat(driver.mayConnectTo(new StoreSpec("main", List.of(url)))).isFalse();
            assertThat(driver.mayConnectTo(new StoreSpec("main", List.of(url + "?sslmode=prefer"))))
                    .isTrue();
            try (Server server = new Server(url)) {
                assertThatThrownBy(server::brief).hasMessageContaining("names no sslmode");
            }
        }
    }

    private static void requireSslMode(String address) {
        Server.requireSslMode(new StoreSpec("main", List.of("postgresql://" + address)));
    }

    private static Properties read(String query, Map<String, String> environment) {
        return Driver.parseURL(TlsSettings.added("jdbc:postgresql://db:5432/app" + query, environment), null);
    }
}
