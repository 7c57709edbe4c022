package dev.switchback.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** A database's own objects, as pg_dump describes them. */
public final class SchemaDump {
    private SchemaDump() {}

    /** It leaves out Switchback's objects, and the options of sequences, which a move changes. */
    public static String of(String url) throws IOException, InterruptedException {
        // The server's programs may have been found through links, with none for pg_dump.
        Path pgDump = Path.of(PostgresInstall.newest().program("postgres"))
                .toRealPath()
                .resolveSibling("pg_dump");
        return Programs.run(pgDump.toString(), "--schema-only", "--exclude-schema=switchback*", url)
                .lines()
                .filter(line -> !line.isBlank()
                        && !line.matches("(--|\\\\(un)?restrict).*|.* TRIGGER \"?\\W?switchback_.*")
                        && !line.matches(" +(START WITH|INCREMENT BY) .*"))
                .collect(Collectors.joining("\n"));
    }
}
