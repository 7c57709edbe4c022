package dev.switchback.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        pin(ProcessHandle.current().pid(), allowed().subList(0, cores));
    }

    /** Children that it has already keep their cores. */
    static void pin(long pid, List<Integer> cores) throws InterruptedException {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        try {
            new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", list, Long.toString(pid))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start()
                    .waitFor();
        } catch (IOException noTaskset) {
            Bench.progress("using every core, not " + cores.size() + ": " + noTaskset.getMessage());
        }
    }

    /** Those that this process may use. Without Linux's list, all. */
    static List<Integer> allowed() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith(ALLOWED))
                    .flatMap(line ->
                            Stream.of(line.substring(ALLOWED.length()).strip().split(",", -1)))
                    .map(range -> range.split("-", -1))
                    .flatMapToInt(ends ->
                            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                    .boxed()
                    .toList();
        } catch (IOException notLinux) {
            return IntStream.range(0, Runtime.getRuntime().availableProcessors())
                    .boxed()
                    .toList();
        }
    }
}
