package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.pass.Pass;
import dev.switchback.agent.worker.Preloading;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Preloads;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Standing;
import java.util.Optional;

/**
 * Fills and compares a link's new store in its first readmit, while writes still wait for no mirror and so leave the copy more
 * room. The attach may end it at any point, and {@link PreloadCatchUp} then makes good what has been written meanwhile. The new
 * store keeps the progress.
 */
public final class Preload implements Preloading {
    /** For an old shard. With fewer, catching up would take as long as the preload had saved. */
    public static final int LEAST_RECORDS = 100_000;

    private final StorePair ends;
    private final PlainChunks plain;
    private final LinkMirror mirror;
    private final Pass loading;
    private volatile Epoch underWayAt = Epoch.NONE;
    private volatile Epoch hasEndedAt = Epoch.NONE;
    private volatile String basis = "";

    public Preload(StorePair ends, PlainChunks plain, LinkMirror mirror) {
        this.ends = ends;
        this.plain = plain;
        this.mirror = mirror;
        loading = new Pass(Ranges.Pass.PRELOAD, plain::due, (range, size) -> plain.preload(range, size, basis));
    }

    /** For the readmit, once it has begun in the new store. True if the attach is to wait. */
    public boolean goesFirst(DatasetOrders orders, Standing ofNew) {
        Preloads next = ends.next().side().copies().preloads().orElse(null);
        boolean goes = next != null
                && ofNew.reconciling()
                && isWanted(orders)
                && plain.areAllowed()
                && basisOf(ends).isPresent()
                && (hasWork() || divide(next, orders, ofNew.readmit()));
        underWayAt = goes ? ofNew.readmit() : Epoch.NONE;
        return goes;
    }

    private boolean divide(Preloads next, DatasetOrders orders, Epoch readmit) {
        if (hasEndedAt.equals(readmit)) {
            return false;
        }
        Ranges.Survey survey = ends.old().side().copies().survey();
        if (survey.records() * orders.slicing().linksPerShard() < LEAST_RECORDS) {
            return false;
        }
        next.divide(readmit, survey);
        return hasWork();
    }

    public boolean isUnderWay(DatasetOrders orders) {
        return underWayAt.equals(orders.shards().get(ends.link()).epoch()) && isWanted(orders);
    }

    /** A copy that is paused or capped may take any time, and the writes should not have one copy for that long. */
    private static boolean isWanted(DatasetOrders orders) {
        MigrationOrders migration = orders.migration();
        return migration != null
                && migration.stage() == MigrationOrders.Stage.MIRRORING
                && !migration.paused()
                && migration.throttle().maxRecordsPerSecond() == 0;
    }

    static Optional<String> basisOf(StorePair ends) {
        return ends.old().side().copies().preloads().flatMap(Preloads::basis);
    }

    @Override
    public void begin(DatasetOrders orders, LockAttempt attempt) {
        mirror.beginRound(orders, attempt);
        basis = basisOf(ends).orElse("");
        loading.forget();
    }

    @Override
    public int load(int size) {
        return loading.run(size);
    }

    @Override
    public boolean endIfDone() {
        Epoch epoch = underWayAt;
        LinkMirror.awaitOthers(() -> plain.isInOthersHands(Ranges.Pass.PRELOAD));
        if (hasWork()) {
            return false;
        }
        hasEndedAt = epoch;
        underWayAt = Epoch.NONE;
        return true;
    }

    private boolean hasWork() {
        return !ends.next().ranges().unfinished(Ranges.Pass.PRELOAD).isEmpty();
    }
}
