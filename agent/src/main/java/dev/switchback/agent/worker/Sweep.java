package dev.switchback.agent.worker;

import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes over a shard's versions once for each epoch, a chunk at a turn, and has the store collect the spent tombstones. */
public final class Sweep {
    /** Epochs come in bursts, while an operator takes steps that the sweep should not get in the way of. */
    static final Duration CALM = Duration.ofMinutes(10);

    private final Function<List<String>, Optional<List<String>>> chunk;
    private final InstantSource clock;
    private Epoch epoch = Epoch.NONE;
    private Instant due = Instant.MAX;

    /** Null between passes. */
    private @Nullable List<String> after;

    public Sweep(Function<List<String>, Optional<List<String>>> chunk, InstantSource clock) {
        this.chunk = chunk;
        this.clock = clock;
    }

    public synchronized boolean isUnderWay() {
        return after != null && !clock.instant().isBefore(due);
    }

    public synchronized void turn(Epoch applied) {
        if (!applied.equals(epoch)) {
            epoch = applied;
            due = clock.instant().plus(CALM);
            // A pass that is under way goes on from where it is, or a large shard's might never end.
            after = after == null ? List.of() : after;
        }
        if (after != null && isUnderWay()) {
            after = chunk.apply(after).orElse(null);
        }
    }
}
