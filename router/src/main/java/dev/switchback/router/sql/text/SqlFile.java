package dev.switchback.router.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The port's statements. They run under a client's settings, so they have no backslash and nothing beyond ASCII. */
public final class SqlFile {
    private SqlFile() {}

    public static String named(String name) {
        try (InputStream in =
                Objects.requireNonNull(SqlFile.class.getResourceAsStream("/dev/switchback/router/sql/" + name), name)) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }
}
