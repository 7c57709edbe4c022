package dev.switchback.core.state;

import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.spec.Layout;
import org.jspecify.annotations.Nullable;

/**
 * The last step of a move. The dataset is ordinary again, and its shards have yet to report that.
 *
 * @param dropped the layout that did not survive
 * @param leftovers absent if an operator has given up on clearing the other store
 * @param cancelBlockers a removal may end the sessions that hold it up. Earlier releases neither store nor heed it.
 */
public record Ending(
        String migration, Layout dropped, @Nullable Leftovers leftovers, boolean cancelBlockers) {
    public Ending withLeftovers(@Nullable Leftovers next) {
        return new Ending(migration, dropped, next, cancelBlockers);
    }

    public Ending cancellingBlockers() {
        return new Ending(migration, dropped, leftovers, true);
    }
}
