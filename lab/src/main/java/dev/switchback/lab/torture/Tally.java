package dev.switchback.lab.torture;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** How many commands of each verb have changed something, and how many tombstones have gone. */
final class Tally {
    private final Map<String, Long> counts = new ConcurrentHashMap<>();
    private final Map<String, Long> tombstones = new ConcurrentSkipListMap<>();

    void collected(String subject, long number) {
        tombstones.merge(subject, number, Long::sum);
    }

    Map<String, Long> tombstonesCollected() {
        return tombstones;
    }

    void count(String verb) {
        counts.merge(verb, 1L, Long::sum);
    }

    long of(String verb) {
        return counts.getOrDefault(verb, 0L);
    }
}
