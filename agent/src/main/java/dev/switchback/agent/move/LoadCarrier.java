package dev.switchback.agent.move;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Gives the old store what has reached only the new one, as a repair would. That comes before a rollback closes anything, so the
 * new store serves meanwhile.
 */
record LoadCarrier(Ends ends, DatasetOrders orders, LockAttempt attempt) {
    private static final int CHUNK_RECORDS = 5_000;

    /** The records that still differ after a pass. */
    private record Left(long count, List<String> firstKey) {}

    /** For a step that goes on without a new store that is silent for so long. */
    void carryIfAnsweredWithin(Duration limit) {
        if (CompletableFuture.supplyAsync(() -> serving().isPresent(), Thread::startVirtualThread)
                .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> false)
                .join()) {
            carry();
        }
    }

    /** A store that someone has broken cannot be read, and must not bar the way out of it. */
    void carry() {
        try {
            ends.next().side().loads().ifPresent(this::carry);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED) {
                throw e;
            }
            LoggerFactory.getLogger(LoadCarrier.class)
                    .warn(
                            "what went past our triggers cannot be read from {}: {}",
                            ends.next().name(),
                            e.getMessage());
        }
    }

    private void carry(Loads loads) {
        loads.requireNoneOpen();
        loads.noteSeen();
        Standing standing = loads.uncarried().flatMap(_ -> serving()).orElse(null);
        if (standing == null) {
            return;
        }
        ChunkDiff repair = new ChunkDiff(ends, standing.readmit(), MigrationOrders.RepairSource.AUTHORITY);
        // The old store may take a record only once it has a later one, so passes go on while each leaves fewer.
        long before = Long.MAX_VALUE;
        while (true) {
            ends.next().side().armTriggers(orders, attempt);
            loads.requireNoneOpen();
            Optional<Loads.Uncarried> due = loads.uncarried();
            if (due.isEmpty()) {
                return;
            }
            Left left = pass(loads, due.get(), repair);
            if (left.count() >= before) {
                throw ProblemException.refused(
                        "differences",
                        "the old store refuses " + left.count()
                                + " of the records that were written with our triggers off, such as "
                                + String.join("/", left.firstKey()),
                        "change or delete those, and the rollback goes on; or give them up with rollback --detach");
            }
            before = left.count() == 0 ? Long.MAX_VALUE : left.count();
        }
    }

    private Left pass(Loads loads, Loads.Uncarried due, ChunkDiff repair) {
        Left left = new Left(0, List.of());
        List<String> from = due.after();
        do {
            // Either store may have far more records here than the other.
            List<String> upto =
                    ends.next().contents().digest(from, null, CHUNK_RECORDS).ends();
            Contents.Digest chunk = ends.old().contents().digest(from, upto, CHUNK_RECORDS);
            Set<List<String>> keys = new Digests(ends).agreeOn(from, chunk)
                    ? Set.of()
                    : repair.differencesAsOne(from, chunk.ends()).keySet();
            if (!keys.isEmpty()) {
                left = new Left(
                        left.count() + keys.size(),
                        left.count() == 0 ? keys.iterator().next() : left.firstKey());
            } else if (left.count() == 0) {
                loads.noteCarried(due, chunk.ends());
            }
            from = chunk.ends();
        } while (from != null);
        return left;
    }

    private Optional<Standing> serving() {
        return ends.next()
                .fences()
                .read()
                .filter(standing ->
                        standing.valid() && standing.fences().stream().anyMatch(Standing.Fence::authority));
    }
}
