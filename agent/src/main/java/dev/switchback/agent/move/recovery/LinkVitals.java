package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.Courier;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.traffic.Outage;
import dev.switchback.agent.traffic.Pinger;
import dev.switchback.agent.traffic.Rounds;
import dev.switchback.agent.traffic.SlowStoreLimit;
import dev.switchback.agent.traffic.Vitals;
import dev.switchback.stores.api.StoreException;
import java.util.Optional;
import java.util.function.Supplier;

/** Whether a link's new store is lost. The controllers suspend it once they have heard that for a second. */
public final class LinkVitals {
    private final Courier courier;
    private final Pinger pinger;
    private final Outage looks;
    private final SlowStoreLimit slowStoreLimit = new SlowStoreLimit(System::nanoTime);
    private final Vitals vitals;

    public LinkVitals(StorePair ends) {
        this.courier = ends.courier();
        this.pinger = new Pinger(() -> ends.next().side().shard().ping(), Thread::startVirtualThread);
        this.looks = new Outage(ends.next().name());
        this.vitals = new Vitals(
                pinger,
                new Pinger(() -> ends.old().side().shard().ping(), Thread::startVirtualThread),
                slowStoreLimit,
                System::nanoTime);
    }

    /** A look that fails is reported as the store's loss, so one that answers pings is given more tries. */
    public <R> R lookAtNew(boolean suspended, Supplier<R> look) {
        slowStoreLimit.noteSuspended(suspended);
        try {
            for (int tries = 1; ; tries++) {
                long began = System.nanoTime();
                try {
                    R seen = looks.during(look);
                    slowStoreLimit.noteCall(began);
                    return seen;
                } catch (StoreException e) {
                    if (tries == Outage.FAILURES_THAT_COUNT || loss().isPresent() || !pinger.answersNow()) {
                        throw e;
                    }
                }
            }
        } finally {
            looks.end();
        }
    }

    public Optional<String> loss() {
        return vitals.loss(Rounds.HANGING, courier.outage(), looks);
    }
}
