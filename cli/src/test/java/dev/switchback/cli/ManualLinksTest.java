package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's relative links lead to files and headings that exist. */
class ManualLinksTest {
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

    @Test
    void everyLinkInTheReadmeAndTheManualResolves() throws IOException {
        List<String> broken = new ArrayList<>(brokenLinks(Path.of("../README.md")));
        try (Stream<Path> files = Files.walk(Path.of("../docs"))) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                broken.addAll(brokenLinks(page));
            }
        }

        assertThat(broken).isEmpty();
    }

    @Test
    void aMissingFileOrHeadingIsFound(@TempDir Path folder) throws IOException {
        Path page = Files.writeString(folder.resolve("page.md"), """
                # When `--wait` returns
                ```sh
                # comment
                ```
                [a](#when---wait-returns) [b](page.md) [c](https://example.org) [d](gone.md) [e](page.md#comment)
                """);

        assertThat(brokenLinks(page)).containsExactly(page + ": gone.md", page + ": page.md#comment");
    }

    private static List<String> brokenLinks(Path page) throws IOException {
        List<String> broken = new ArrayList<>();
        for (String link : matches(RELATIVE_LINK, page).toList()) {
            String[] fileAndAnchor = link.split("#", 2);
            Path target = fileAndAnchor[0].isEmpty() ? page : page.resolveSibling(fileAndAnchor[0]);
            if (!Files.exists(target) || (fileAndAnchor.length == 2 && !hasAnchor(target, fileAndAnchor[1]))) {
                broken.add(page + ": " + link);
            }
        }
        return broken;
    }

    /** Anchors are made from headings as GitHub makes them. */
    private static boolean hasAnchor(Path page, String anchor) throws IOException {
        return matches(HEADING, page)
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .anyMatch(anchor::equals);
    }

    private static Stream<String> matches(Pattern pattern, Path page) throws IOException {
        String prose = CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
        return pattern.matcher(prose).results().map(match -> match.group(1));
    }
}
