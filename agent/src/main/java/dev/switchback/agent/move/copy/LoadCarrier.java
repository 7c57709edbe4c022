package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Gives the old store what has reached only the new one, as a repair would. That comes before a rollback closes anything, so the
 * new store serves meanwhile.
 *
 * @param readmitWouldCarry whether the orders are those of a whole rollback
 */
public record LoadCarrier(StorePair ends, DatasetOrders orders, LockAttempt attempt, boolean readmitWouldCarry) {
    /** For a step that goes on without a new store that is silent for so long. */
    public void carryIfAnsweredWithin(Duration limit) {
        if (CompletableFuture.supplyAsync(() -> serving().isPresent(), Thread::startVirtualThread)
                .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> false)
                .join()) {
            carry();
        }
    }

    /** A store that someone has broken cannot be read, and must not bar the way out of it. */
    public void carry() {
        try {
            serving().ifPresent(new LackingWrites(ends)::carry);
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
        ChunkDiff diff = new ChunkDiff(ends, standing.readmit(), null);
        // The old store may take a record only once it has a later one, so passes go on while each leaves fewer.
        long before = Long.MAX_VALUE;
        while (true) {
            ends.next().side().armTriggers(orders, attempt);
            loads.requireNoneOpen();
            Optional<Loads.Uncarried> due = loads.uncarried();
            if (due.isEmpty()) {
                return;
            }
            LoadPass pass = new LoadPass(ends, diff);
            pass.run(loads, due.get());
            if (readmitWouldCarry && pass.needsOneLargerTransaction()) {
                loads.askForReadmit();
                throw StoreException.notReady(
                        "a load with our triggers off has traded more unique values than one transaction holds, so a readmit carries it");
            }
            if (pass.left() >= before) {
                throw ProblemException.refused(
                        "differences",
                        "the old store refuses " + pass.left()
                                + " of the records that were written with our triggers off, such as "
                                + String.join("/", pass.firstLeft()),
                        "change or delete those, and the rollback goes on; or give them up with rollback --detach");
            }
            before = pass.left() == 0 ? Long.MAX_VALUE : pass.left();
        }
    }

    private Optional<Standing> serving() {
        return ends.next()
                .fences()
                .read()
                .filter(standing ->
                        standing.valid() && standing.fences().stream().anyMatch(Standing.Fence::authority));
    }
}
