package dev.switchback.stores.api;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.ShardFacts;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a shard holds.
 *
 * @param number orders the looks of one boot
 * @param outdated the functions are behind the release, or behind the tables ({@link Shard#apply} follows) or a migration's amendment
 *     ({@link Shard#refit} does)
 * @param attached {@link Mirror#attach} is done
 * @param namesDue present while tables wait for {@link Shard#apply} to swap their names. It says which the application uses.
 * @param keysUnproven {@link Mirror#build} has foreign keys to prove again, after such a swap
 */
public record Look(
        long number,
        ShardFacts facts,
        boolean outdated,
        boolean attached,
        long totalRecords,
        long copiedRecords,
        long verifiedRecords,
        Duration replicaLag,
        @Nullable Blocker namesDue,
        boolean keysUnproven) {

    /** Of a shard on which no table takes another's name. */
    public Look(
            long number,
            ShardFacts facts,
            boolean outdated,
            boolean attached,
            long totalRecords,
            long copiedRecords,
            long verifiedRecords,
            Duration replicaLag) {
        this(number, facts, outdated, attached, totalRecords, copiedRecords, verifiedRecords, replicaLag, null, false);
    }

    public Look with(ShardFacts other) {
        return new Look(
                number,
                other,
                outdated,
                attached,
                totalRecords,
                copiedRecords,
                verifiedRecords,
                replicaLag,
                namesDue,
                keysUnproven);
    }
}
