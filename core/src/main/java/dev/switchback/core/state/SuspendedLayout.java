package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexSuspension;
import java.time.Instant;

/**
 * The latest suspension of a layout of an index. It stays once it has ended, since a shard may be restored to before that.
 *
 * @param epoch of the suspension or, from {@link Stage#LIFTED} on, of its lifting
 * @param round once it is attached, the verification that it must pass before any gate
 */
public record SuspendedLayout(LayoutId layout, Stage stage, Epoch epoch, Instant since, String cause, long round) {

    /** In the order in which they are taken. */
    public enum Stage {
        /** Writers do not wait for it. */
        SUSPENDED,
        /** They do, and it may still lack what they wrote before. */
        LIFTED,
        /** It has every acknowledged write. */
        ATTACHED
    }

    public IndexSuspension step() {
        return new IndexSuspension(layout, epoch, stage != Stage.SUSPENDED);
    }

    public SuspendedLayout lifted(Epoch next) {
        return new SuspendedLayout(layout, Stage.LIFTED, next, since, cause, 0);
    }

    public SuspendedLayout attached(long nextRound) {
        return new SuspendedLayout(layout, Stage.ATTACHED, epoch, since, cause, nextRound);
    }
}
