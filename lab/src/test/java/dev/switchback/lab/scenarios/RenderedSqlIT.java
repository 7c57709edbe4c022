package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchback.fleet.FleetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The SQL that Quillmark's migrations put on a server is committed, so that it can be read without its templates. A
 * refactoring leaves it as it is, and a rewrite shows as a diff.
 */
class RenderedSqlIT extends Scenario {
    private static final Path COMMITTED = Path.of("../stores/postgres/generated");
    private static final Path FOUND = Path.of("target/generated");
    private static final Path EXAMPLES = Path.of("../examples/quillmark");

    /** Each release of PostgreSQL prints views in its own way. */
    private static final String PRINTED_BY = "15";

    private final List<String> changed = new ArrayList<>();
    private String pgDump;

    /** A fleet that no other scenario has used, since the SQL holds epochs. */
    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(1, 1, 1, Map.of("leave", 1)).withSearch();
    }

    @Test
    void isWhatIsCommitted() throws IOException {
        try (SqlSession superuser = new SqlSession(cluster.asSuperuser("main"), 0)) {
            String release = superuser.text("SHOW server_version");
            assumeTrue(release.startsWith(PRINTED_BY), "NOT TESTED: the rendered SQL, on PostgreSQL " + release);
            pgDump = superuser.text("SELECT setting FROM pg_config WHERE name = 'BINDIR'") + "/pg_dump";
        }
        for (String schema : List.of("schema.sql", "leave-schema.sql")) {
            cluster.shards().execute(Files.readString(EXAMPLES.resolve(schema)).replace(":shard", "0"));
        }
        for (String dataset : List.of("dataset.yaml", "leave-dataset.yaml")) {
            operator.run("adopt", EXAMPLES.resolve(dataset).toString());
        }
        for (String plan : List.of("split-pay-history.yaml", "extract-leave.yaml", "index-employees.yaml")) {
            operator.run("start", EXAMPLES.resolve(plan).toString(), "--wait");
        }

        compare("tables.sql", "main", "--schema=public");
        compare("split.sql", "main", "--schema=switchback*_employees*", "--exclude-schema=switchbackix_*");
        compare("index.sql", "main", "--schema=switchbackix_*");
        compare("move-old.sql", "main", "--schema=switchback*_leave_requests*");
        compare("move-new.sql", "leave");
        assertThat(changed)
                .as("the SQL has changed; if that is meant, run: cp lab/target/generated/* stores/postgres/generated")
                .isEmpty();
    }

    private void compare(String file, String store, String... selection) throws IOException {
        String url = cluster.shards(store).urls().getFirst();
        String sql = Cluster.output(
                        Stream.concat(Stream.of(pgDump, "--schema-only", "--no-owner", url), Stream.of(selection))
                                .toList())
                // What pg_dump adds: its version, a random key, and a heading for each object.
                .replaceAll("(?m)^(\\\\(un)?restrict .*|--|-- (Dumped|Name:|PostgreSQL database dump).*)\n", "")
                // The gate's schema and its constraint have random names.
                .replaceAll("CONSTRAINT \"[-\\p{XDigit}]{36}\"", "CONSTRAINT xxxxxxx")
                .replaceAll("(switchbackgate_\\w+_)\\p{XDigit}{7}\\b", "$1xxxxxxx")
                // The transaction that made a trigger, whose number depends on how many looks came first.
                .replaceAll("(\\.if_watched\\('[^']+', )'\\d+'", "$1'xxx'")
                // A table's number, which depends on what the server has made meanwhile.
                .replaceAll("\\d+(?=::pg_catalog\\.oid AND token |'::pg_catalog\\.regclass])", "xxx")
                .replaceAll("\n{3,}", "\n\n")
                .strip()
                .concat("\n");
        Files.writeString(Files.createDirectories(FOUND).resolve(file), sql);
        Path committed = COMMITTED.resolve(file);
        if (Files.notExists(committed) || !Files.readString(committed).equals(sql)) {
            changed.add(file);
        }
    }
}
