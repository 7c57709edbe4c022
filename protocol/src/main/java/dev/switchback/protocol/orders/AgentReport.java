package dev.switchback.protocol.orders;

import dev.switchback.protocol.search.IndexReport;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What an agent sees on the shards that it works on. It goes to every controller each {@link #INTERVAL}, also when
 * empty, and at once after a step. The reply is a {@link Reply}.
 *
 * @param reached the wanted trials whose stores answered at the last try
 * @param since the receipt of an earlier report, whose shards and indexes stand unless this one names them; or 0
 */
public record AgentReport(
        String agent, List<ShardReport> shards, List<IndexReport> indexes, List<Trial> reached, long since) {
    public static final String PATH = "/v1/agents/report";
    public static final Duration INTERVAL = Duration.ofMillis(200);

    /** A report that is like the last may wait this long. A follower acts on none, but must not take the agent for silent. */
    public static final Duration TO_A_FOLLOWER = Duration.ofMillis(500);

    /** A look at one shard's part of a dataset or of an index. */
    public record Wanted(String name, boolean ofIndex, int shard) {
        public static Wanted of(ShardReport report) {
            return new Wanted(report.dataset(), false, report.shard());
        }

        public static Wanted of(IndexReport report) {
            return new Wanted(report.index(), true, report.shard());
        }
    }

    /**
     * A controller's answer to a report.
     *
     * @param controller the URL of the one that replies, spelt as the others would give it as {@code leader}
     * @param receipt 0 if it has not kept the report, so that the next must be whole
     * @param looks those that it waits for, which an agent that has stopped looking must take and report at once
     */
    public record Reply(
            List<Trial> trials,
            @Nullable URI controller,
            @Nullable URI leader,
            long receipt,
            List<Wanted> looks) {

        public boolean leads() {
            return leader != null && leader.equals(controller);
        }
    }

    public AgentReport(String agent, List<ShardReport> shards, List<IndexReport> indexes, List<Trial> reached) {
        this(agent, shards, indexes, reached, 0);
    }

    public AgentReport(String agent, List<ShardReport> shards, List<IndexReport> indexes) {
        this(agent, shards, indexes, List.of());
    }

    /** Only what differs from an earlier report, if both are whole and list the same shards in the same order. */
    public AgentReport since(AgentReport earlier, long receipt) {
        return areAligned(earlier.shards, shards, Wanted::of) && areAligned(earlier.indexes, indexes, Wanted::of)
                ? new AgentReport(
                        agent, changed(earlier.shards, shards), changed(earlier.indexes, indexes), reached, receipt)
                : this;
    }

    /** The whole report, from the whole one that this follows on from. */
    public AgentReport after(AgentReport earlier) {
        return new AgentReport(
                agent,
                merged(earlier.shards, shards, Wanted::of),
                merged(earlier.indexes, indexes, Wanted::of),
                reached);
    }

    private static <T> boolean areAligned(List<T> earlier, List<T> later, Function<T, Wanted> key) {
        return earlier.size() == later.size()
                && IntStream.range(0, later.size())
                        .allMatch(i -> key.apply(earlier.get(i)).equals(key.apply(later.get(i))));
    }

    private static <T> List<T> changed(List<T> earlier, List<T> later) {
        return IntStream.range(0, later.size())
                .filter(i -> !Objects.equals(later.get(i), earlier.get(i)))
                .mapToObj(later::get)
                .toList();
    }

    private static <T> List<T> merged(List<T> earlier, List<T> changed, Function<T, Wanted> key) {
        if (changed.isEmpty()) {
            return earlier;
        }
        Map<Wanted, T> all = new LinkedHashMap<>();
        earlier.forEach(each -> all.put(key.apply(each), each));
        changed.forEach(each -> all.put(key.apply(each), each));
        return List.copyOf(all.values());
    }
}
