package dev.switchback.agent;

import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** Tries the shards that some controller asks about, each on a thread of its own, until none has asked for a while. */
final class Trials {
    private static final Duration WANTED_FOR = Duration.ofSeconds(1);

    private final Predicate<Trial> reaches;
    private final Map<Trial, Long> askedNanos = new ConcurrentHashMap<>();
    private final Set<Trial> reached = ConcurrentHashMap.newKeySet();

    Trials(Predicate<Trial> reaches) {
        this.reaches = reaches;
    }

    void want(List<Trial> trials) {
        for (Trial trial : trials) {
            if (askedNanos.put(trial, System.nanoTime()) == null) {
                Thread.startVirtualThread(() -> keepTrying(trial));
            }
        }
    }

    List<Trial> reached() {
        return List.copyOf(reached);
    }

    private void keepTrying(Trial trial) {
        try {
            while (System.nanoTime() - askedNanos.getOrDefault(trial, 0L) < WANTED_FOR.toNanos()) {
                if (reaches.test(trial)) {
                    reached.add(trial);
                } else {
                    reached.remove(trial);
                }
                LockSupport.parkNanos(AgentReport.INTERVAL.toNanos());
            }
        } finally {
            reached.remove(trial);
            askedNanos.remove(trial);
        }
    }
}
