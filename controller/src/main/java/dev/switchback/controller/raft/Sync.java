package dev.switchback.controller.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Makes what has been written survive a loss of power. A file's name needs its folder synced, which Ratis never does. */
final class Sync {
    private Sync() {}

    /** A file's content, or the names in a folder. */
    static void each(Path... paths) throws IOException {
        for (Path path : paths) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
            }
        }
    }

    /** A folder that nobody is changing, and all that is in it. */
    static void tree(Path dir) throws IOException {
        try (Stream<Path> paths = Files.walk(dir)) {
            each(paths.toArray(Path[]::new));
        }
    }
}
