package dev.switchback.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies a database as its backup and restore would. */
public final class LoneDump {
    private LoneDump() {}

    /** Fails on the first error of either. */
    public static void copy(String fromUrl, String toUrl) throws IOException, InterruptedException {
        Path programs = Path.of(PostgresInstall.newest().program("postgres")).toRealPath();
        Path file = Files.createTempFile("switchback", ".dump");
        try {
            Programs.run(programs.resolveSibling("pg_dump").toString(), "--format=custom", "--file=" + file, fromUrl);
            Programs.run(
                    programs.resolveSibling("pg_restore").toString(),
                    "--exit-on-error",
                    "--no-owner",
                    "--dbname=" + toUrl,
                    file.toString());
        } finally {
            Files.delete(file);
        }
    }
}
