package dev.switchback.lab.machines;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One machine's folder of logs. */
record Machine(Path folder, String role, int number, int cores) {
    private static final double TICKS_A_SECOND = 100;

    /** Shares of the machine's processors, but for {@code queued}, the share of the time in which some task waited for one. */
    record Use(
            double busy,
            double postgres,
            double java,
            double onDisk,
            double stolen,
            double queued,
            double megabytesSent) {
        double idle() {
            return 1 - busy - onDisk - stolen;
        }
    }

    static Machine in(Path folder) {
        String[] role = rows(folder, "role").getFirst();
        return new Machine(folder, role[0], Integer.parseInt(role[1]), Integer.parseInt(role[2]));
    }

    /** None if the machine kept no such log. */
    List<String[]> rows(String log) {
        return rows(folder, log);
    }

    private static List<String[]> rows(Path folder, String log) {
        Path file = folder.resolve(log + ".log");
        if (Files.notExists(file)) {
            return List.of();
        }
        try (Stream<String> lines = Files.lines(file)) {
            return lines.map(line -> line.split(",", -1))
                    .filter(row -> row.length > 1)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Between the last sample before the span and the first after it. */
    Use use(Span span) {
        List<long[]> samples = rows("machine").stream()
                .map(row -> Stream.of(row).mapToLong(Long::parseLong).toArray())
                .toList();
        long[] first = samples.reversed().stream()
                .filter(sample -> sample[0] <= span.from())
                .findFirst()
                .orElse(samples.getFirst());
        long[] last = samples.stream()
                .filter(sample -> sample[0] >= span.to())
                .findFirst()
                .orElse(samples.getLast());
        double seconds = (last[0] - first[0]) / 1e3;
        double ticks = seconds * cores * TICKS_A_SECOND;
        return new Use(
                (last[1] - first[1]) / ticks,
                (last[8] - first[8]) / ticks,
                (last[9] - first[9]) / ticks,
                (last[3] - first[3]) / ticks,
                (last[4] - first[4]) / ticks,
                (last[5] - first[5]) / 1e6 / seconds,
                (last[7] - first[7]) / 1e6 / seconds);
    }

    /** How many of its server's sessions were doing each thing, on average. */
    Map<String, Double> sessions(Span span) {
        List<String[]> seen = rows("sessions").stream()
                .filter(row -> row.length == 3 && span.has(Long.parseLong(row[0])))
                .toList();
        double looks = span.seconds() * 4;
        return seen.stream()
                .collect(Collectors.groupingBy(
                        row -> row[1], Collectors.summingDouble(row -> Long.parseLong(row[2]) / looks)));
    }
}
