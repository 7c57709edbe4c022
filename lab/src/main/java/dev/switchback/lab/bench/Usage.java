package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What the fleet's processes have used, by role or by another grouping, as Linux counts it. */
final class Usage {
    private static final double TICKS_PER_SECOND = 100;

    /** In {@code /proc/PID/stat}, after the name: the user and system time of the process, then of its ended children. */
    private static final int FIRST_TIME_FIELD = 11;

    private static final int THREADS_FIELD = 17;

    private final Map<Long, String> groups;
    private final long began = System.nanoTime();
    private final Map<String, Double> secondsBefore;

    Usage(List<FleetProcess> processes) {
        this(processes, FleetProcess::role);
    }

    Usage(List<FleetProcess> processes, Function<FleetProcess, String> group) {
        groups = processes.stream().collect(Collectors.toMap(FleetProcess::pid, group));
        secondsBefore = secondsEver();
    }

    /** The CPU time of each group since this was made, with that of its processes' children. */
    Map<String, Double> seconds() {
        Map<String, Double> used = secondsEver();
        used.replaceAll((group, seconds) -> seconds - secondsBefore.getOrDefault(group, 0.0));
        return used;
    }

    /** The mean number of busy cores since this was made. {@code load} is this process. */
    Map<String, Double> cores() {
        double elapsed = (System.nanoTime() - began) / 1e9;
        Map<String, Double> cores = seconds();
        cores.replaceAll((group, seconds) -> Math.round(100 * seconds / elapsed) / 100.0);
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

    private Map<String, Double> secondsEver() {
        Map<String, Double> seconds =
                new TreeMap<>(Map.of("load", secondsOf(ProcessHandle.current().pid())));
        ProcessHandle.allProcesses().forEach(process -> {
            String group = groups.getOrDefault(
                    process.pid(),
                    groups.get(process.parent().map(ProcessHandle::pid).orElse(0L)));
            if (group != null) {
                seconds.merge(group, secondsOf(process.pid()), Double::sum);
            }
        });
        return seconds;
    }

    private static double secondsOf(long pid) {
        String stat = read(pid, "stat");
        if (stat.isEmpty()) {
            return 0;
        }
        String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
        // Ticks are too coarse for a server's short work. The scheduler counts nanoseconds, but only for one thread.
        String exact = fields[THREADS_FIELD].equals("1") ? read(pid, "schedstat") : "";
        double own = exact.isEmpty()
                ? userAndSystemSeconds(fields, FIRST_TIME_FIELD)
                : Long.parseLong(exact.substring(0, exact.indexOf(' '))) / 1e9;
        return own + userAndSystemSeconds(fields, FIRST_TIME_FIELD + 2);
    }

    private static double userAndSystemSeconds(String[] fields, int first) {
        return (Long.parseLong(fields[first]) + Long.parseLong(fields[first + 1])) / TICKS_PER_SECOND;
    }

    private static String read(long pid, String file) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(pid), file));
        } catch (IOException ended) {
            return "";
        }
    }
}
