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
    private static final Path TESTS = Path.of("src/test/resources/supported-tests.txt");
    private static final Pattern SUBJECT_AND_TESTS = Pattern.compile("(?m)^(\\S.*)\n((?:  \\w.*\n)+)");
    private static final Pattern NAMED_TEST = Pattern.compile("(\\w+)(?:\\.(\\w+))?");
    private static final List<Path> ON_REAL_SERVERS = Stream.of(
                    "../stores/postgres/src/test/java/dev/switchback/stores/postgres",
                    "../stores/opensearch/src/test/java/dev/switchback/stores/opensearch",
                    "src/test/java/dev/switchback/lab/scenarios")
            .map(Path::of)
            .toList();

    @Test
    void eachRowHasTests() throws IOException {
        List<String> subjects = Files.readAllLines(Path.of("../docs/supported.md")).stream()
                .filter(line -> line.startsWith("| ") && !line.startsWith("| Subject |"))
                .map(row -> row.substring(2, row.indexOf(" |")).replaceAll("\\[(.*)]\\(.*\\)", "$1"))
                .toList();

        assertThat(entries().stream().map(entry -> entry.group(1)))
                .as("the subjects in %s", TESTS)
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(subjects);
    }

    @Test
    void thoseTestsRunOnARealServer() throws IOException {
        for (MatchResult entry : entries()) {
            for (MatchResult test : NAMED_TEST.matcher(entry.group(2)).results().toList()) {
                String method = test.group(2) == null ? "\\w+" : test.group(2);
                assertThat(sourceOf(test.group(1)))
                        .withFailMessage("%s is no test that runs", test.group())
                        .doesNotContain("@Disabled")
                        .containsPattern("(?s)@(Parameterized)?Test\\b(?:(?!void ).)*+void " + method + "\\(");
            }
        }
    }

    private static List<MatchResult> entries() throws IOException {
        return SUBJECT_AND_TESTS.matcher(Files.readString(TESTS)).results().toList();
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
