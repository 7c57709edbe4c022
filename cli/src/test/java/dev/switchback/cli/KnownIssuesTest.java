package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** No open bug hides behind a test that is expected to fail, and none stays listed once its test passes. */
class KnownIssuesTest {
    private static final Pattern NAMED = Pattern.compile("`(\\w+(?:Test|IT)\\.\\w+)`");
    private static final Pattern MARKED = Pattern.compile("(?ms)^ *@ExpectedToFail.*?void (\\w+)\\(");

    @Test
    void theyNameJustTheTestsThatAreExpectedToFail() throws IOException {
        assertThat(NAMED.matcher(Files.readString(Path.of("../KNOWN-ISSUES.md")))
                        .results()
                        .map(match -> match.group(1)))
                .isNotEmpty()
                .hasSameElementsAs(expectedToFail());
    }

    private static Set<String> expectedToFail() throws IOException {
        Set<String> tests = new TreeSet<>();
        Files.walkFileTree(Path.of("..").toRealPath(), new SimpleFileVisitor<>() {
            // Other suites write and delete files in these meanwhile.
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                return Set.of("target", ".cache", ".git").contains(String.valueOf(folder.getFileName()))
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                String name = file.getFileName().toString();
                if (name.endsWith(".java")) {
                    MARKED.matcher(Files.readString(file))
                            .results()
                            .forEach(match -> tests.add(name.replace(".java", ".") + match.group(1)));
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return tests;
    }
}
