package dev.switchback.stores.api;

import dev.switchback.protocol.orders.MirrorFacts;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one end of a link holds. The progress and the verdict are the new store's.
 *
 * @param number orders the looks of one boot
 * @param standing absent until the move is installed
 * @param fingerprint changes with the tables' columns, and when one of our triggers is disabled
 * @param writers who has just written by unwrapped SQL
 * @param outdated {@link Side#refit} or {@link Side#addRules} has work to do
 */
public record SideLook(
        long number,
        String boot,
        @Nullable Standing standing,
        String fingerprint,
        MirrorFacts facts,
        List<String> writers,
        long totalRecords,
        long copiedRecords,
        long verifiedRecords,
        Duration replicaLag,
        boolean outdated) {}
