package dev.switchback.agent.throttle;

import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Ranges;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares a pass's unfinished ranges among this agent's streams. Against other agents, the store's compare-and-set decides. */
public final class RangeClaims {

    private final Supplier<List<Ranges.Range>> unfinished;
    private final Deque<Ranges.Range> free = new ArrayDeque<>();
    private int claimed;

    /** What a chunk did: how many records it passed, and what is left of its range. */
    public record Step(int records, Optional<Ranges.Range> rest) {
        /** The range was not where it was thought to be, and will be read afresh. */
        public static final Step OVERTAKEN = new Step(0, Optional.empty());
    }

    public RangeClaims(Supplier<List<Ranges.Range>> unfinished) {
        this.unfinished = unfinished;
    }

    /** Returns how many records the chunk passed, or {@link Mirror#NOTHING_FREE}. */
    public int run(Function<Ranges.Range, Step> chunk) {
        Ranges.Range range = claim();
        if (range == null) {
            return Mirror.NOTHING_FREE;
        }
        Optional<Ranges.Range> rest = Optional.of(range);
        try {
            Step step = chunk.apply(range);
            rest = step.rest();
            return step.records();
        } finally {
            release(rest);
        }
    }

    /** Has the ranges read afresh. */
    public synchronized void forget() {
        free.clear();
    }

    private synchronized Ranges.@Nullable Range claim() {
        if (free.isEmpty() && claimed == 0) {
            free.addAll(unfinished.get());
        }
        Ranges.Range range = free.poll();
        claimed += range == null ? 0 : 1;
        return range;
    }

    private synchronized void release(Optional<Ranges.Range> rest) {
        claimed--;
        rest.ifPresent(free::addFirst);
    }
}
