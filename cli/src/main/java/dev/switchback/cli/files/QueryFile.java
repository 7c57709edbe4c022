package dev.switchback.cli.files;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** Reads a file of search bodies: JSON objects one after another, a JSON list, or a YAML list. */
public final class QueryFile {
    private static final Pattern STARTS_AS_JSON = Pattern.compile("(?:\\s++|(?:#|//).*+)*+[\\[{]");
    private static final ObjectReader ONE_VALUE =
            JsonValues.EXACT.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private QueryFile() {}

    /** {@code body} is OpenSearch's own. */
    public record Query(String name, ObjectNode body) {}

    /** Fails with an {@link InvalidFileException}. */
    public static List<Query> read(Path path) {
        String text = YamlFile.contents(path);
        List<ObjectNode> entries =
                STARTS_AS_JSON.matcher(text).lookingAt() ? json(path, text) : yaml(YamlFile.parse(path, text));
        if (entries.isEmpty()) {
            throw new InvalidFileException(path, "holds no query");
        }
        return IntStream.range(0, entries.size())
                .mapToObj(i -> query(entries.get(i), i + 1))
                .toList();
    }

    /** A search body has no field called {@code name} or {@code body}, so neither is ambiguous. */
    private static Query query(ObjectNode entry, int number) {
        JsonNode name = entry.remove("name");
        return new Query(
                name == null || name.isNull() || name.isContainer() ? "query " + number : name.asString(),
                entry.size() == 1 && entry.get("body") instanceof ObjectNode body ? body : entry);
    }

    private static List<ObjectNode> yaml(YamlValue document) {
        YamlValue list = document.isMapping() && document.has("queries")
                ? document.fields("queries").required("queries")
                : document;
        return JsonValues.objects(list.node() instanceof SequenceNode ? list.items() : List.of(list));
    }

    private static List<ObjectNode> json(Path path, String text) {
        List<ObjectNode> entries = new ArrayList<>();
        try (JsonParser parser = JsonValues.EXACT.createParser(text)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.START_OBJECT) {
                    entries.add((ObjectNode) ONE_VALUE.readTree(parser));
                } else if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
                    throw error(
                            path, parser.currentTokenLocation(), "expected a search body, such as {\"query\": {...}}");
                }
            }
        } catch (JacksonException malformed) {
            throw error(path, malformed.getLocation(), JsonValues.explain(malformed));
        }
        return entries;
    }

    private static InvalidFileException error(Path path, @Nullable TokenStreamLocation at, String cause) {
        return at == null
                ? new InvalidFileException(path, cause)
                : new InvalidFileException(path, at.getLineNr(), at.getColumnNr(), cause);
    }
}
