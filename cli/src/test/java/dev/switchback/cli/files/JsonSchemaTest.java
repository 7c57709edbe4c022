package dev.switchback.cli.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.switchback.cli.Main;
import dev.switchback.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Keeps examples/switchback.schema.json true to the parser and the examples. */
class JsonSchemaTest {
    private static final Path EXAMPLES = Path.of("../examples");
    private static final String POINTER = "# yaml-language-server: $schema=";
    private static final String ALL_FIELDS = "expected one of: ";
    private static final JsonNode PRINTED = printed();
    private static final Schema SCHEMA =
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_7).getSchema(PRINTED);

    /** Between them they have every field. */
    private static final List<String> SAMPLES = List.of(
            "{dataset: d, store: {name: s, kind: postgres, shards: ['postgres://h/d']}, tables: {t: {record_key: [id]}},"
                    + " placement: {column: id, rule: hash}}",
            "{migration: m, dataset: d, reversible_for: 1d, detach_after: 1h, normalize: q, from: {add: q}, to: {store: s,"
                    + " keep: [t], drop_at_contract: [t.c], create: q, tables: {t: {record_key: id, rows: q}}, record: q}}",
            "{migration: m, dataset: d, direct_sql: allow, direct_writers_gone: [w], to: {store: s, normalize: q, from: {add: q}, placement: {column: id, rule: modulo}}}",
            "{migration: m, dataset: d, reversible_for: 1d, index: {name: i, alias: a, existing: e, document: q,"
                    + " store: {name: s, kind: opensearch, urls: ['http://h:9200']}}}",
            "{service: s, dataset: d, path: /p, backends: {main: 'http://h:80'}}",
            "{name: s, shards: ['postgres://h/d']}",
            "{store: {name: s, urls: ['http://h:9200']}}");

    @TempDir
    Path folder;

    @Test
    void everyExampleFitsItAndIsRead() throws IOException {
        List<Path> examples;
        try (Stream<Path> files = Files.walk(EXAMPLES)) {
            examples = files.filter(file -> file.toString().endsWith(".yaml")
                            && !file.toString().contains("/apps/"))
                    .toList();
        }
        assertThat(examples).isNotEmpty();
        for (Path example : examples) {
            String text = Files.readString(example);
            assertThat(SCHEMA.validate(tree(text))).as("%s", example).isEmpty();
            assertThat(refusalOf(tree(text))).as("%s", example).isEmpty();
            text.lines()
                    .filter(line -> line.startsWith(POINTER))
                    .forEach(line -> assertThat(example.resolveSibling(line.substring(POINTER.length())))
                            .exists());
        }
    }

    @Test
    void itRequiresTheFieldsThatTheParserDoes() throws IOException {
        for (String text : SAMPLES) {
            JsonNode sample = tree(text);
            assertThat(refusalOf(sample)).isEmpty();
            assertThat(SCHEMA.validate(sample)).isEmpty();
            for (String place : mappingsIn(sample, "")) {
                for (String field : sample.at(place).propertyNames()) {
                    JsonNode without = changed(sample, place, mapping -> mapping.remove(field));
                    assertThat(SCHEMA.validate(without).isEmpty())
                            .as("the schema takes %s", without)
                            .isEqualTo(refusalOf(without).isEmpty());
                }
            }
        }
    }

    @Test
    void itKnowsTheFieldsThatTheParserDoes() throws IOException {
        Set<Set<String>> parsers = new HashSet<>();
        for (String text : SAMPLES) {
            JsonNode sample = tree(text);
            for (String place : mappingsIn(sample, "")) {
                String refusal = refusalOf(changed(sample, place, mapping -> mapping.put("zzzzzzzzzzzz", "z")));
                if (refusal.contains(ALL_FIELDS)) {
                    Set<String> fields = new TreeSet<>(List.of(refusal.split(ALL_FIELDS, 2)[1].split(", ")));
                    if (fields.contains("to")) {
                        // A plan for tables lists it only to suggest it.
                        fields.remove("index");
                    }
                    parsers.add(fields);
                }
            }
        }
        assertThat(mappingsIn(PRINTED, "").stream()
                        .map(PRINTED::at)
                        .filter(part -> part.path("additionalProperties").isBoolean())
                        .<Set<String>>map(
                                part -> new TreeSet<>(part.get("properties").propertyNames())))
                .hasSameElementsAs(parsers);
    }

    private static List<String> mappingsIn(JsonNode node, String place) {
        List<String> places = new ArrayList<>(node.isObject() ? List.of(place) : List.of());
        node.properties().forEach(entry -> places.addAll(mappingsIn(entry.getValue(), place + "/" + entry.getKey())));
        for (int i = 0; node.isArray() && i < node.size(); i++) {
            places.addAll(mappingsIn(node.get(i), place + "/" + i));
        }
        return places;
    }

    private static JsonNode changed(JsonNode sample, String place, Consumer<ObjectNode> change) {
        JsonNode copy = sample.deepCopy();
        change.accept((ObjectNode) copy.at(place));
        return copy;
    }

    private String refusalOf(JsonNode document) throws IOException {
        try {
            AnyFile.read(Files.writeString(folder.resolve("file.yaml"), document.toString()));
            return "";
        } catch (InvalidFileException refused) {
            return refused.getMessage();
        }
    }

    private static JsonNode tree(String yaml) {
        return Json.MAPPER.valueToTree(new Load(LoadSettings.builder().build()).loadFromString(yaml));
    }

    private static JsonNode printed() {
        StringWriter out = new StringWriter();
        assertThat(Main.run(new String[] {"schema"}, new PrintWriter(out), new PrintWriter(new StringWriter())))
                .isZero();
        return Json.MAPPER.readTree(out.toString());
    }
}
