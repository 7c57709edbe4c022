package dev.switchback.protocol.orders;

import dev.switchback.protocol.search.IndexReport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * What an agent sees on the shards that it works on. It goes to every controller each {@link #INTERVAL}, also when
 * empty, and at once after a step. The reply is {@link Trial.Wanted}.
 *
 * @param reached the wanted trials whose stores answered at the last try
 */
public record AgentReport(String agent, List<ShardReport> shards, List<IndexReport> indexes, List<Trial> reached) {
    public static final String PATH = "/v1/agents/report";
    public static final Duration INTERVAL = Duration.ofMillis(200);

    /** An earlier release sends no indexes and no trials. */
    public AgentReport {
        indexes = Objects.requireNonNullElse(indexes, List.of());
        reached = Objects.requireNonNullElse(reached, List.of());
    }

    public AgentReport(String agent, List<ShardReport> shards, List<IndexReport> indexes) {
        this(agent, shards, indexes, List.of());
    }
}
