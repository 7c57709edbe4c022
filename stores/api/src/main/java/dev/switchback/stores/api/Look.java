package dev.switchback.stores.api;

import dev.switchback.protocol.orders.ShardFacts;
import java.time.Duration;

/**
 * What a shard holds.
 *
 * @param number orders the looks of one boot
 * @param outdated the functions are behind the release, or behind the tables ({@link Shard#apply} follows) or a migration's amendment
 *     ({@link Shard#refit} does)
 * @param attached {@link Mirror#attach} is done
 */
public record Look(
        long number,
        ShardFacts facts,
        boolean outdated,
        boolean attached,
        long totalRecords,
        long copiedRecords,
        long verifiedRecords,
        Duration replicaLag) {

    public Look with(ShardFacts other) {
        return new Look(number, other, outdated, attached, totalRecords, copiedRecords, verifiedRecords, replicaLag);
    }
}
