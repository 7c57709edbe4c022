package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import java.util.List;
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
 */
public record MoveFacts(
        boolean alone,
        boolean leftovers,
        List<String> writers,
        boolean suspended,
        boolean newIsBlank,
        @Nullable Epoch oldDiskAt,
        boolean newIsReconciled) {
    public MoveFacts(boolean alone, boolean leftovers, List<String> writers, boolean suspended) {
        this(alone, leftovers, writers, suspended, false, null, false);
    }

    public MoveFacts(boolean alone, boolean leftovers, List<String> writers) {
        this(alone, leftovers, writers, false);
    }
}
