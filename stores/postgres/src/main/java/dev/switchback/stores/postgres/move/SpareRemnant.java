package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.stores.api.Holder;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Remnant;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.shard.Survivor;
import java.util.List;

/** A remnant that goes only while it is nobody's last copy. Its drop may wait for long, so each try asks again. */
public record SpareRemnant(Remnant remnant, Leftovers leftovers, List<Survivor> survivors) implements Remnant {

    @Override
    public void remove(LockAttempt attempt) {
        for (Survivor survivor : survivors) {
            try {
                survivor.requireEveryWrite(leftovers);
            } catch (StoreException e) {
                throw e.about("its drop waits for " + survivor.name());
            }
        }
        remnant.remove(attempt);
    }

    @Override
    public List<Holder> stillRunning(List<Holder> holders) {
        return remnant.stillRunning(holders);
    }

    @Override
    public void cancel(Holder holder) {
        remnant.cancel(holder);
    }
}
