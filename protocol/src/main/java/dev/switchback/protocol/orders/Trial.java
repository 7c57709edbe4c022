package dev.switchback.protocol.orders;

import java.util.List;
import java.util.Objects;

/** A shard or link that an agent is to look at without working on it, to show whether it can reach it. */
public record Trial(String dataset, int shard) {
    /** The reply to an {@link AgentReport}. */
    public record Wanted(List<Trial> trials) {
        /** An earlier release wants none. */
        public Wanted {
            trials = Objects.requireNonNullElse(trials, List.of());
        }
    }
}
