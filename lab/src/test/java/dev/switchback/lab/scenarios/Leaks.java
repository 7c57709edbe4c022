package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that a fleet has said or stored outside its stores, to be searched for what was planted. */
final class Leaks {
    private final Map<String, String> texts = new TreeMap<>();

    Leaks add(String source, Object text) {
        texts.merge(source, text.toString(), (earlier, later) -> earlier + "\n" + later);
        return this;
    }

    /** The nodes' logs and the controllers' folders. A store's own log is its owner's business. */
    Leaks addFilesOf(Path fleet) throws IOException {
        for (String folder : List.of("logs", "data")) {
            try (DirectoryStream<Path> entries =
                    Files.newDirectoryStream(fleet.resolve(folder), "{controller,router,agent}-*")) {
                for (Path entry : entries) {
                    addAllUnder(entry, fleet);
                }
            }
        }
        return this;
    }

    private void addAllUnder(Path entry, Path fleet) throws IOException {
        try (Stream<Path> files = Files.walk(entry)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                try {
                    add(fleet.relativize(file).toString(), Files.readString(file, StandardCharsets.ISO_8859_1));
                } catch (NoSuchFileException _) {
                    // Raft has just renamed a segment.
                }
            }
        }
    }

    /** Each source that has the text, with what surrounds it there. */
    List<String> where(String planted) {
        List<String> found = new ArrayList<>();
        texts.forEach((source, text) -> {
            int at = text.indexOf(planted);
            if (at >= 0) {
                found.add(source + ": " + text.substring(Math.max(0, at - 200), at + planted.length()));
            }
        });
        return found;
    }

    /** Shows that the search can find something there. */
    Leaks expect(String source, String text) {
        assertThat(where(text)).as("the sources that have %s", text).anyMatch(hit -> hit.startsWith(source));
        return this;
    }
}
