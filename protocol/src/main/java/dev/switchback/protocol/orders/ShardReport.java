package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * One look at one shard.
 *
 * @param look drawn from the store before the look began, so it orders the looks of all agents within one boot
 * @param facts absent if the store did not answer, or does not hold the dataset
 * @param released the store answered, and holds nothing of ours for this dataset
 * @param ordersEpoch the {@link ShardOrders#epoch} that the agent held when it looked
 * @param oldBoot for a link whose old server answered, the name of that server's run, also when {@code facts} is absent
 * @param oldEpoch the highest epoch on that run's disk, if the look could not join it with the new server's
 * @param mark the last one that this agent has set in both stores of a link
 */
public record ShardReport(
        String dataset,
        int shard,
        long look,
        Epoch ordersEpoch,
        @Nullable ShardFacts facts,
        boolean released,
        ShardProgress progress,
        @Nullable String oldBoot,
        @Nullable Epoch oldEpoch,
        @Nullable LinkMark mark) {

    public ShardReport(
            String dataset,
            int shard,
            long look,
            Epoch ordersEpoch,
            @Nullable ShardFacts facts,
            boolean released,
            ShardProgress progress,
            @Nullable String oldBoot) {
        this(dataset, shard, look, ordersEpoch, facts, released, progress, oldBoot, null, null);
    }
}
