package dev.switchback.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexPlanFileTest {
    private static final String HEAD = """
            migration: finder-2
            dataset: people
            index:
              name: finder
              store: search
              document: SELECT name FROM record;
            """;

    @TempDir
    Path dir;

    @Test
    void writesMayBeQueuedUnlessTheyAreToWait() throws IOException {
        assertThat(read(HEAD + "acknowledge: Queued\n").plan().acknowledge()).isEqualTo(Acknowledge.QUEUED);
        assertThatThrownBy(() -> read(HEAD + "acknowledge: queued\nwhen_down: wait\n"))
                .hasMessageContaining("keep one of the two");
    }

    @Test
    void theAliasAndTheWindowHaveDefaults() throws IOException {
        assertThat(read(HEAD).plan())
                .isEqualTo(new IndexPlan(
                        "finder-2",
                        "people",
                        Duration.ofDays(14),
                        "finder",
                        "finder",
                        "search",
                        null,
                        "{}",
                        "{}",
                        "SELECT name FROM record",
                        WhenDown.SUSPEND,
                        Acknowledge.INDEXED));
        assertThat(read(HEAD + "  existing: legacy\n  alias: staff\n").plan())
                .extracting(IndexPlan::existing, IndexPlan::alias, IndexPlan::settings, IndexPlan::mappings)
                .containsExactly("legacy", "staff", null, null);
    }

    @Test
    void yamlAndJsonTextGiveTheSamePlanWithExactNumbers() throws IOException {
        String json =
                "{\"big\":12345678901234567890123,\"fine\":0.10000000000000000000010,\"on\":true,\"none\":null,\"words\":[\"no\",\"007\",\"1\",\" \",\"\"]}";
        IndexPlan fromYaml = read(HEAD + """
                  mappings:
                    big: 12345678901234567890123
                    fine: 0.10000000000000000000010
                    on: True
                    none: ~
                    words: [no, 007, "1", " ", ""]
                """).plan();

        assertThat(fromYaml.mappings()).isEqualTo(json);
        assertThat(read(HEAD + "  mappings: " + json).plan()).isEqualTo(fromYaml);
        assertThat(read(("\uFEFF" + HEAD + "  mappings: |\n    " + json.replace(",", ",\n    ")).replace("\n", "\r\n"))
                        .plan())
                .isEqualTo(fromYaml);
    }

    @Test
    void aDefinedStoreLosesItsPasswords() throws IOException {
        IndexPlanFile file = read(HEAD.replace(
                "search", "{name: s, kind: OpenSearch, urls: ['HTTPS://ann:p@s/s@one:9200/', 'http://[::1]:9200']}"));

        assertThat(file.store())
                .isEqualTo(new SearchStoreDefinition(
                        new SearchStoreSpec("s", List.of("https://ann@one:9200", "http://[::1]:9200")), true));
    }

    @Test
    void aMistakeIsNamedWithItsPlace() {
        Map.of(
                        HEAD + "  mapings: {}",
                        ":7:3: index: unknown field 'mapings'; did you mean 'mappings'?",
                        HEAD + "mappings: {}",
                        ":7:1: 'mappings' belongs under 'index'",
                        HEAD + "to: {store: main}",
                        ":7:1: a plan changes either tables",
                        HEAD + "  existing: a\n  settings: {x: 1}",
                        ":8:13: index.settings: an existing index keeps its own",
                        HEAD + "  existing:",
                        "index.existing: needs a value",
                        HEAD + "  settings: '{\"a\": 1, \"a\": 2}'",
                        ":7:13: index.settings: not valid JSON: Duplicate",
                        HEAD + "  settings: settings.json",
                        "index.settings: expected 'name: value' entries, or the text",
                        HEAD + "  settings: &self {a: *self}",
                        "the aliases expand without end",
                        HEAD.replace("search", "http://ann:s3cret@one:9200"),
                        "index.store: expected a store's name",
                        HEAD.replace("search", "{name: s, urls: 'ann:s3cret@one:9200'}"),
                        "expected a URL like")
                .forEach((text, message) -> assertThatThrownBy(() -> read(text))
                        .isInstanceOf(InvalidFileException.class)
                        .hasMessageContaining(message)
                        .hasMessageNotContaining("s3cret"));
    }

    @Test
    void aliasesThatMultiplyAreRefused() {
        String doubling = IntStream.range(1, 25)
                .mapToObj(level -> "    k%d: &a%1$d [*a%d, *a%2$d]\n".formatted(level, level - 1))
                .collect(Collectors.joining());

        assertThatThrownBy(() -> read(HEAD + "  settings:\n    k0: &a0 x\n" + doubling))
                .hasMessageContaining("past the file's limits");
    }

    private IndexPlanFile read(String text) throws IOException {
        return (IndexPlanFile) AnyPlanFile.read(Files.writeString(dir.resolve("plan.yaml"), text));
    }
}
