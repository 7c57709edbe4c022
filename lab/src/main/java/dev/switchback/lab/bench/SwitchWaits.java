package dev.switchback.lab.bench;

import dev.switchback.lab.history.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells the searches that met a switch from those that only waited as usual. Times are in milliseconds.
 *
 * @param pause the longest time from one layout's last answer to the next one's first
 * @param across the longest search that was under way in such a pause
 * @param beside the longest of the others
 */
record SwitchWaits(double pause, double across, double beside) {

    private record Pause(long from, long to) {
        boolean met(Exchange search) {
            return search.scheduled() < to && search.done() > from;
        }
    }

    /** The pauses are found among {@code all} searches, and the longest among the {@code measured} ones. */
    static SwitchWaits of(List<Exchange> all, List<Exchange> measured) {
        List<Pause> pauses = pauses(all);
        return new SwitchWaits(
                pauses.stream()
                        .mapToDouble(pause -> (pause.to() - pause.from()) / 1e6)
                        .reduce(0, Math::max),
                longest(all.stream().filter(search -> pauses.stream().anyMatch(pause -> pause.met(search)))),
                longest(measured.stream().filter(search -> pauses.stream().noneMatch(pause -> pause.met(search)))));
    }

    private static List<Pause> pauses(List<Exchange> searches) {
        var answers = searches.stream()
                .filter(Exchange::succeeded)
                .collect(Collectors.groupingBy(
                        Exchange::epoch, TreeMap::new, Collectors.summarizingLong(Exchange::done)));
        List<Pause> pauses = new ArrayList<>();
        answers.forEach((epoch, times) -> {
            var next = answers.higherEntry(epoch);
            if (next != null) {
                pauses.add(new Pause(times.getMax(), next.getValue().getMin()));
            }
        });
        return pauses;
    }

    private static double longest(Stream<Exchange> searches) {
        return searches.mapToDouble(search ->
                        search.failed() ? Double.POSITIVE_INFINITY : (search.done() - search.scheduled()) / 1e6)
                .reduce(0, Math::max);
    }
}
