package dev.switchback.protocol.orders;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's facts add while it is a link of a move, or has leftovers to clear.
 *
 * @param alone its authority serves every slice with no mirror: before it is attached, after a detach, and at contract. A
 *     detached link says so once it is also ready for the move to be removed.
 * @param leftovers its share of {@link DatasetOrders#leftovers} has not yet been dropped
 * @param writers the roles and applications that have just written the old store by direct SQL. Cutover would fence
 *     them out.
 * @param suspended its new store may lack writes, and the old one serves meanwhile. Such a link does not count as alone.
 * @param newIsBlank its new store has been through no readmit since it was built, so it has been sent nothing. The
 *     controllers keep this set until the first has ended.
 * @param oldDiskAt the highest epoch on the old server's disk, while that server has restarted and no readmit has begun there
 * @param newIsReconciled its new store has ended a readmit, and begun none since
 * @param lastMark the later of the two disks' last marks, while either server has restarted and no readmit has begun there
 * @param oldFingerprint it changes with what is done to the old tables past our triggers
 * @param oldPredatesSweep beside {@code oldDiskAt}, until the copy is whole: that disk is from before deletes whose tombstones the
 *     link has collected
 * @param leftBehind once the new store serves: its settings, roles and rights that the old one lacks, or the other way round
 */
public record MoveFacts(
        boolean alone,
        boolean leftovers,
        List<String> writers,
        boolean suspended,
        boolean newIsBlank,
        @Nullable Epoch oldDiskAt,
        boolean newIsReconciled,
        @Nullable LinkMark lastMark,
        @Nullable String oldFingerprint,
        boolean oldPredatesSweep,
        List<Blocker> leftBehind) {
    public MoveFacts {
        leftBehind = Objects.requireNonNullElse(leftBehind, List.of());
    }

    public MoveFacts(boolean alone, boolean leftovers, List<String> writers, boolean suspended) {
        this(alone, leftovers, writers, suspended, false, null, false, null, null, false, List.of());
    }

    public MoveFacts(boolean alone, boolean leftovers, List<String> writers) {
        this(alone, leftovers, writers, false);
    }

    public MoveFacts withNewStoreBlank() {
        return new MoveFacts(
                alone,
                leftovers,
                writers,
                suspended,
                true,
                oldDiskAt,
                false,
                lastMark,
                oldFingerprint,
                oldPredatesSweep,
                leftBehind);
    }
}
