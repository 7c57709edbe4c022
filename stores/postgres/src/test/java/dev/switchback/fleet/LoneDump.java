package dev.switchback.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies a database as its backup and restore would. */
public final class LoneDump {
    private LoneDump() {}

    public enum Format {
        PLAIN,
        CUSTOM
    }

    public static void copy(String fromUrl, String toUrl) throws IOException, InterruptedException {
        copy(fromUrl, toUrl, Format.CUSTOM);
    }

    /** Fails on the first error of either. */
    public static void copy(String fromUrl, String toUrl, Format format) throws IOException, InterruptedException {
        Path file = Files.createTempFile("switchback", ".dump");
        try {
            Programs.run(program("pg_dump"), "--format=" + format, "--file=" + file, fromUrl);
            switch (format) {
                case PLAIN -> Programs.run(program("psql"), "-Xq", "--set=ON_ERROR_STOP=1", "--file=" + file, toUrl);
                case CUSTOM ->
                    Programs.run(
                            program("pg_restore"),
                            "--exit-on-error",
                            "--no-owner",
                            "--dbname=" + toUrl,
                            file.toString());
            }
        } finally {
            Files.delete(file);
        }
    }

    /** Without the lines that hold a random key. */
    public static String schema(String url) throws IOException, InterruptedException {
        return Programs.run(program("pg_dump"), "--schema-only", url).replaceAll("(?m)^\\\\(un)?restrict .*", "");
    }

    private static String program(String name) throws IOException, InterruptedException {
        return Path.of(PostgresInstall.newest().program("postgres"))
                .toRealPath()
                .resolveSibling(name)
                .toString();
    }
}
