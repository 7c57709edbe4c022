package dev.switchback.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryFileTest {
    private static final String NAMED = "{\"name\": \"by id\", \"query\": {\"term\": {\"id\": 9007199254740993}}}";
    private static final String PLAIN = "{\"min_score\": 0.10}";

    @TempDir
    Path dir;

    @Test
    void everyFormGivesTheSameQueries() throws IOException {
        for (String text : List.of(
                "\uFEFF# two queries\r\n" + NAMED + "\r\n\r\n" + PLAIN + "\r\n",
                "[\n\t" + NAMED + ",\n\t" + PLAIN + "\n]",
                "- name: by id\n  query: {term: {id: 9007199254740993}}\n- min_score: 0.10\n",
                "queries:\n- name: by id\n  body: {query: {term: {id: 9007199254740993}}}\n- '" + PLAIN + "'\n")) {
            assertThat(read(text))
                    .map(query -> query.name() + " " + query.body())
                    .containsExactly(
                            "by id {\"query\":{\"term\":{\"id\":9007199254740993}}}", "query 2 {\"min_score\":0.10}");
        }
    }

    @Test
    void aMistakeIsNamedWithItsLine() {
        Map.of(
                        PLAIN + "\n{\"query\": nothing}\n",
                        "queries:2:",
                        "[" + PLAIN + ",\n\"ann\"]",
                        "queries:2:1: expected a search body",
                        "- min_score: 1\n- ann\n",
                        "queries:2:3: expected 'name: value' entries",
                        "[]",
                        "holds no query")
                .forEach((text, message) -> assertThatThrownBy(() -> read(text))
                        .isInstanceOf(InvalidFileException.class)
                        .hasMessageContaining(message));
    }

    private List<QueryFile.Query> read(String text) throws IOException {
        return QueryFile.read(Files.writeString(dir.resolve("queries"), text));
    }
}
