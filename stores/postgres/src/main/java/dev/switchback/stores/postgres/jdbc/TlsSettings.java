package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.ProblemException;
import java.net.InetAddress;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.postgresql.Driver;

/** Where the driver would encrypt or check less than libpq does with the same URL and environment. */
public final class TlsSettings {
    private static final Map<String, String> VARIABLES = Map.of(
            "sslmode", "PGSSLMODE", "sslrootcert", "PGSSLROOTCERT", "sslcert", "PGSSLCERT", "sslkey", "PGSSLKEY");

    private TlsSettings() {}

    /** The driver's default falls back to plain text, and believes any server. That must be somebody's choice. */
    static void requireChosen(String shard, String jdbcUrl) {
        Properties settings = Driver.parseURL(jdbcUrl, null);
        if (settings != null
                && settings.getProperty("sslmode") == null
                && !Boolean.parseBoolean(settings.getProperty("ssl"))
                && Stream.of(settings.getProperty("PGHOST", "").split(",")).anyMatch(TlsSettings::isBeyondLoopback)) {
            throw ProblemException.refused(
                    "sslmode_missing",
                    shard + " is not on loopback, and its URL names no sslmode, so nothing would check who answers",
                    "add ?sslmode=verify-full&sslrootcert=FILE to the URL, or set PGSSLMODE for the agents; on a network that you trust, sslmode=prefer does as libpq would");
        }
    }

    private static boolean isBeyondLoopback(String host) {
        try {
            return !Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException _) {
            // The attempt to connect says so.
            return false;
        }
    }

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
