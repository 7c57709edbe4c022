package dev.switchback.agent.move.stream;

import dev.switchback.stores.api.Parcel;
import java.util.List;
import java.util.stream.Gatherers;

/** The records that a link's new store keeps aside, because its tables refused them. */
record LinkMisfits(End old, End next) implements Courier.Misfits {
    /** Any more are left to the link's usual retries. */
    private static final int MOST_AFTER_A_BACKLOG = 1_000;

    /** Each one that fails again costs the link's writers about a millisecond. */
    private static final int AT_ONCE = 10;

    @Override
    public boolean exist() {
        return !next.contents().misfitsAfter(null, 1).isEmpty();
    }

    @Override
    public void retry() {
        next.contents().misfitsAfter(null, MOST_AFTER_A_BACKLOG).stream()
                .gather(Gatherers.windowFixed(AT_ONCE))
                .forEach(this::send);
    }

    /**
     * Sends the new store these records again, in the place of those that it keeps at the same version. So none may come from a disk
     * that has yet to be compared. That is asked after the packing, since a readmit which begins later outdates the parcel's stamps.
     */
    boolean send(List<List<String>> keys) {
        for (Parcel parcel : old.contents().parcels(keys)) {
            if (old.fences()
                    .read()
                    .filter(now -> now.valid() && !now.reconciling())
                    .isEmpty()) {
                return false;
            }
            next.side().outbox().land(parcel);
        }
        return true;
    }
}
