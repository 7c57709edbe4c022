package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the fleet's processes have used, by role, as Linux counts it. */
final class Usage {
    private static final double TICKS_PER_SECOND = 100;

    /** In {@code /proc/PID/stat}, after the name: the user and system time of the process, then of its ended children. */
    private static final int FIRST_TIME_FIELD = 11;

    private final List<FleetProcess> processes;
    private final long began = System.nanoTime();
    private final Map<String, Double> secondsBefore;

    Usage(List<FleetProcess> processes) {
        this.processes = processes;
        secondsBefore = seconds();
    }

    /** The mean number of busy cores since this was made. {@code load} is this process. */
    Map<String, Double> cores() {
        double elapsed = (System.nanoTime() - began) / 1e9;
        Map<String, Double> cores = seconds();
        cores.replaceAll((role, seconds) ->
                Math.round(100 * (seconds - secondsBefore.getOrDefault(role, 0.0)) / elapsed) / 100.0);
        return cores;
    }

    /** The largest resident size that any node of each kind has had. */
    static Map<String, Long> peakMegabytes(List<FleetProcess> processes) {
        return processes.stream()
                .filter(process -> !process.role().equals("postgres"))
                .collect(Collectors.toMap(FleetProcess::role, Usage::peakMegabytes, Math::max, TreeMap::new));
    }

    private static long peakMegabytes(FleetProcess process) {
        return read(process.pid(), "status")
                .lines()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                .sum();
    }

    private Map<String, Double> seconds() {
        Map<Long, String> roles = processes.stream().collect(Collectors.toMap(FleetProcess::pid, FleetProcess::role));
        Map<String, Double> seconds =
                new TreeMap<>(Map.of("load", secondsOf(ProcessHandle.current().pid())));
        ProcessHandle.allProcesses().forEach(process -> {
            String role = roles.getOrDefault(
                    process.pid(),
                    roles.get(process.parent().map(ProcessHandle::pid).orElse(0L)));
            if (role != null) {
                seconds.merge(role, secondsOf(process.pid()), Double::sum);
            }
        });
        return seconds;
    }

    private static double secondsOf(long pid) {
        String stat = read(pid, "stat");
        return Stream.of(stat.substring(stat.lastIndexOf(')') + 1).strip().split(" "))
                        .skip(FIRST_TIME_FIELD)
                        .limit(4)
                        .mapToLong(Long::parseLong)
                        .sum()
                / TICKS_PER_SECOND;
    }

    private static String read(long pid, String file) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(pid), file));
        } catch (IOException ended) {
            return "";
        }
    }
}
