package dev.switchback.lab.scenarios;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.job.Rig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The programs of an earlier release, built from the project's history. */
record Release(String commit) {
    /** The one that a rolling upgrade starts from. */
    static final Release LAST = new Release("e5c67065");

    /** In a folder outside the checkout, so that no tool takes its sources for ours. */
    private static final String BUILD = """
            set -euo pipefail
            commit=$1 jars=$2 sources=$(mktemp -d)
            export JAVA_HOME=$3
            trap 'rm -rf "$sources"' EXIT
            git -C .. archive "$commit" | tar -x -C "$sources"
            mvn -B -q -f "$sources/pom.xml" -Dmaven.test.skip=true -pl cli -am package
            IFS=: read -ra libraries <<<"$(<"$sources/cli/target/classpath")"
            mkdir -p "$jars.partial"
            cp "$sources/cli/target/switchback-cli.jar" "${libraries[@]}" "$jars.partial"
            mv "$jars.partial" "$jars"
            """;

    private Path jars() {
        return Path.of("target", "release-" + commit).toAbsolutePath();
    }

    /** Skips the caller's tests in a clone that lacks the commit. */
    synchronized void build() throws IOException, InterruptedException {
        if (Files.isDirectory(jars())) {
            return;
        }
        Process look = new ProcessBuilder("sh", "-c", "git cat-file -e " + commit + "^{commit} 2>/dev/null").start();
        assumeTrue(look.waitFor() == 0, "NOT TESTED: the upgrade from " + commit + ", which this clone lacks");
        Cluster.output(
                List.of("bash", "-c", BUILD, "build", commit, jars().toString(), System.getProperty("java.home")));
    }

    Cluster up(FleetSpec spec) {
        Rig rig = Rig.withoutFleet(new Employees(1, 0), false);
        List<String> sizes = new ArrayList<>(
                List.of("--shards=" + spec.shards(), "--routers=" + spec.routers(), "--agents=" + spec.agents()));
        spec.extraStores().forEach((store, shards) -> sizes.add("--store=" + store + "=" + shards));
        if (spec.search()) {
            sizes.add("--search");
        }
        try {
            up(rig.fleetFolder(), sizes);
            return new Cluster(rig);
        } catch (RuntimeException | AssertionError failed) {
            rig.close();
            throw failed;
        }
    }

    void restartWhatIsDown(Cluster cluster) {
        up(cluster.folder(), List.of());
    }

    boolean runs(Cluster cluster, String node) {
        return Stream.of(cluster.commandLine(node)).anyMatch(word -> word.contains(jars().toString()));
    }

    /** Its {@code switchback} command. */
    int run(String[] line, PrintWriter output) {
        try {
            Process process = new ProcessBuilder(command(Stream.of(line)))
                    .redirectErrorStream(true)
                    .start();
            process.inputReader().transferTo(output);
            return process.onExit().join().exitValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void up(Path folder, List<String> sizes) {
        Cluster.output(command(Stream.concat(Stream.of("up", "--dir=" + folder), sizes.stream())));
    }

    private List<String> command(Stream<String> arguments) {
        Stream<String> java = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                // Its fleet then gives the nodes only the quick compiler, as ours does for a scenario.
                "-XX:ActiveProcessorCount=4",
                "-cp",
                jars() + "/*",
                "dev.switchback.cli.Main");
        return Stream.concat(java, arguments).toList();
    }
}
