package dev.switchback.agent.worker;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.LockAttempt;

/** A copy that goes ahead of the step which begins mirroring. That step waits for it. */
public interface Preloading {
    /** Before each stretch of work. */
    void begin(DatasetOrders orders, LockAttempt attempt);

    /** As {@link dev.switchback.stores.api.Mirror#copy}. */
    int load(int size);

    /** True if nothing is left, so that the step may go on. */
    boolean endIfDone();
}
