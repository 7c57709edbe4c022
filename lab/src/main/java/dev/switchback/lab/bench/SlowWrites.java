package dev.switchback.lab.bench;

import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Traffic;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells in which steps the writes over 20 ms were due. It does not tell which of them would have been slow anyway. */
final class SlowWrites {
    private static final int SHOWN_BURSTS = 10;

    private SlowWrites() {}

    /** {@code start} is cut at the first chunk and at the copy's end, as the status showed them. */
    static Map<String, Long> byStep(Traffic load, Steps.Verified start) {
        Map<String, Long> counts = new LinkedHashMap<>();
        List.of("expand", "copy", "verification").forEach(step -> counts.put(step, 0L));
        for (Exchange write : load.figures("start"::equals).slowWrites()) {
            double at = start.secondsTo(write.scheduled());
            String step =
                    at < start.firstChunkSeconds() ? "expand" : at < start.copySeconds() ? "copy" : "verification";
            counts.merge(step, 1L, Long::sum);
        }
        for (String step : List.of("cutover", "rollback", "contract", Setup.BEFORE)) {
            Figures figures = load.figures(step::equals);
            if (figures.writes() > 0) {
                counts.put(step, (long) figures.slowWrites().size());
            }
        }
        return counts;
    }

    /** The tenths of a second of {@code start} that had the most, each with its count. */
    static String bursts(Traffic load, Steps.Verified start) {
        return load.figures("start"::equals).slowWrites().stream()
                .collect(Collectors.groupingBy(
                        write -> (long) (start.secondsTo(write.scheduled()) * 10), Collectors.counting()))
                .entrySet()
                .stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(SHOWN_BURSTS)
                .sorted(Map.Entry.comparingByKey())
                .map(burst -> "%.1fs:%d".formatted(burst.getKey() / 10.0, burst.getValue()))
                .collect(Collectors.joining(" "));
    }
}
