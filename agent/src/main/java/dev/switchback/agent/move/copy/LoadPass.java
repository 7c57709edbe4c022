package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.List;

/**
 * One pass of a {@link LoadCarrier} over a link. Records that have traded unique values fit only together, so those that differ go in
 * transactions that are as large as can be.
 */
final class LoadPass {
    private static final int CHUNK_RECORDS = 5_000;
    private static final int BATCH_RECORDS = 20_000;

    /** Enough to single out a few records of a batch. Where most of them clash, halving would try each one for nothing. */
    private static final int CLASHES_OF_A_BATCH = 50;

    private final StorePair ends;
    private final ChunkDiff diff;
    private long left;
    private List<String> firstLeft = List.of();
    private int batches;
    private int clashes;
    private boolean manyClashed;
    private boolean partedOtherwise;
    private boolean refusedOtherwise;

    LoadPass(StorePair ends, ChunkDiff diff) {
        this.ends = ends;
        this.diff = diff;
    }

    void run(Loads loads, Loads.Uncarried due) {
        Digests digests = new Digests(ends);
        List<List<String>> batch = new ArrayList<>();
        List<String> from = due.after();
        do {
            // Either store may have far more records here than the other.
            List<String> upto =
                    ends.next().contents().digest(from, null, CHUNK_RECORDS).ends();
            Contents.Digest chunk = ends.old().contents().digest(from, upto, CHUNK_RECORDS);
            List<List<String>> differing =
                    digests.agreeOn(from, chunk) ? List.of() : diff.differingAmong(digests.unequal(from, chunk.ends()));
            if (batch.size() + differing.size() > BATCH_RECORDS) {
                mend(batch);
            }
            batch.addAll(differing);
            from = chunk.ends();
            if (from == null) {
                mend(batch);
            }
            if (batch.isEmpty() && left == 0) {
                loads.noteCarried(due, from);
            }
        } while (from != null);
    }

    /** How many records still differ. */
    long left() {
        return left;
    }

    List<String> firstLeft() {
        return firstLeft;
    }

    /** Whether the records went in parts, and all that is known to hold them up is that many of them clash. */
    boolean needsOneLargerTransaction() {
        return left > 0 && manyClashed && (batches > 1 || partedOtherwise) && !refusedOtherwise;
    }

    /** Empties the batch. In a canary the old store is the authority for some of it. */
    private void mend(List<List<String>> batch) {
        if (batch.isEmpty()) {
            return;
        }
        List<List<String>> keys = List.copyOf(batch);
        batch.clear();
        batches++;
        clashes = 0;
        ends.both().forEach(end -> end.contents().saveRows(keys));
        ends.old().contents().resend(keys);
        send(keys);
        ends.settle();
        List<List<String>> still = diff.differingAmong(keys);
        if (left == 0 && !still.isEmpty()) {
            firstLeft = still.getFirst();
        }
        left += still.size();
    }

    private void send(List<List<String>> keys) {
        if (clashes >= CLASHES_OF_A_BATCH) {
            manyClashed = true;
            return;
        }
        try {
            ends.next().contents().resendAsOne(keys);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            if (e.isClash()) {
                clashes++;
            } else if (keys.size() > 1) {
                partedOtherwise = true;
            } else {
                refusedOtherwise = true;
            }
            if (keys.size() > 1) {
                send(keys.subList(0, keys.size() / 2));
                send(keys.subList(keys.size() / 2, keys.size()));
            }
        }
    }
}
