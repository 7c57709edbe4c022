package dev.switchback.agent.move;

import dev.switchback.agent.move.recovery.LinkVitals;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Blocker;
import java.util.Optional;
import java.util.function.IntFunction;

/** What stops a link's traffic, in the words that {@code status} shows. */
record LinkTroubles(StorePair ends, LinkVitals vitals, IntFunction<String> oldShardOfLink) {

    Optional<Blocker> first(boolean suspended) {
        Optional<Blocker> ofNew = vitals.loss().map(why -> mirrorUnavailable(why, suspended));
        return ends.commit()
                .trouble()
                .map(LinkTroubles::oldStoreRefuses)
                .or(() -> ends.resolver().trouble().map(LinkTroubles::commitInDoubt))
                .or(() -> ofNew)
                .or(() -> ends.resolver().heldUpBy().stream()
                        .mapToObj(oldShardOfLink)
                        .findAny()
                        .map(LinkTroubles::heldUp));
    }

    private static Blocker commitInDoubt(String why) {
        return Blocker.of(
                "commit_in_doubt",
                "writes wait for a transaction that was broken off in its commit, and cannot be ended: " + why,
                "remove the cause, and it is ended as the old store has decided");
    }

    private static Blocker heldUp(String oldShard) {
        return Blocker.of(
                "commit_in_doubt",
                "some writes fail, because they may touch the rows of a commit that only " + oldShard + " can decide",
                "bring " + oldShard + " back; or run rollback, and the other old shards serve their own records");
    }

    static Blocker oldStoreRefuses(String why) {
        return Blocker.of(
                "old_store_refuses",
                "no write is acknowledged, because " + why,
                "mend the old store, which is needed until contract");
    }

    static Blocker mirrorUnavailable(String why, boolean suspended) {
        return Blocker.of(
                Blocker.MIRROR_UNAVAILABLE,
                (suspended ? "it cannot catch up, because " : "no write is acknowledged, because ") + why,
                "mend the new store, or go on without it: rollback --detach");
    }
}
