package dev.switchback.lab.bench;

import dev.switchback.lab.job.Rig;
import java.util.Map;
import java.util.TreeMap;

/** The largest resident size of each kind of node, over all of a scenario's fleets. */
final class PeakMemory {
    private final Map<String, Long> megabytes = new TreeMap<>();

    void note(Rig rig) {
        Usage.peakMegabytes(rig.fleet().processes()).forEach((role, peak) -> megabytes.merge(role, peak, Math::max));
    }

    BenchReport addTo(BenchReport report) {
        megabytes.forEach((role, peak) -> report.put(role + "_resident_mb", peak));
        return report;
    }
}
