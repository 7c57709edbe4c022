package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What a node answered. */
@SuppressWarnings("ArrayRecordComponent") // Bodies are large, and never compared.
record Reply(int status, byte[] body) {
    /** Reads whatever OpenSearch has accepted, and so has wider limits than the mapper of our own messages. */
    static final JsonMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(2000)
                            .maxNumberLength(Integer.MAX_VALUE)
                            .maxStringLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    boolean isOk() {
        return status / 100 == 2;
    }

    /** The query's own fault, for which OpenSearch has the status of an outage. */
    boolean hasTooManyBuckets() {
        return status == 503 && fault().error().findValuesAsString("type").contains("too_many_buckets_exception");
    }

    /** The body of a success. */
    JsonNode json() {
        return stream(JSON::readTree);
    }

    /** Reads the body of a success. */
    <T> T stream(Function<JsonParser, T> reader) {
        if (!isOk()) {
            throw fault().exception();
        }
        try (JsonParser parser = JSON.createParser(body)) {
            parser.nextToken();
            if (!parser.isExpectedStartObjectToken()) {
                throw unreadable();
            }
            return reader.apply(parser);
        } catch (JacksonException _) {
            // Its message may quote a document.
            throw unreadable();
        }
    }

    /** Reads an object's fields up to this one, and leaves the parser at its value, or at the object's end. */
    static JsonNode fieldsBefore(String field, JsonParser parser) {
        ObjectNode fields = JSON.createObjectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            if (name.equals(field)) {
                break;
            }
            fields.set(name, parser.<JsonNode>readValueAsTree());
        }
        return fields;
    }

    /** A change to the cluster's state is answered with 200 even if some node has not heard of it. */
    void requireAcknowledged() {
        if (!json().path("acknowledged").asBoolean(false)) {
            throw new StoreException(
                    StoreException.Kind.LOST,
                    "search_unacknowledged",
                    "not every node of the search cluster acknowledged a change in time",
                    null);
        }
    }

    ErrorReply fault() {
        try {
            return new ErrorReply(status, JSON.readTree(body).path("error"));
        } catch (JacksonException _) {
            return new ErrorReply(status, JSON.missingNode());
        }
    }

    String text() {
        return new String(body, StandardCharsets.UTF_8);
    }

    static StoreException unreadable() {
        return new StoreException(
                StoreException.Kind.LOST,
                "search_bad_reply",
                "the search cluster's reply is not what OpenSearch sends",
                null);
    }
}
