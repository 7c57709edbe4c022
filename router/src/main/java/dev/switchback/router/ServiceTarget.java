package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.ServiceSpec;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request for a service. Servers differ in how they tidy a path, so one that could show a backend another key or
 * another service than the router saw is refused.
 *
 * @param uri the path and query that the backend is sent
 */
record ServiceTarget(ServiceSpec service, String key, String uri) {
    private static final Pattern NOT_FOR_A_URI = Pattern.compile("[^!-~]|#");
    private static final Pattern DOT_SEGMENT = Pattern.compile("(?:^|[/\\\\])\\.\\.?(?:$|[/\\\\;])");
    private static final Pattern ENDS_A_SEGMENT = Pattern.compile("[/\\\\;]");

    static Optional<ServiceTarget> match(Collection<ServiceSpec> services, String path, @Nullable String query) {
        if (services.isEmpty()) {
            return Optional.empty();
        }
        List<String> segments = Target.segments(path);
        for (ServiceSpec service : services) {
            String key = keyIn(segments, service);
            if (key == null) {
                continue;
            }
            if (key.isEmpty() || ENDS_A_SEGMENT.matcher(key).find()) {
                throw badPath("the key in a service's path cannot be empty, or hold a slash, backslash or semicolon");
            }
            if (segments.stream()
                    .anyMatch(segment -> DOT_SEGMENT.matcher(segment).find())) {
                throw badPath("a service's path cannot hold the segments . and .., in any spelling");
            }
            return Optional.of(new ServiceTarget(service, key, escaped(query == null ? path : path + "?" + query)));
        }
        return Optional.empty();
    }

    private static @Nullable String keyIn(List<String> segments, ServiceSpec service) {
        List<String> prefix = List.of(service.path().split("/"));
        String key = null;
        for (int at = 0; at < prefix.size(); at++) {
            if (at == segments.size()) {
                return null;
            } else if (prefix.get(at).equals(ServiceSpec.KEY)) {
                key = segments.get(at);
            } else if (!prefix.get(at).equals(segments.get(at))) {
                return null;
            }
        }
        return key;
    }

    /** Some clients send UTF-8 unescaped. The server hands over one character for each byte. */
    private static String escaped(String uri) {
        return NOT_FOR_A_URI
                .matcher(uri)
                .replaceAll(found -> "%%%02X".formatted((int) found.group().charAt(0)));
    }

    private static ProblemException badPath(String detail) {
        return new ProblemException(400, "bad_path", detail);
    }
}
