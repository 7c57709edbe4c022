package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.MoveLeftovers;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.shard.Survivor;
import java.util.List;

/** A remnant that goes only while it is nobody's last copy. Its drop may wait for long, so each try asks again. */
public record SpareLeftovers(MoveLeftovers moveLeftovers, Leftovers leftovers, List<Survivor> survivors)
        implements MoveLeftovers {

    @Override
    public void remove(LockAttempt attempt) {
        for (Survivor survivor : survivors) {
            try {
                survivor.requireEveryWrite(leftovers);
            } catch (StoreException e) {
                throw e.about("its drop waits for " + survivor.name());
            }
        }
        moveLeftovers.remove(attempt);
    }

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        return moveLeftovers.stillRunning(holders);
    }

    @Override
    public void cancel(LockHolder holder) {
        moveLeftovers.cancel(holder);
    }
}
