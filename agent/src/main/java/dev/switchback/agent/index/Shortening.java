package dev.switchback.agent.index;

import dev.switchback.protocol.Json;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Leaves out of a rejected document what the index cannot hold, so that searches find its record by the rest. A field goes only
 * if the index names it, or takes the shorter fields and refuses them with it: an alias may hide a document by any other.
 */
final class Shortening {
    /** Each is a call to the index, for which other writers wait, and one value may hold any number of inner fields. */
    private static final int MOST_NAMED = 16;

    private final String reason;
    private final Predicate<String> accepted;
    private String document;
    private int tries;

    /** {@code accepted} asks the index whether it would take a document. */
    Shortening(String document, String reason, Predicate<String> accepted) {
        this.document = document;
        this.reason = reason;
        this.accepted = accepted;
    }

    /** Why the whole document was rejected. */
    String reason() {
        return reason;
    }

    /** What to send after a rejection that names this field, or none. Null once there is nothing left to try. */
    @Nullable
    String after(@Nullable String field) {
        try {
            return next(++tries > MOST_NAMED ? null : field);
        } catch (JacksonException _) {
            return null;
        }
    }

    private @Nullable String next(@Nullable String field) {
        // A mapping may have fields within one that the document has, such as title.keyword.
        for (String path = field; path != null; path = parentOf(path)) {
            String shorter = without(Set.of(path));
            if (shorter != null) {
                document = shorter;
                return shorter;
            }
        }
        List<String> fields = shortestFirst();
        if (fields.isEmpty()) {
            return null;
        }
        document = Objects.requireNonNull(without(Set.of(firstRefused(fields))));
        return document;
    }

    /** By halving. The fault may lie in several fields together, as when they pass a limit. */
    private String firstRefused(List<String> fields) {
        int taken = 0;
        int refused = fields.size();
        while (refused - taken > 1) {
            int tried = (taken + refused) / 2;
            if (accepted.test(Objects.requireNonNull(without(Set.copyOf(fields.subList(tried, fields.size())))))) {
                taken = tried;
            } else {
                refused = tried;
            }
        }
        return fields.get(taken);
    }

    private static @Nullable String parentOf(String path) {
        int dot = path.lastIndexOf('.');
        return dot < 0 ? null : path.substring(0, dot);
    }

    private List<String> shortestFirst() {
        Map<String, Long> lengths = new HashMap<>();
        try (JsonParser parser = Json.OF_USERS.createParser(document)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                long start = parser.currentLocation().getCharOffset();
                parser.nextToken();
                parser.skipChildren().finishToken();
                lengths.put(name, parser.currentLocation().getCharOffset() - start);
            }
        }
        return lengths.keySet().stream()
                .sorted(Comparator.<String>comparingLong(name -> lengths.getOrDefault(name, 0L))
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
    }

    /** Null if the document has no such field. It is streamed, since a tree could take fifty times its size. */
    private @Nullable String without(Set<String> paths) {
        StringWriter shorter = new StringWriter();
        boolean found;
        try (JsonParser parser = Json.OF_USERS.createParser(document);
                JsonGenerator copy = Json.OF_USERS.createGenerator(shorter)) {
            found = copy(parser, copy, paths);
        }
        return found ? shorter.toString() : null;
    }

    /** Says whether it has left something out. It keeps no stack of calls, since a document may be of any depth. */
    private static boolean copy(JsonParser parser, JsonGenerator copy, Set<String> leftOut) {
        int longestPath = leftOut.stream().mapToInt(String::length).max().orElse(0);
        // An array's elements have the array's own path.
        StringBuilder path = new StringBuilder();
        Deque<Integer> prefixLengths = new ArrayDeque<>();
        boolean found = false;
        for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
            if (token == JsonToken.START_OBJECT) {
                prefixLengths.push(path.length());
            } else if (token == JsonToken.END_OBJECT) {
                path.setLength(prefixLengths.pop());
            } else if (token == JsonToken.PROPERTY_NAME) {
                path.setLength(prefixLengths.element());
                path.append(prefixLengths.size() > 1 ? "." : "").append(parser.currentName());
                if (path.length() <= longestPath && leftOut.contains(path.toString())) {
                    parser.nextToken();
                    parser.skipChildren();
                    found = true;
                    continue;
                }
            }
            if (token.isNumeric()) {
                copy.writeNumber(parser.getString());
            } else {
                copy.copyCurrentEvent(parser);
            }
        }
        return found;
    }
}
