package dev.switchback.agent.worker;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Sessions;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link ShardTarget} works on: an ordinary shard, or a link of a move. */
public interface ShardOrLink extends Sessions {

    /**
     * One look.
     *
     * @param ordersEpoch of the orders that it was made under
     * @param released the store answered, and holds nothing of ours
     * @param oldBoot the run of a link's old server, if that answered
     * @param waiting why there is no look, if a store did not answer
     * @param oldEpoch the highest epoch on the old server's disk, if only the new one did not answer
     */
    record Sighting(
            Epoch ordersEpoch,
            Optional<Look> look,
            boolean released,
            @Nullable String oldBoot,
            @Nullable Blocker waiting,
            @Nullable Epoch oldEpoch,
            @Nullable Alone alone) {

        /** A link's old store that serves with no mirror. */
        public record Alone(boolean suspended, boolean outdated) {}

        public Sighting(
                Epoch ordersEpoch,
                Optional<Look> look,
                boolean released,
                @Nullable String oldBoot,
                @Nullable Blocker waiting,
                @Nullable Epoch oldEpoch) {
            this(ordersEpoch, look, released, oldBoot, waiting, oldEpoch, null);
        }

        public Sighting(
                Epoch ordersEpoch,
                Optional<Look> look,
                boolean released,
                @Nullable String oldBoot,
                @Nullable Blocker waiting) {
            this(ordersEpoch, look, released, oldBoot, waiting, null);
        }

        public Sighting with(Alone oldStore) {
            return new Sighting(ordersEpoch, look, released, oldBoot, waiting, oldEpoch, oldStore);
        }

        /** Whether it calls for {@link ShardOrLink#refit} though it saw no mirror. */
        public boolean isOutdatedAlone() {
            return alone != null
                    && alone.outdated()
                    && look.map(seen -> seen.facts().mirror()).isEmpty();
        }
    }

    String name();

    Sighting look(DatasetOrders orders);

    /** Whether each of its stores answers a look, which may find nothing installed yet. It may fail instead of saying no. */
    default boolean isInReach(DatasetOrders orders) {
        Sighting seen = look(orders);
        return seen.look().isPresent() || seen.waiting() == null;
    }

    /** Whether {@link #apply} could get anywhere. */
    boolean isBehind(Sighting seen, DatasetOrders orders);

    void apply(DatasetOrders orders, LockAttempt attempt) throws InterruptedException;

    /** During a migration, does what a look that is {@link Look#outdated} calls for. */
    void refit(DatasetOrders orders, LockAttempt attempt);

    Mirror mirror();

    Duration probe();

    /** Work that goes on beside the steps, a turn at a time. {@code waiting} takes what holds it up. */
    void tend(DatasetOrders orders, @Nullable Sighting seen, Consumer<Optional<Blocker>> waiting)
            throws InterruptedException;

    /** Until the next turn, unless a look comes first. */
    Duration tendInterval();

    /** What stops its traffic, if the stores answer and yet something does. */
    Optional<Blocker> trouble();

    /** As {@link dev.switchback.protocol.orders.ShardProgress#lostCommits}. */
    default long lostCommits() {
        return 0;
    }

    /** As {@link dev.switchback.protocol.orders.ShardReport#mark}. */
    default @Nullable LinkMark lastMark() {
        return null;
    }
}
