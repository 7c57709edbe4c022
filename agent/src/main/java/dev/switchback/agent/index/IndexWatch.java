package dev.switchback.agent.index;

import dev.switchback.agent.worker.Loops;
import dev.switchback.agent.worker.Signal;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.SearchStore.Disk;
import dev.switchback.stores.api.SearchStore.Runs;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one layout of an index trusted. While the same primaries go on, it takes checkpoints. After a restart or a failover
 * it sends what the disks may lack, and only then records the new runs. The agent of shard 0 runs it.
 */
final class IndexWatch implements AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(IndexWatch.class);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

    /** About as much is sent again after a restart. */
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

    /** Not often, since counting tombstones makes an index that nobody searches refresh itself for a while. */
    private static final Duration COLLECTION_INTERVAL = Duration.ofMinutes(10);

    private static final Duration COLLECTION_RETRY = Duration.ofSeconds(30);

    /** An alias that somebody adds shows tombstones for about three times as long. */
    private static final Duration ALIAS_INTERVAL = Duration.ofSeconds(1);

    /** Searches through an alias may lag by about as much anyway, and would gain nothing by failing. */
    private static final Duration STALE_AFTER = Duration.ofSeconds(2);

    private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(10);

    /** How the layout stands to the records. */
    enum Standing {
        CURRENT,
        /** It has been behind for a moment only, or this agent has yet to find out. */
        UNSURE,
        /** It has been behind for long. */
        STALE
    }

    private final ServedIndex index;
    private final IndexLayout layout;
    private final List<Checkpoints> shards;
    private final IndexWriteAliases writeAliases;
    private final IndexSourceWatch sources;
    private final Loops loops = new Loops();
    private long checkpointDueNanos = System.nanoTime();
    private long collectionDueNanos = System.nanoTime();
    private @Nullable Runs lastRuns;
    private @Nullable Runs trustedRuns;
    private long door;
    private @Nullable Long behindSinceNanos;
    private volatile boolean wasTrusted;
    private volatile @Nullable String behind;
    private volatile @Nullable String failure;
    private volatile @Nullable Blocker obstacleToCutover;

    IndexWatch(ServedIndex index, IndexLayout layout) {
        this.index = index;
        this.layout = layout;
        this.shards = IntStream.range(0, index.slicing().shards())
                .mapToObj(shard -> index.feed(shard).checkpoints(layout.id()))
                .toList();
        this.writeAliases = new IndexWriteAliases(index.store(), layout, shards);
        this.sources = new IndexSourceWatch(index, layout, writeAliases);
    }

    IndexWatch start() {
        loops.start(layout.concreteIndex() + " tombstones", new Signal(), COLLECTION_RETRY, () -> {
            try {
                collectIfDue();
            } catch (StoreException e) {
                LOG.warn("the tombstones of {} stay for now: {}", layout.concreteIndex(), e.getMessage());
            }
        });
        loops.start(layout.concreteIndex() + " aliases", new Signal(), ALIAS_INTERVAL, () -> {
            try {
                obstacleToCutover = obstacleToServing().orElse(null);
                index.store().hideTombstones(layout);
            } catch (StoreException e) {
                LOG.debug("the aliases of {} stay as they are for now: {}", layout.concreteIndex(), e.getMessage());
            }
        });
        loops.start(layout.concreteIndex() + " watch", new Signal(), LOOK_INTERVAL, () -> {
            try {
                look();
                failure = null;
            } catch (StoreException e) {
                if (!Objects.equals(failure, e.getMessage())) {
                    LOG.warn("{}: {}", layout.concreteIndex(), e.getMessage());
                }
                failure = e.getMessage();
            }
        });
        sources.start();
        return this;
    }

    /** Not while a move's old shards still write the layout, since it would close their doors. */
    void collectIfDue() throws InterruptedException {
        if (System.nanoTime() - collectionDueNanos >= 0
                && index.succession().map(IndexSuccession::isOver).orElse(true)) {
            writeAliases.collectTombstones();
            collectionDueNanos = System.nanoTime() + COLLECTION_INTERVAL.toNanos();
        }
    }

    /** A rollback is a cutover to the earlier layout. */
    private Optional<Blocker> obstacleToServing() {
        Route serving = index.orders().serving();
        if (serving == null || serving.authority().equals(layout.id())) {
            return Optional.empty();
        }
        return serving.authority().value() < layout.id().value()
                ? index.store().obstacleToCutover(layout)
                : index.layout(serving.authority())
                        .flatMap(leaving -> index.store().obstacleToRollback(leaving, layout));
    }

    Optional<Blocker> obstacleToCutover() {
        return Optional.ofNullable(obstacleToCutover);
    }

    /** Why its searches are refused, if they are. */
    Optional<Blocker> blocker() {
        String obstacle = failure;
        return Optional.ofNullable(behind)
                .map(why -> Blocker.of(
                        IndexReport.BEHIND,
                        layout.concreteIndex() + " " + why + ", and answers no search until it has caught up"
                                + (obstacle == null ? "" : ", which is held up: " + obstacle),
                        "wait for it; it needs every shard, and the search cluster"))
                .or(sources::blocker);
    }

    /** To be asked several times a second. */
    synchronized Standing standing() {
        if (blocker().isEmpty()) {
            behindSinceNanos = null;
            return wasTrusted && sources.isMatched() ? Standing.CURRENT : Standing.UNSURE;
        }
        behindSinceNanos = Objects.requireNonNullElseGet(behindSinceNanos, System::nanoTime);
        return System.nanoTime() - behindSinceNanos > STALE_AFTER.toNanos() ? Standing.STALE : Standing.UNSURE;
    }

    private void look() throws InterruptedException {
        Runs runs = runsOfIndex();
        index.pulse(layout).skip(LOOK_INTERVAL);
        boolean due = System.nanoTime() - checkpointDueNanos >= 0;
        // Only a restore of shard 0 takes its trust back, and that stirs the sources.
        if (!due && runs.equals(trustedRuns) && sources.isResting()) {
            return;
        }
        trustedRuns = null;
        // Before anything that needs shard 0, since the other shards' writes need only their doors.
        if (due || !runs.equals(lastRuns)) {
            door = writeAliases.keepOpen();
            lastRuns = runs;
        }
        Checkpoints.Trust trust = shards.getFirst().trust().orElse(null);
        if (trust == null) {
            trustAnew(runs);
        } else if (runs.continues(trust.runs())) {
            behind = null;
            wasTrusted = true;
            if (due) {
                checkpoint(runs, trust);
            }
            trustedRuns = runs;
        } else if (catchUp(runs, trust)) {
            // A search that is waiting may have had its refresh already.
            index.store().refresh(layout);
            door = writeAliases.keepOpen();
            checkpoint(runs, trust);
        }
    }

    /** The layout is new, unless another shard has kept a witness: then shard 0 has gone back, and the index may have too. */
    void trustAnew(Runs runs) throws InterruptedException {
        long latest = latestWitness(places(), new Checkpoints.Trust(0, runs));
        if (latest > 0 && index.store().judge(layout, latest) == Disk.OLD) {
            if (!catchUp(runs, new Checkpoints.Trust(latest, runs))) {
                return;
            }
            index.store().refresh(layout);
            door = writeAliases.keepOpen();
        }
        vouchFor(runs, 0, latest);
    }

    /** An index that is made again has other runs and no witness, so it is filled like any old one. */
    private Runs runsOfIndex() {
        try {
            return index.store().runs(layout);
        } catch (StoreException e) {
            if (!index.store()
                    .replaceIfLost(layout, () -> shards.getFirst().trust().isPresent())) {
                throw e;
            }
            return index.store().runs(layout);
        }
    }

    /** False if it must wait for the copy, which it would otherwise do over again with no throttle. */
    boolean catchUp(Runs runs, Checkpoints.Trust trust) throws InterruptedException {
        Disk disk = index.store().judge(layout, trust.witness());
        if (disk == Disk.WITNESSED && runs.inherits(trust.runs())) {
            // A promoted replica has all that was confirmed. What else its primary may have shown is still in an
            // outbox.
            behind = "has a new primary";
            index.drain(layout, IntStream.range(0, shards.size()), DRAIN_PATIENCE);
            return true;
        }
        String why = disk == Disk.OLD ? "has come back with an old or empty disk" : "has restarted";
        if (!why.equals(behind)) {
            LOG.warn("{} {}, and is being caught up", layout.concreteIndex(), why);
        }
        behind = why;
        if (disk == Disk.WITNESSED) {
            // Shard 0 may have gone back together with the index, while the others' places have not.
            long latest = latestWitness(places(), trust);
            disk = latest == trust.witness() ? disk : index.store().judge(layout, latest);
        }
        if (disk == Disk.OLD) {
            shards.getFirst().voidVerdict();
        }
        if (disk != Disk.WITNESSED) {
            closeRevived();
        }
        IndexCatchUp catchUp = new IndexCatchUp(index, layout);
        if (disk == Disk.WITNESSED && shards.stream().allMatch(Checkpoints::writesSuffice)) {
            catchUp.recentWrites();
            return true;
        }
        if (!shards.stream().allMatch(Checkpoints::copied)) {
            behind = why + " before its copy had ended";
            return false;
        }
        if (disk == Disk.OLD) {
            // It has brought back the doors of its time, and none of the tombstones that have been collected since.
            writeAliases.shutOutLateWrites();
        }
        catchUp.everything();
        return true;
    }

    /** They are not dropped, since one may be an index that was adopted. Those that are being removed are left to that. */
    private void closeRevived() {
        IndexOrders orders = index.orders();
        List<LayoutId> leaving = Stream.concat(orders.dropped().stream(), orders.kept().stream())
                .map(IndexLayout::id)
                .toList();
        try {
            index.store().closeRevived(orders.name(), id -> index.hasPassed(id) && !leaving.contains(id));
        } catch (StoreException e) {
            LOG.warn("an earlier layout of {} may be back, and stays open: {}", orders.name(), e.getMessage());
        }
    }

    /** The places are read before the witness is written, and kept only once that is trusted. */
    private void checkpoint(Runs runs, Checkpoints.Trust last) {
        List<Optional<Checkpoints.Place>> places = places();
        OptionalLong witness = vouchFor(runs, last.witness(), latestWitness(places, last));
        if (witness.isPresent()) {
            behind = null;
            for (int shard = 0; shard < shards.size(); shard++) {
                Checkpoints keeper = shards.get(shard);
                places.get(shard).ifPresent(place -> keeper.keep(place, witness.getAsLong()));
            }
            checkpointDueNanos = System.nanoTime() + CHECKPOINT_INTERVAL.toNanos();
        }
    }

    private List<Optional<Checkpoints.Place>> places() {
        return shards.stream().map(Checkpoints::place).toList();
    }

    private static long latestWitness(List<Optional<Checkpoints.Place>> places, Checkpoints.Trust trust) {
        return places.stream()
                .flatMap(Optional::stream)
                .mapToLong(Checkpoints.Place::keptWitness)
                .reduce(trust.witness(), Math::max);
    }

    /**
     * The runs are read again, which shows that the witness, and all before it, went to these.
     *
     * @param latest the witness comes above it, so that no disk from before a restore passes for a later one
     */
    private OptionalLong vouchFor(Runs runs, long lastWitness, long latest) {
        // Odd and even witnesses still take turns.
        long witness = index.store().witness(layout, door, latest + (latest - lastWitness) % 2);
        Runs now = index.store().runs(layout);
        return now.continues(runs) && shards.getFirst().replaceTrust(lastWitness, new Checkpoints.Trust(witness, now))
                ? OptionalLong.of(witness)
                : OptionalLong.empty();
    }

    @Override
    public void close() {
        loops.close();
        sources.close();
    }
}
