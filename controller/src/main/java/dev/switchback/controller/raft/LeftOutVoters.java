package dev.switchback.controller.raft;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Finds voters that answer the leader's census, but not its Raft messages. After a connection is reset, Ratis's sender may
 * wait for good, and only a new term replaces it. One thread calls this.
 */
final class LeftOutVoters {
    static final Duration LIMIT = Duration.ofSeconds(10);

    private final LongSupplier nanos;
    private final Map<String, Long> leftOutSince = new HashMap<>();
    private final Set<String> reported = new HashSet<>();

    LeftOutVoters(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Gives each once until it has been ready again, since a port that stays blocked must not cost one election after another. */
    List<String> overdue(Collection<Presence> answering, Set<String> silentInRaft) {
        answering.stream().filter(Presence::ready).map(Presence::id).forEach(reported::remove);
        List<String> leftOut = answering.stream()
                .filter(member -> !member.ready() && silentInRaft.contains(member.id()))
                .map(Presence::id)
                .toList();
        leftOutSince.keySet().retainAll(leftOut);
        long now = nanos.getAsLong();
        return leftOut.stream()
                .filter(id -> now - leftOutSince.computeIfAbsent(id, _ -> now) > LIMIT.toNanos() && reported.add(id))
                .toList();
    }
}
