package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetMembers;
import dev.switchback.fleet.FleetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Follows each tutorial in the release's archive. Its {@code sh} blocks run in one shell, and must not fail. Each line
 * of a {@code text} block must begin some line that the block before it printed, with … for any text.
 */
@Order(1)
class TutorialsIT {
    private static final Pattern BLOCK = Pattern.compile("(?ms)^```sh\n(.*?)^```\n(?:```text\n(.*?)^```)?");
    private static final String NEXT_BLOCK = "-- the next block --";
    private static final List<String> FIXED_PORTS = List.of("8081", "8082");

    /** A reader has a database, leaves {@code serve} in another terminal, and comes back to contract after the window. */
    private static final String AS_A_READER_WOULD = """
            export HOME=$TMPDIR SWITCHBACK_DIR=
            until pg_isready -qd "$DATABASE_URL"; do sleep 0.2; done
            psql -q "$DATABASE_URL" -f examples/everyday/schema.sql
            switchback() {
              case $1 in
                serve)
                  bin/switchback "$@" > ~/serve.log 2>&1 &
                  until grep -qs ^next: ~/serve.log || ! kill -0 $!; do sleep 0.2; done
                  cat ~/serve.log ;;
                contract) until bin/switchback "$@" --yes; do (($? == 3)) || return 1; sleep 1; done ;;
                start) bin/switchback "$@" --reversible-for 0s ;;
                *) bin/switchback "$@" ;;
              esac
            }
            """;

    @TempDir
    static Path scratch;

    private static Path release;

    @BeforeAll
    static void unpackTheArchive() throws IOException {
        // Under root, the servers run as other users.
        Files.setPosixFilePermissions(scratch, PosixFilePermissions.fromString("rwxr-xr-x"));
        String archive = Cluster.output(List.of("../bin/package", "--no-build", scratch.toString()))
                .lines()
                .toList()
                .getLast();
        release = Files.createDirectory(scratch.resolve("a path with spaces"));
        Cluster.output(List.of("tar", "-xf", archive, "--strip-components=1", "-C", release.toString()));
    }

    static List<String> tutorials() {
        return List.of(Path.of("../docs/tutorials").toFile().list());
    }

    @ParameterizedTest
    @MethodSource("tutorials")
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void itsCommandsPrintWhatItShows(String tutorial) throws Exception {
        follow(release.resolve("docs/tutorials/" + tutorial), "");
    }

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void soDoThoseForEverydayChangesOnAServerOfOnesOwn() throws Exception {
        Path folder = scratch.resolve("server");
        FleetMembers server = FleetMembers.create(folder, new FleetSpec(1, 1, 1, Map.of()));
        try {
            server.launch("main-0", Map.of());
            String url = Fleet.info(folder).stores().get("main").getFirst();
            follow(release.resolve("docs/everyday-changes.md"), "DATABASE_URL=" + url + "\n" + AS_A_READER_WOULD);
        } finally {
            Fleet.down(scratch.resolve("everyday-changes.md/.switchback"));
            Fleet.down(folder);
        }
    }

    private static void follow(Path page, String prelude) throws Exception {
        String tutorial = page.getFileName().toString();
        String text = Files.readString(page);
        List<MatchResult> blocks = BLOCK.matcher(text).results().toList();
        String script =
                blocks.stream().map(block -> block.group(1)).collect(Collectors.joining("echo " + NEXT_BLOCK + "\n"));

        String[] printed = run(prelude + onFreePorts(script), tutorial).split(NEXT_BLOCK, -1);

        assertThat(blocks).anyMatch(block -> block.group(2) != null).hasSameSizeAs(printed);
        for (int i = 0; i < printed.length; i++) {
            String shown = blocks.get(i).group(2);
            for (String line : shown == null ? List.<String>of() : shown.lines().toList()) {
                assertThat(printed[i])
                        .containsPattern("(?m)^" + Pattern.quote(line).replace("…", "\\E.*\\Q"));
            }
        }
    }

    private static String run(String script, String tutorial) throws IOException, InterruptedException {
        Path temporary = Files.createDirectory(scratch.resolve(tutorial));
        Path log = scratch.resolve(tutorial + ".log");
        // A failed tutorial leaves its programs running.
        String tidy = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n";
        ProcessBuilder command = new ProcessBuilder("bash", "-eo", "pipefail", "-c", tidy + script)
                .directory(release.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.environment().keySet().removeAll(List.of("JAVA_HOME", "SWITCHBACK_CONTROLLERS", "SWITCHBACK_OUTPUT"));
        command.environment().put("TMPDIR", temporary.toString());
        Process shell = command.start();
        try {
            assertThat(shell.waitFor())
                    .as(() -> Cluster.output(List.of("cat", log.toString())))
                    .isZero();
            return Files.readString(log);
        } finally {
            shell.destroy();
            try (Stream<Path> folders = Files.list(temporary)) {
                folders.filter(folder -> Files.exists(folder.resolve("fleet.json")))
                        .forEach(Fleet::down);
            }
        }
    }

    /** The only change to what a tutorial says, because another run on this machine may have those ports. */
    private static String onFreePorts(String script) throws IOException {
        Path route = release.resolve("examples/quillmark/leave-route.yaml");
        String moved = script;
        for (String port : FIXED_PORTS) {
            if (moved.contains(" " + port + " ")) {
                String free = Programs.freeAddress().replaceFirst(".*:", "");
                moved = moved.replace(" " + port + " ", " " + free + " ");
                Files.writeString(route, Files.readString(route).replace(":" + port, ":" + free));
            }
        }
        return moved;
    }
}
