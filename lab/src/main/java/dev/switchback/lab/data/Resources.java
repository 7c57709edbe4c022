package dev.switchback.lab.data;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The examples and the lab's SQL, which the build puts on the class path. */
public final class Resources {
    private Resources() {}

    /** A file under {@code examples/}, such as {@code quillmark/schema.sql}. */
    public static String example(String path) {
        return read("/examples/" + path);
    }

    public static String sql(String name) {
        return lab(name + ".sql");
    }

    public static String lab(String file) {
        return read("/dev/switchback/lab/" + file);
    }

    private static String read(String path) {
        try (InputStream in = Objects.requireNonNull(Resources.class.getResourceAsStream(path), path)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
