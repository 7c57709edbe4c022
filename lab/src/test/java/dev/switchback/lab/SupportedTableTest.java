package dev.switchback.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual's table of what is supported must not outlive the tests that back it. */
class SupportedTableTest {
    private static final Pattern NAMED_TEST = Pattern.compile("`(\\w+)(?:\\.(\\w+))?`");
    private static final List<Path> ON_REAL_SERVERS = Stream.of(
                    "../stores/postgres/src/test/java/dev/switchback/stores/postgres",
                    "../stores/opensearch/src/test/java/dev/switchback/stores/opensearch",
                    "src/test/java/dev/switchback/lab/scenarios")
            .map(Path::of)
            .toList();

    @Test
    void eachRowNamesTestsThatRunOnARealServer() throws IOException {
        List<String> rows = Files.readAllLines(Path.of("../docs/supported.md")).stream()
                .filter(line -> line.startsWith("|"))
                .skip(2)
                .toList();
        assertThat(rows).isNotEmpty();
        for (String row : rows) {
            String lastCell = row.substring(row.lastIndexOf('|', row.length() - 2));
            List<MatchResult> named = NAMED_TEST.matcher(lastCell).results().toList();
            assertThat(named).as(row).isNotEmpty();
            for (MatchResult test : named) {
                String method = test.group(2) == null ? "\\w+" : test.group(2);
                assertThat(sourceOf(test.group(1)))
                        .withFailMessage("%s is no test that runs", test.group())
                        .doesNotContain("@Disabled")
                        .containsPattern("(?s)@(Parameterized)?Test\\b(?:(?!void ).)*+void " + method + "\\(");
            }
        }
    }

    private static String sourceOf(String testClass) throws IOException {
        List<Path> files = ON_REAL_SERVERS.stream()
                .map(folder -> folder.resolve(testClass + ".java"))
                .filter(Files::exists)
                .toList();
        assertThat(files).as(testClass).hasSize(1);
        return Files.readString(files.getFirst());
    }
}
