package dev.switchback.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Confines a benchmark to some of the machine's cores. Every process that it starts inherits the limit. */
final class Cores {
    private static final String ALLOWED = "Cpus_allowed_list:";

    private Cores() {}

    static void confineTo(int cores) throws InterruptedException {
        if (Runtime.getRuntime().availableProcessors() <= cores) {
            return;
        }
        String self = Long.toString(ProcessHandle.current().pid());
        try {
            new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", firstAllowed(cores), self)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start()
                    .waitFor();
        } catch (IOException noTaskset) {
            Bench.progress("using every core, not " + cores + ": " + noTaskset.getMessage());
        }
    }

    private static String firstAllowed(int cores) throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line ->
                        Stream.of(line.substring(ALLOWED.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .limit(cores)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
    }
}
