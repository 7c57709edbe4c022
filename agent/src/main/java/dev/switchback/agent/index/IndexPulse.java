package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Outage;
import dev.switchback.agent.traffic.Pinger;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Whether this agent finds every shard of a layout running, which it cannot tell from writes while there are none. */
final class IndexPulse {
    private static final Duration BETWEEN = Duration.ofMillis(350);
    private static final Duration SLACK = Duration.ofMillis(100);

    private final ServedIndex index;
    private final IndexLayout layout;
    private final Executor threads;
    private final Outage outage;
    private final Pinger pinger;
    private boolean asking;
    private long dueNanos = System.nanoTime();
    private volatile boolean answers;
    private volatile boolean reachesCluster;
    private volatile boolean trusted;

    IndexPulse(ServedIndex index, IndexLayout layout, Executor threads) {
        this.index = index;
        this.layout = layout;
        this.threads = threads;
        this.outage = new Outage("the index " + layout.concreteIndex());
        this.pinger = new Pinger(() -> index.store().ping(layout), threads);
    }

    /** Asks the cluster in the background, unless that was done just now. */
    synchronized void beat() {
        if (!asking && System.nanoTime() - dueNanos >= 0) {
            threads.execute(this::ask);
            asking = true;
        }
    }

    /** Somebody else has just had the answer, and will ask again after this pause. */
    synchronized void skip(Duration pause) {
        if (answers && !outage.hasFailed() && !index.orders().suspends(layout.id())) {
            dueNanos = System.nanoTime() + pause.plus(SLACK).toNanos();
        }
    }

    boolean answers() {
        return answers;
    }

    /** Whether the cluster answers, if only that a shard is lost. */
    boolean reachesCluster() {
        return reachesCluster;
    }

    /** Whether it is suspended, and has been sent whatever its disks lost. */
    boolean isTrusted() {
        return trusted;
    }

    Outage outage() {
        return outage;
    }

    Pinger pinger() {
        return pinger;
    }

    private void ask() {
        try {
            SearchStore.Runs runs = outage.during(() -> index.store().runs(layout));
            outage.end();
            reachesCluster = true;
            answers = true;
            trusted = index.orders().suspends(layout.id()) && IndexTrust.isRecorded(index, layout, runs);
        } catch (StoreException e) {
            // Only a call that got no reply has a cause.
            reachesCluster = e.getCause() == null;
            answers = false;
            trusted = false;
        } finally {
            rest();
        }
    }

    private synchronized void rest() {
        asking = false;
        dueNanos = System.nanoTime() + BETWEEN.toNanos();
    }
}
