package dev.switchback.simulator.mutants;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A copy of the repository, and its files other than hidden and built ones. */
record Checkout(Path root, List<Path> files) {
    static Checkout at(Path root) throws IOException {
        List<Path> files = new ArrayList<>();
        gather(root, files);
        return new Checkout(root, files);
    }

    Path onlyFile(String pathEnd) {
        List<Path> found = files.stream().filter(file -> file.endsWith(pathEnd)).toList();
        if (found.size() != 1) {
            throw new IllegalStateException(found.size() + " files end in " + pathEnd);
        }
        return found.getFirst();
    }

    private static void gather(Path folder, List<Path> files) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.toList()) {
                if (!Files.isDirectory(entry)) {
                    files.add(entry);
                } else if (!entry.getFileName().toString().matches("target|\\..*")) {
                    gather(entry, files);
                }
            }
        }
    }
}
