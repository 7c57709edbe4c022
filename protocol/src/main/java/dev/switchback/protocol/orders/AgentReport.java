package dev.switchback.protocol.orders;

import dev.switchback.protocol.search.IndexReport;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an agent sees on the shards that it works on. It goes to every controller each {@link #INTERVAL}, also when
 * empty, and at once after a step. The reply is a {@link Reply}.
 *
 * @param reached the wanted trials whose stores answered at the last try
 */
public record AgentReport(String agent, List<ShardReport> shards, List<IndexReport> indexes, List<Trial> reached) {
    public static final String PATH = "/v1/agents/report";
    public static final Duration INTERVAL = Duration.ofMillis(200);

    /**
     * An earlier release gives none of these.
     *
     * @param controller the URL of the one that replies, spelt as the others would give it as {@code leader}
     */
    public record Reply(
            List<Trial> trials,
            @Nullable URI controller,
            @Nullable URI leader) {
        public Reply {
            trials = Objects.requireNonNullElse(trials, List.of());
        }
    }

    /** An earlier release sends no indexes and no trials. */
    public AgentReport {
        indexes = Objects.requireNonNullElse(indexes, List.of());
        reached = Objects.requireNonNullElse(reached, List.of());
    }

    public AgentReport(String agent, List<ShardReport> shards, List<IndexReport> indexes) {
        this(agent, shards, indexes, List.of());
    }
}
