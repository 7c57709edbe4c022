package dev.switchback.protocol.orders;

import org.jspecify.annotations.Nullable;

/**
 * A shard or link that an agent is to look at without working on it, to show whether it can reach it.
 *
 * @param index if present, it is to try the store of this index instead
 */
public record Trial(String dataset, int shard, @Nullable String index) {
    public Trial(String dataset, int shard) {
        this(dataset, shard, null);
    }
}
