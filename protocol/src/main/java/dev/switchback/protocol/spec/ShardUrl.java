package dev.switchback.protocol.spec;

import dev.switchback.protocol.ProblemException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a libpq URL, as they were written.
 *
 * @param hosts with commas between them, each perhaps with a port
 * @param path empty, or a slash and the database
 */
public record ShardUrl(
        @Nullable String user,
        String hosts,
        String path,
        @Nullable String query) {
    private static final Pattern LIBPQ_URL =
            Pattern.compile("postgres(?:ql)?://(?:([^@/]*)@)?([^/?]+)(/[^?]*)?(?:\\?(.*))?");

    public static ShardUrl parse(String url) {
        Matcher parts = LIBPQ_URL.matcher(url);
        if (!parts.matches()) {
            throw ProblemException.refused(
                    "bad_url", url + " is not a PostgreSQL URL", "write postgresql://USER@HOST:PORT/DATABASE");
        }
        return new ShardUrl(
                parts.group(1), parts.group(2), Objects.requireNonNullElse(parts.group(3), ""), parts.group(4));
    }

    /**
     * The way past a pooler, for the SQL port, which needs sessions of its own. The setting {@code direct} gives it, as
     * {@code HOST:PORT} or {@code HOST:PORT/DATABASE}.
     */
    public ShardUrl direct() {
        String direct = settings().get("direct");
        if (direct == null) {
            return this;
        }
        int slash = direct.indexOf('/');
        return slash < 0
                ? new ShardUrl(user, direct, path, query)
                : new ShardUrl(user, direct.substring(0, slash), direct.substring(slash), query);
    }

    /** As for libpq, a URL that names none means the user's. */
    public String database() {
        return decoded(path.length() > 1 ? path.substring(1) : Objects.requireNonNullElse(user, ""));
    }

    /** Of two with one name, the last counts. */
    public Map<String, String> settings() {
        Map<String, String> settings = new HashMap<>();
        for (String setting : Objects.requireNonNullElse(query, "").split("&", -1)) {
            int equals = setting.indexOf('=');
            if (equals > 0) {
                settings.put(setting.substring(0, equals), decoded(setting.substring(equals + 1)));
            }
        }
        return settings;
    }

    public static String decoded(String part) {
        return URLDecoder.decode(part.replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
