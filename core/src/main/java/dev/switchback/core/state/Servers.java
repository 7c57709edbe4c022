package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a link's two servers, beyond its facts, which need both to answer.
 *
 * @param oldBoot the latest run of the old server that an agent has seen
 * @param trustedBoot the run of the old server under which the link last reported an intent. That run holds every
 *     acknowledged write; a later one may have started from an old disk.
 * @param trustedAt the epoch of that intent, or 0 if it came before the move
 * @param newIsLost the latest report found the new server out of reach
 * @param oldEpoch the highest epoch on the old server's disk, if recovered controllers have seen that server alone
 */
public record Servers(
        String oldBoot,
        String trustedBoot,
        Epoch trustedAt,
        boolean newIsLost,
        @Nullable Epoch oldEpoch) {
    public Servers(String oldBoot, String trustedBoot, Epoch trustedAt, boolean newIsLost) {
        this(oldBoot, trustedBoot, trustedAt, newIsLost, null);
    }

    public Servers withOldEpoch(@Nullable Epoch seen) {
        return new Servers(oldBoot, trustedBoot, trustedAt, newIsLost, seen);
    }
}
