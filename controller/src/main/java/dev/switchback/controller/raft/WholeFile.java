package dev.switchback.controller.raft;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.function.CheckedConsumer;

/** Writes a file durably, and gives it its name only if all of it was written. */
final class WholeFile {
    private WholeFile() {}

    static void write(Path file, CheckedConsumer<OutputStream, IOException> content) throws IOException {
        // Not try-with-resources: closing this stream renames the file, even after a write has failed.
        AtomicFileOutputStream out = new AtomicFileOutputStream(file.toFile());
        try {
            content.accept(out);
        } catch (IOException | RuntimeException failed) {
            out.abort();
            throw failed;
        }
        out.close();
        Sync.each(file.resolveSibling("."));
    }
}
