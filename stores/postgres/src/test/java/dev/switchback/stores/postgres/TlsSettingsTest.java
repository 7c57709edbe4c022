package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.jdbc.TlsSettings;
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

    private static Properties read(String query, Map<String, String> environment) {
        return Driver.parseURL(TlsSettings.added("jdbc:postgresql://db:5432/app" + query, environment), null);
    }
}
