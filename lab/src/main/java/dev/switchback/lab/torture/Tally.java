package dev.switchback.lab.torture;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How many commands of each verb have changed something. */
final class Tally {
    private final Map<String, Long> counts = new ConcurrentHashMap<>();

    void count(String verb) {
        counts.merge(verb, 1L, Long::sum);
    }

    long of(String verb) {
        return counts.getOrDefault(verb, 0L);
    }
}
