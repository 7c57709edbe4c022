package dev.switchback.stores.postgres.jdbc;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.postgresql.Driver;

/** Where the driver would encrypt or check less than libpq does with the same URL and environment. */
public final class TlsSettings {
    private static final Map<String, String> VARIABLES = Map.of(
            "sslmode", "PGSSLMODE", "sslrootcert", "PGSSLROOTCERT", "sslcert", "PGSSLCERT", "sslkey", "PGSSLKEY");

    private TlsSettings() {}

    /** The URL, with the variables' settings where it has none of its own. Of two in a URL, the driver takes the last. */
    public static String added(String jdbcUrl, Map<String, String> environment) {
        Properties inUrl = Driver.parseURL(jdbcUrl, null);
        if (inUrl == null) {
            return jdbcUrl;
        }
        Map<String, String> settings = new HashMap<>();
        VARIABLES.forEach((setting, variable) -> {
            String value = inUrl.getProperty(setting, environment.getOrDefault(variable, ""));
            if (!value.isEmpty()) {
                settings.put(setting, value);
            }
        });
        if ("system".equals(settings.get("sslrootcert"))) {
            settings.put("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
            settings.put("sslmode", "verify-full");
        } else if (settings.containsKey("sslrootcert") && "require".equalsIgnoreCase(settings.get("sslmode"))) {
            settings.put("sslmode", "verify-ca");
        }
        StringBuilder url = new StringBuilder(jdbcUrl);
        settings.forEach((setting, value) -> url.append(url.indexOf("?") < 0 ? '?' : '&')
                .append(setting + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8)));
        return url.toString();
    }
}
