package dev.switchback.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/** The bodies that hold several records. Records are spliced in and cut out as text, and never converted. */
final class Bodies {
    private static final JsonFactory TEXT = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private Bodies() {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record BatchEntry(
            Write.Kind op,
            Key key,
            @JsonRawValue @Nullable String record,
            @Nullable String ifMatch,
            @Nullable String ifNoneMatch) {}

    static String batch(List<Write> writes) {
        List<BatchEntry> entries = new ArrayList<>();
        for (Write write : writes) {
            String json = write.json();
            Condition condition = write.condition();
            entries.add(new BatchEntry(
                    write.kind(),
                    write.key(),
                    json == null ? null : oneObject(json),
                    condition.ifMatch(),
                    condition.ifNoneMatch()));
        }
        return Json.text(Map.of("operations", entries));
    }

    static List<Written> results(String body) {
        return elements(field(fields(body), "results")).stream()
                .map(Bodies::fields)
                .map(result ->
                        new Written(versionIn(result), field(result, "status").equals("201"), result.get("record")))
                .toList();
    }

    static Page page(String body) {
        Map<String, String> page = fields(body);
        List<StoredRecord> records = elements(field(page, "records")).stream()
                .map(Bodies::fields)
                .map(listed -> new StoredRecord(
                        new Key(elements(field(listed, "key"))),
                        versionIn(listed),
                        listed.containsKey("error") ? "" : field(listed, "record")))
                .toList();
        return new Page(records, page.get("next"));
    }

    /** Anything else could end its own operation, and add others. */
    private static String oneObject(String json) {
        String text = json.startsWith("\uFEFF") ? json.substring(1) : json;
        try (JsonParser parser = TEXT.createParser(ObjectReadContext.empty(), text)) {
            if (parser.nextToken() == JsonToken.START_OBJECT
                    && parser.skipChildren().nextToken() == null) {
                return text;
            }
        } catch (JacksonException malformed) {
            // Refused below, as a router would.
        }
        throw new RefusedException(Problem.of(400, "bad_body", "each record of a batch must be one JSON object"));
    }

    /** An object's fields that are not null. */
    private static Map<String, String> fields(String object) {
        Map<String, String> fields = new HashMap<>();
        try (JsonParser parser = TEXT.createParser(ObjectReadContext.empty(), object)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                if (parser.nextToken() != JsonToken.VALUE_NULL) {
                    fields.put(name, value(parser, object));
                }
            }
        }
        return fields;
    }

    private static List<String> elements(String array) {
        List<String> elements = new ArrayList<>();
        try (JsonParser parser = TEXT.createParser(ObjectReadContext.empty(), array)) {
            parser.nextToken();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(value(parser, array));
            }
        }
        return elements;
    }

    /** A scalar's value, or the source text of an object or array. */
    private static String value(JsonParser parser, String source) {
        if (parser.currentToken().isScalarValue()) {
            return parser.getString();
        }
        int start = (int) parser.currentTokenLocation().getCharOffset();
        return source.substring(
                start, (int) parser.skipChildren().currentTokenLocation().getCharOffset() + 1);
    }

    private static Version versionIn(Map<String, String> fields) {
        return Version.parse(field(fields, "version"));
    }

    private static String field(Map<String, String> fields, String name) {
        return Objects.requireNonNull(fields.get(name), name);
    }
}
