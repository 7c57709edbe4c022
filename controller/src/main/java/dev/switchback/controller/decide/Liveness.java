package dev.switchback.controller.decide;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The leader's opinion of which agents are live. It blames no agent for a time when it was not itself listening. */
public final class Liveness {
    private static final Duration SILENCE = Duration.ofMillis(1500);
    private static final Duration OWN_ABSENCE = Duration.ofMillis(700);

    private final Inbox inbox;
    private final Map<String, Long> watchedSinceNanos = new HashMap<>();
    private long askedNanos;

    public Liveness(Inbox inbox) {
        this.inbox = inbox;
    }

    /** Leaves out the agents that it has not watched for long enough to say. */
    public Map<String, Boolean> of(Set<String> agents) {
        long now = inbox.nanos();
        // A gap between calls means that this controller was a follower, or was paused.
        if (now - askedNanos > OWN_ABSENCE.toNanos()) {
            watchedSinceNanos.clear();
        }
        askedNanos = now;
        Map<String, Boolean> live = new HashMap<>();
        for (String agent : agents) {
            long watchedNanos = now - watchedSinceNanos.computeIfAbsent(agent, _ -> now);
            boolean heard = inbox.heardWithin(agent, SILENCE);
            if (heard || watchedNanos > SILENCE.toNanos()) {
                live.put(agent, heard);
            }
        }
        return live;
    }
}
