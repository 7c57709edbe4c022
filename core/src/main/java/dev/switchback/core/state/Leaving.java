package dev.switchback.core.state;

import dev.switchback.protocol.search.IndexLayout;
import org.jspecify.annotations.Nullable;

/**
 * A layout on its way out of an index.
 *
 * @param migration whose contract, detach or removal sent it; absent if the index's release did
 * @param kept it stays in the store
 * @param awaited that migration, or the release, has not ended until the store has dealt with it
 */
public record Leaving(IndexLayout layout, @Nullable String migration, boolean kept, boolean awaited, Step step) {

    /** In the order in which they are taken. */
    public enum Step {
        /** It is still written, because searches have not been reported off it. */
        ATTACHED,
        /** It has left the orders, and some shard may still write it. */
        UNATTACHED,
        /** No shard writes it, so the store may remove it. */
        REMOVABLE
    }

    public Leaving at(Step next) {
        return new Leaving(layout, migration, kept, awaited, next);
    }

    public Leaving withAwaited(boolean next) {
        return new Leaving(layout, migration, kept, next, step);
    }

    public Leaving unawaited() {
        return withAwaited(false);
    }
}
