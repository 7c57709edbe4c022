package dev.switchback.fleet;

import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** The programs that the search server runs from. What the machine lacks is put in a cache that all fleets share. */
record OpenSearchInstall(Path home, Path java) {
    private static final String VARIABLE = "SWITCHBACK_OPENSEARCH_HOME";
    private static final String VERSION = "3.5.0";
    private static final String RELEASE = "opensearch-" + VERSION;
    private static final String ARTIFACT = "org.opensearch.distribution.integ-test-zip:opensearch:" + VERSION + ":zip";
    // Maven would only warn of a wrong checksum, and some mirrors serve none.
    private static final String SHA_256 = "b676ad392c95a94d8d2bd8785b8b922c7811536daf6a9ec0c7277a34bd8a17a9";
    private static final String MAVEN_GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy";

    static OpenSearchInstall provide() throws IOException, InterruptedException {
        return new OpenSearchInstall(distribution(), jdk().resolve("bin/java"));
    }

    /** Prints the distribution's folder, for {@code bin/package}. */
    static void main() throws IOException, InterruptedException {
        System.out.println(distribution());
    }

    private static Path distribution() throws IOException, InterruptedException {
        String chosen = System.getenv().getOrDefault(VARIABLE, "");
        if (chosen.isEmpty()) {
            return cached(RELEASE, OpenSearchInstall::fetch);
        }
        Path home = Path.of(chosen).toAbsolutePath();
        if (Files.notExists(home.resolve("lib/" + RELEASE + ".jar"))) {
            throw missing(VARIABLE + " names " + chosen + ", which does not hold OpenSearch " + VERSION);
        }
        return reachable(home, RELEASE + "-" + Integer.toHexString(home.hashCode()));
    }

    private static Path jdk() throws IOException, InterruptedException {
        return reachable(Path.of(System.getProperty("java.home")), "jdk-" + Runtime.version());
    }

    /** Root's programs may be under its home, where the server's user cannot go. Those are copied to the cache. */
    private static Path reachable(Path programs, String nameInCache) throws IOException, InterruptedException {
        Path own = programs.toRealPath();
        if (!Programs.ROOT || Folder.nearestOpenToAll(own).equals(own)) {
            return own;
        }
        return cached(nameInCache, into -> Programs.run("cp", "-RL", own.toString(), into.toString()));
    }

    /** Through Maven, so that the user's mirrors and proxies apply. */
    private static void fetch(Path into) throws IOException, InterruptedException {
        Path downloads = into.getParent();
        try {
            Programs.run(
                    "env",
                    "JAVA_HOME=" + System.getProperty("java.home"),
                    "mvn",
                    "--batch-mode",
                    "--quiet",
                    MAVEN_GOAL,
                    "-Dartifact=" + ARTIFACT,
                    "-DoutputDirectory=" + downloads);
        } catch (ProblemException failed) {
            throw missing("cannot fetch OpenSearch " + VERSION + "; put mvn on the PATH, or unpack " + ARTIFACT
                    + " yourself and set " + VARIABLE + " to its folder. " + failed.getMessage());
        }
        Path fetched = into.resolveSibling(RELEASE + ".zip");
        if (!Programs.run("sha256sum", fetched.toString()).contains(SHA_256)) {
            throw missing("Maven's copy of " + ARTIFACT + " is damaged; delete it from your local repository");
        }
        try (FileSystem zip = FileSystems.newFileSystem(fetched);
                Stream<Path> entries = Files.walk(zip.getPath(RELEASE))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, into.resolveSibling(entry.toString()));
            }
        }
    }

    /** One process at a time fills the cache, and an entry gets its name only when it is whole. */
    private static synchronized Path cached(String name, Parallel.Work<Path> make)
            throws IOException, InterruptedException {
        Path cache = cache();
        Path entry = cache.resolve(name);
        if (Files.exists(entry)) {
            return entry;
        }
        Files.createDirectories(cache);
        try (FileChannel lock =
                FileChannel.open(cache.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            if (Files.notExists(entry)) {
                Path staging = cache.resolve(".staging");
                Programs.run("rm", "-rf", staging.toString());
                make.run(Files.createDirectory(staging).resolve(name));
                Programs.run("chmod", "-R", "a+rX", cache.toString());
                Files.move(staging.resolve(name), entry);
                Programs.run("rm", "-rf", staging.toString());
            }
        }
        return entry;
    }

    private static Path cache() {
        if (Programs.ROOT) {
            return Path.of("/var/cache/switchback");
        }
        String chosen = System.getenv().getOrDefault("XDG_CACHE_HOME", "");
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        return (chosen.isEmpty() ? Path.of(home, ".cache") : Path.of(chosen))
                .resolve("switchback")
                .toAbsolutePath();
    }

    private static ProblemException missing(String detail) {
        return new ProblemException(500, "no_opensearch", detail);
    }
}
