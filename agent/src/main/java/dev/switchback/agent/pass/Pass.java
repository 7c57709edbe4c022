package dev.switchback.agent.pass;

import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Ranges;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shares the unfinished ranges of a copy or of a round of verification among this agent's streams. Against other agents,
 * the store's compare-and-set decides.
 */
public final class Pass {

    /** All that a kind of migration supplies: it copies or compares one chunk, and has the store record that. */
    @FunctionalInterface
    public interface Work {
        /** Empty if the range was not where it was thought to be. It is then read afresh. */
        Optional<Reach> chunk(Ranges.Range range, int size);
    }

    /** The bound that a chunk has reached, and how many records it passed. */
    public record Reach(@Nullable List<String> ends, int records) {
        public Optional<Reach> onlyIf(boolean recorded) {
            return recorded ? Optional.of(this) : Optional.empty();
        }
    }

    private final Ranges.Pass which;
    private final Function<Ranges.Pass, List<Ranges.Range>> unfinished;
    private final Work work;
    private final Deque<Ranges.Range> free = new ArrayDeque<>();
    private int claimed;

    public Pass(Ranges.Pass which, Function<Ranges.Pass, List<Ranges.Range>> unfinished, Work work) {
        this.which = which;
        this.unfinished = unfinished;
        this.work = work;
    }

    /** Runs a chunk of about this size. Returns how many records it passed, or {@link Mirror#NOTHING_FREE}. */
    public int run(int size) {
        Ranges.Range range = claim();
        if (range == null) {
            return Mirror.NOTHING_FREE;
        }
        Optional<Ranges.Range> rest = Optional.of(range);
        try {
            Optional<Reach> reach = work.chunk(range, which == Ranges.Pass.VERIFY ? range.chunkSize(size) : size);
            rest = reach.flatMap(reached -> range.after(reached.ends(), reached.records()));
            return reach.map(Reach::records).orElse(0);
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
            free.addAll(unfinished.apply(which));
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
