package dev.switchback.stores.opensearch;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.StreamConstraintsException;

/** Finds what a client's search must not ask for. It keeps nothing of the body, whose tree could be fifty times its size. */
final class SearchBody {
    static final String POINT_IN_TIME = "pit";
    static final String LOOKUP = "lookup";
    static final String WRAPPER = "wrapper";
    static final String UNREADABLE = "body";

    /** Below these, {@code wrapper} is the name of a field. */
    private static final Set<String> MATCHES =
            Set.of("match", "match_phrase", "match_phrase_prefix", "match_bool_prefix", "common");

    private SearchBody() {}

    /** One of the constants above. */
    static Optional<String> forbiddenIn(String body) {
        // As the bytes that OpenSearch gets, so that both take the same for a byte order mark.
        return forbiddenIn(body.getBytes(StandardCharsets.UTF_8));
    }

    private static Optional<String> forbiddenIn(byte[] json) {
        try (JsonParser parser = Reply.JSON.createParser(json)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                Optional<String> found = at(token, parser);
                if (found.isPresent()) {
                    return found;
                }
            }
            return Optional.empty();
        } catch (StreamConstraintsException _) {
            return Optional.of(UNREADABLE);
        } catch (JacksonException _) {
            // OpenSearch stops at the same place, and says what is wrong.
            return Optional.empty();
        }
    }

    private static Optional<String> at(JsonToken token, JsonParser parser) {
        TokenStreamContext place = parser.streamReadContext();
        if (token == JsonToken.PROPERTY_NAME
                && place.getParent().inRoot()
                && POINT_IN_TIME.equals(place.currentName())) {
            return Optional.of(POINT_IN_TIME);
        }
        if (!token.isScalarValue() || !place.inObject()) {
            return Optional.empty();
        }
        if (place.currentName().equals("query") && nameAbove(place, 1).equals(WRAPPER)) {
            boolean isField = MATCHES.contains(nameAbove(place, 2))
                    && !nameAbove(place, 3).equals("filters");
            return isField ? Optional.empty() : inWrapper(parser);
        }
        return isLookup(place, parser) ? Optional.of(LOOKUP) : Optional.empty();
    }

    private static boolean isLookup(TokenStreamContext place, JsonParser value) {
        String parent = nameAbove(place, 1);
        return switch (place.currentName()) {
            case "index" ->
                parent.equals("percolate")
                        || (nameAbove(place, 2).equals("terms") && !isOrderOfBuckets(parent, value.getString()));
            case "_index" -> parent.equals("like") || parent.equals("unlike");
            // It names no index if that is the default one.
            case "id" -> parent.equals("indexed_shape");
            default -> false;
        };
    }

    private static boolean isOrderOfBuckets(String parent, String value) {
        return parent.equals("order") && (value.equalsIgnoreCase("asc") || value.equalsIgnoreCase("desc"));
    }

    /** OpenSearch would also take YAML, CBOR or Smile here. */
    private static Optional<String> inWrapper(JsonParser parser) {
        try {
            byte[] query = parser.getBinaryValue();
            return new String(query, StandardCharsets.ISO_8859_1).stripLeading().startsWith("{")
                    ? forbiddenIn(query)
                    : Optional.of(WRAPPER);
        } catch (JacksonException _) {
            return Optional.of(WRAPPER);
        }
    }

    /** Arrays do not count as levels. Empty above the top. */
    private static String nameAbove(TokenStreamContext place, int levels) {
        for (TokenStreamContext above = place.getParent(); above != null; above = above.getParent()) {
            if (above.inObject() && --levels == 0) {
                return above.currentName();
            }
        }
        return "";
    }
}
