package dev.switchback.controller.raft;

import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The latest time that a majority of the controllers' clocks have reached. Logged time never goes back, so one clock that
 * is ahead for a moment would otherwise end every window for good.
 */
final class MajorityClock implements InstantSource {
    private final String self;
    private final InstantSource own;
    private final LongSupplier nanos;
    private final Map<String, Reading> others = new ConcurrentHashMap<>();
    private volatile int members = 1;

    /** It runs on while its controller is silent, so that the two that are left need not agree. */
    private record Reading(Instant time, long heardNanos) {}

    MajorityClock(String self, InstantSource own, LongSupplier nanos) {
        this.self = self;
        this.own = own;
        this.nanos = nanos;
    }

    void heard(String controller, Instant time) {
        if (!controller.equals(self)) {
            others.put(controller, new Reading(time, nanos.getAsLong()));
        }
    }

    void keepOnly(Set<String> controllers) {
        others.keySet().retainAll(controllers);
        members = controllers.size();
    }

    /** With fewer readings than make a majority, it is the earliest of them. */
    @Override
    public Instant instant() {
        long now = nanos.getAsLong();
        List<Instant> latestFirst = Stream.concat(
                        Stream.of(own.instant()),
                        others.values().stream().map(other -> other.time().plusNanos(now - other.heardNanos())))
                .sorted(Comparator.reverseOrder())
                .toList();
        return latestFirst.get(Math.min(members / 2, latestFirst.size() - 1));
    }
}
