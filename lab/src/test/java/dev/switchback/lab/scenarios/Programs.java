package dev.switchback.lab.scenarios;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What it takes to run the programs that only tests use. */
final class Programs {
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(12_000, 20_000));

    private Programs() {}

    /** On the PATH, or where bin/test has unpacked it. */
    static String find(String name) {
        return Stream.concat(
                        Stream.of(System.getenv("PATH").split(File.pathSeparator)),
                        Stream.of("../.cache/prometheus/usr/bin", "../.cache/node/bin"))
                .map(folder -> Path.of(folder, name).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " is not on the PATH; bin/test installs it"))
                .toString();
    }

    /** A Python that comes first on the PATH may not see Debian's packages. */
    static String pythonWithPsycopg() {
        Path own = Path.of("../.cache/psycopg/bin/python3");
        return Files.isExecutable(own) ? own.toString() : "/usr/bin/python3";
    }

    /** Below the range of outgoing connections, one of which could take the port before its server has. */
    static String freeAddress() {
        int port = IntStream.generate(NEXT_PORT::incrementAndGet)
                .filter(Programs::isFree)
                .findFirst()
                .orElseThrow();
        return "127.0.0.1:" + port;
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
