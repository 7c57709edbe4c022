package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a request's path names. It is taken from the path as it was sent, because normalising it would turn the keys
 * {@code ..} and the empty string into something else.
 */
record Target(String dataset, Resource resource, List<String> key) {
    private static final String PREFIX = "/v1/datasets/";

    enum Resource {
        RECORD("GET", "HEAD", "PUT", "PATCH", "DELETE"),
        LIST("GET"),
        BATCH("POST"),
        ROUTES("GET"),
        SETTLE("POST");

        @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
        final List<String> methods;

        Resource(String... methods) {
            this.methods = List.of(methods);
        }
    }

    static Optional<Target> parse(String path) {
        if (!path.startsWith(PREFIX)) {
            return Optional.empty();
        }
        List<String> parts = segments(path.substring(PREFIX.length()));
        if (parts.size() < 2) {
            return Optional.empty();
        }
        List<String> key = parts.subList(2, parts.size());
        Resource resource = switch (parts.get(1)) {
            case "records" -> key.isEmpty() ? Resource.LIST : Resource.RECORD;
            case "batch" -> Resource.BATCH;
            case "routes" -> Resource.ROUTES;
            case "settle" -> Resource.SETTLE;
            default -> null;
        };
        return resource != null && (resource == Resource.RECORD || key.isEmpty())
                ? Optional.of(new Target(parts.getFirst(), resource, key))
                : Optional.empty();
    }

    static List<String> segments(String path) {
        List<String> segments = new ArrayList<>();
        for (String segment : path.split("/", -1)) {
            segments.add(decode(segment));
        }
        return segments;
    }

    /** Returns a part of a key, unless no store could hold it. */
    static String checked(String part) {
        if (part.codePoints().anyMatch(c -> c == 0 || Character.getType(c) == Character.SURROGATE)) {
            throw new ProblemException(400, "bad_key", "a key cannot hold NUL or half of a surrogate pair");
        }
        return part;
    }

    private static boolean isPlain(String segment) {
        for (int i = 0; i < segment.length(); i++) {
            char c = segment.charAt(i);
            if (c == 0 || c == '%' || c > 127) {
                return false;
            }
        }
        return true;
    }

    /** The server hands over one character for each byte of the path. A plus sign is a space only in a query. */
    private static String decode(String segment) {
        if (isPlain(segment)) {
            return segment;
        }
        try {
            byte[] bytes = URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.ISO_8859_1)
                    .getBytes(StandardCharsets.ISO_8859_1);
            return checked(StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString());
        } catch (IllegalArgumentException | CharacterCodingException malformed) {
            throw new ProblemException(400, "bad_key", "each segment of the path must be percent-encoded UTF-8");
        }
    }
}
