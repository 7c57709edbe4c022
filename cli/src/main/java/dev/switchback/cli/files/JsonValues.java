package dev.switchback.cli.files;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** JSON for OpenSearch, typed as YAML or as JSON text. No number passes through a double. */
final class JsonValues {
    static final JsonMapper EXACT = JsonMapper.builder(JsonFactory.builder()
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .enable(JsonReadFeature.ALLOW_YAML_COMMENTS, JsonReadFeature.ALLOW_JAVA_COMMENTS)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(YamlFile.MAX_DEPTH)
                            .build())
                    .build())
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Pattern INTEGER = Pattern.compile("-?(?:0|[1-9][0-9]{0,999})");
    private static final Pattern DECIMAL =
            Pattern.compile("-?(?:0|[1-9][0-9]{0,999})(?:\\.[0-9]{1,999})?(?:[eE][-+]?[0-9]{1,4})?");

    /** More than a file within the limit can spell out, so only aliases reach it. */
    private static final int MAX_VALUES = YamlFile.MAX_BYTES / 2;

    private int values;

    private JsonValues() {}

    /** A mapping, or JSON text that holds an object. */
    static ObjectNode object(YamlValue value) {
        return new JsonValues().objectIn(value);
    }

    /** The same for each item of a list. */
    static List<ObjectNode> objects(List<YamlValue> items) {
        return items.stream().map(new JsonValues()::objectIn).toList();
    }

    static String explain(JacksonException malformed) {
        return "not valid JSON: "
                + malformed.getOriginalMessage().replaceAll("\\s*\\((?:start marker|for \\w+ starting) at .*", "");
    }

    private ObjectNode objectIn(YamlValue value) {
        if ((value.node() instanceof ScalarNode ? parsed(value) : convert(value, 0)) instanceof ObjectNode object) {
            return object;
        }
        throw notAnObject(value);
    }

    private static JsonNode parsed(YamlValue text) {
        if (!text.text().startsWith("{")) {
            throw notAnObject(text);
        }
        try {
            return EXACT.readTree(text.text());
        } catch (JacksonException malformed) {
            throw text.error(explain(malformed)
                    + (malformed.getLocation() == null
                            ? ""
                            : " (line " + malformed.getLocation().getLineNr() + " of the text)"));
        }
    }

    private JsonNode convert(YamlValue value, int depth) {
        if (depth > YamlFile.MAX_DEPTH || ++values > MAX_VALUES) {
            throw value.file()
                    .error(value.node().getStartMark(), "the aliases expand without end, or past the file's limits");
        }
        if (value.node() instanceof ScalarNode scalar) {
            return scalar.isPlain() ? plain(value) : NODES.stringNode(scalar.getValue());
        }
        if (value.node() instanceof SequenceNode) {
            ArrayNode array = NODES.arrayNode();
            value.items().forEach(item -> array.add(convert(item, depth + 1)));
            return array;
        }
        ObjectNode object = NODES.objectNode();
        for (YamlValue.Entry entry : value.entries()) {
            if (entry.key().text().equals("<<")) {
                throw entry.key().error("YAML 1.2 has no merge key; write the entries out");
            }
            object.set(entry.key().text(), convert(entry.value(), depth + 1));
        }
        return object;
    }

    /** Only JSON's own spellings are numbers, so {@code 007} stays as it was typed. */
    private static JsonNode plain(YamlValue value) {
        if (value.isEmpty()) {
            return NODES.nullNode();
        }
        String text = value.text();
        if (INTEGER.matcher(text).matches()) {
            return NODES.numberNode(new BigInteger(text));
        }
        if (DECIMAL.matcher(text).matches()) {
            return NODES.numberNode(new BigDecimal(text));
        }
        return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")
                ? NODES.booleanNode(Boolean.parseBoolean(text))
                : NODES.stringNode(text);
    }

    private static InvalidFileException notAnObject(YamlValue value) {
        return value.error("expected 'name: value' entries, or the text of a JSON object");
    }
}
