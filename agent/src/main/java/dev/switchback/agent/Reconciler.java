package dev.switchback.agent;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends each store of a link the records that it lacks, while both are reconciling at one epoch. */
final class Reconciler {
    private static final int RECORDS_AT_ONCE = 500;

    private final Ends ends;
    private final Epoch epoch;
    private @Nullable StoreException notTakenBack;

    Reconciler(Ends ends, Epoch epoch) {
        this.ends = ends;
        this.epoch = epoch;
    }

    /** Sends the records of which this end has the higher version. */
    void send(End from) throws InterruptedException {
        // What the old store has not written since the move began is the copy's to bring, and would keep it closed for
        // long.
        send(from, from.equals(ends.old()) ? new Epoch(ends.next().layout().value()) : Epoch.NONE.next());
    }

    /** The same for the versions of this epoch and later ones. */
    void send(End from, Epoch since) throws InterruptedException {
        End to = ends.other(from);
        List<String> after = null;
        do {
            Ranges.Chunk page = from.ranges().listVersions(epoch, since, after);
            List<List<String>> lost =
                    page.parcel().size() == 0 ? List.of() : to.ranges().behindOn(epoch, page.parcel());
            if (!lost.isEmpty()) {
                ends.next().ranges().voidVerdict();
            }
            for (List<List<String>> keys :
                    lost.stream().gather(Gatherers.windowFixed(RECORDS_AT_ONCE)).toList()) {
                takeBack(() -> {
                    if (to.side()
                            .outbox()
                            .land(from.ranges().packToReconcile(epoch, keys))
                            .isPresent()) {
                        throw StoreException.notReady(to.name() + " refused a record, which the next drain will undo");
                    }
                });
            }
            after = page.ends();
        } while (after != null);
    }

    /** A record that a restored old store rejects may need one that comes later, so the pass goes on and fails at its end. */
    void takeBack(Loops.Task landing) throws InterruptedException {
        try {
            landing.run();
        } catch (StoreException e) {
            if (!e.code().equals(StoreException.CANNOT_TAKE_BACK)) {
                throw e;
            }
            notTakenBack = e;
        }
    }

    void requireAllTakenBack() {
        if (notTakenBack != null) {
            throw notTakenBack;
        }
    }
}
