package dev.switchback.cli.files;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A libpq URL with its passwords taken out. No message repeats the URL, and a URL in which a password's end cannot be
 * told is refused.
 */
public record RedactedUrl(String url, boolean hadPassword) {
    private static final Pattern PARTS = Pattern.compile(
            "(?<scheme>(?i:postgres(?:ql)?))://(?:(?<user>[^:/]*+)(?<password>:[^/]*)@)?(?<server>[^?]*+)"
                    + "(?:\\?(?<query>.*+))?");
    private static final Pattern SERVER = Pattern.compile(
            "(?:[^:/@]*+@)?" + "(?:(?:\\[[^\\]/@]*+]|[^:/@,]*+)(?::[0-9]{1,5})?(?:,|(?=/|$)))++" + "(?:/[^@]*+)?");
    private static final Set<String> SECRET_PARAMETERS = Set.of("password", "sslpassword");

    public static RedactedUrl parse(String typed) {
        Matcher parts = PARTS.matcher(typed);
        if (!parts.matches()) {
            throw new IllegalArgumentException("expected a URL like postgresql://user@host:5432/database");
        }
        // With no path before it, a query's "@" would pass for the end of the user's password.
        boolean queryInPassword =
                Objects.requireNonNullElse(parts.group("password"), "").matches("(?i).*[?&]\\w*password=.*");
        if (queryInPassword || !SERVER.matcher(parts.group("server")).matches()) {
            throw unclear();
        }
        List<String> parameters = Stream.of(
                        Objects.requireNonNullElse(parts.group("query"), "").split("&"))
                .filter(parameter -> !parameter.isEmpty())
                .toList();
        List<String> kept =
                parameters.stream().filter(parameter -> !isSecret(parameter)).toList();
        String user = Objects.requireNonNullElse(parts.group("user"), "");
        return new RedactedUrl(
                parts.group("scheme").toLowerCase(Locale.ROOT) + "://"
                        + (user.isEmpty() ? "" : user + "@")
                        + parts.group("server")
                        + (kept.isEmpty() ? "" : "?" + String.join("&", kept)),
                parts.group("password") != null || kept.size() < parameters.size());
    }

    /** The lines of a pgpass file that give a URL's password to its hosts alone. The URL must be one that {@link #parse} takes. */
    public static List<String> pgpassLines(String typed) {
        Matcher parts = PARTS.matcher(typed);
        if (!parts.matches()) {
            return List.of();
        }
        String user = Objects.requireNonNullElse(parts.group("user"), "");
        return Stream.of(Objects.requireNonNullElse(parts.group("query"), "").split("&"))
                .filter(parameter -> parameter.toLowerCase(Locale.ROOT).startsWith("password="))
                .map(parameter -> parameter.substring("password=".length()))
                .findFirst()
                .or(() -> Optional.ofNullable(parts.group("password")).map(given -> given.substring(1)))
                .stream()
                .flatMap(password -> Stream.of(parts.group("server")
                                .replaceAll("^[^/]*@|/.*", "")
                                .split(","))
                        .map(host -> host.split(":(?=\\d+$)", -1))
                        .map(host -> String.join(
                                ":",
                                pgpassField(host[0]),
                                host.length > 1 ? host[1] : "5432",
                                "*",
                                user.isEmpty() ? "*" : pgpassField(user),
                                pgpassField(password))))
                .toList();
    }

    /** To libpq a plus sign is no space. */
    private static String pgpassField(String encoded) {
        try {
            return URLDecoder.decode(encoded.replace("+", "%2B"), StandardCharsets.UTF_8)
                    .replaceAll("[:\\\\]", "\\\\$0");
        } catch (IllegalArgumentException quotingThePassword) {
            throw new IllegalArgumentException("the URL has a % that begins no escape; write it as %25");
        }
    }

    private static boolean isSecret(String parameter) {
        int equals = parameter.indexOf('=');
        if (equals < 0 || parameter.substring(0, equals).contains("%")) {
            throw unclear();
        }
        return SECRET_PARAMETERS.contains(parameter.substring(0, equals).toLowerCase(Locale.ROOT));
    }

    private static IllegalArgumentException unclear() {
        return new IllegalArgumentException("the URL's host, port or parameters cannot be read; if it holds a password,"
                + " leave that out, because agents read theirs from their pgpass file");
    }
}
