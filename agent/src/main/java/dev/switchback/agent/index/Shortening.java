package dev.switchback.agent.index;

import dev.switchback.protocol.Json;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Leaves out of a rejected document what the index cannot hold, so that searches find its record by the rest. A field goes only
 * if the index names it, or takes the document without it: an alias may hide a document by any other.
 */
final class Shortening {
    /** Each is a call to the index, for which other writers wait. */
    private static final int MOST_TRIES = 16;

    private final String reason;
    private String document;
    private @Nullable Deque<String> suspects;
    private int tries;

    Shortening(String document, String reason) {
        this.document = document;
        this.reason = reason;
    }

    /** Why the whole document was rejected. */
    String reason() {
        return reason;
    }

    /** What to send after a rejection that names this field, or none. Null once there is nothing left to try. */
    @Nullable
    String after(@Nullable String field) {
        try {
            return ++tries > MOST_TRIES ? null : next(field);
        } catch (JacksonException _) {
            return null;
        }
    }

    private @Nullable String next(@Nullable String field) {
        // A mapping may have fields within one that the document has, such as title.keyword.
        for (String path = field; path != null; path = parentOf(path)) {
            String shorter = without(path);
            if (shorter != null) {
                document = shorter;
                suspects = null;
                return shorter;
            }
        }
        if (suspects == null) {
            suspects = longestFirst();
        }
        return suspects.isEmpty() ? null : without(suspects.removeFirst());
    }

    private static @Nullable String parentOf(String path) {
        int dot = path.lastIndexOf('.');
        return dot < 0 ? null : path.substring(0, dot);
    }

    private Deque<String> longestFirst() {
        Map<String, Long> lengths = new HashMap<>();
        try (JsonParser parser = Json.MAPPER.createParser(document)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                long start = parser.currentLocation().getCharOffset();
                parser.nextToken();
                parser.skipChildren().finishToken();
                lengths.put(name, parser.currentLocation().getCharOffset() - start);
            }
        }
        return new ArrayDeque<>(lengths.keySet().stream()
                .sorted(Comparator.<String>comparingLong(name -> -lengths.getOrDefault(name, 0L))
                        .thenComparing(Comparator.naturalOrder()))
                .toList());
    }

    /** Null if the document has no such field. It is streamed, since a tree could take fifty times its size. */
    private @Nullable String without(String path) {
        StringWriter shorter = new StringWriter();
        boolean found;
        try (JsonParser parser = Json.MAPPER.createParser(document);
                JsonGenerator copy = Json.MAPPER.createGenerator(shorter)) {
            parser.nextToken();
            found = copyValue(parser, copy, "", path);
        }
        return found ? shorter.toString() : null;
    }

    /** Says whether it has left something out. An array's elements have the array's own path. */
    private static boolean copyValue(JsonParser parser, JsonGenerator copy, String prefix, String leftOut) {
        boolean found = false;
        if (parser.currentToken().isNumeric()) {
            copy.writeNumber(parser.getString());
        } else if (parser.currentToken().isScalarValue()) {
            copy.copyCurrentEvent(parser);
        } else {
            copy.copyCurrentEvent(parser);
            while (!parser.nextToken().isStructEnd()) {
                if (parser.currentToken() != JsonToken.PROPERTY_NAME) {
                    found |= copyValue(parser, copy, prefix, leftOut);
                    continue;
                }
                String name = parser.currentName();
                parser.nextToken();
                if (leftOut.equals(prefix + name)) {
                    parser.skipChildren();
                    found = true;
                } else {
                    copy.writeName(name);
                    found |= copyValue(parser, copy, prefix + name + ".", leftOut);
                }
            }
            copy.copyCurrentEvent(parser);
        }
        return found;
    }
}
