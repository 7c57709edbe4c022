package dev.switchback.agent.move;

import static dev.switchback.agent.move.stream.Ordered.stage;

import dev.switchback.agent.move.copy.LinkMirror;
import dev.switchback.agent.move.copy.PlainChunks;
import dev.switchback.agent.move.recovery.CatchUp;
import dev.switchback.agent.move.recovery.DetachedStore;
import dev.switchback.agent.move.recovery.LinkVitals;
import dev.switchback.agent.move.recovery.OldServerReturn;
import dev.switchback.agent.move.schema.UncarriedRows;
import dev.switchback.agent.move.schema.ViewRefreshes;
import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.agent.move.stream.LinkSequences;
import dev.switchback.agent.move.stream.Lookout;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.worker.ShardOrLink;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An agent's work on one link of a move. The {@link LinkLooker} finds the facts, {@link LinkDuties} says what they call for, and the
 * steps and {@link LinkTending} do that.
 */
public final class LinkWork implements ShardOrLink {

    private final String name;
    private final StorePair ends;
    private final Runnable requireIndexesFollowed;
    private final LinkMirror mirror;
    private final LinkMarks marks;
    private final ViewRefreshes refreshes;
    private final UncarriedRows uncarriedRows;
    private final CatchUp catchUp;
    private final OldServerReturn oldReturn;
    private final LinkLooker looker;
    private final LinkTending tending;
    private final LinkTroubles troubles;
    private final boolean detached;
    private volatile @Nullable Sighting last;

    public LinkWork(
            DatasetOrders orders,
            StorePair ends,
            IntFunction<Fences> oldFencesOfLink,
            IntFunction<Side> newSideOfLink,
            Lookout lookout,
            Runnable requireIndexesFollowed,
            Supplier<List<Blocker>> obstaclesToIndexes) {
        this.name = orders.name() + "@" + ends.old().name() + "→" + ends.next().name();
        this.ends = ends;
        this.requireIndexesFollowed = requireIndexesFollowed;
        mirror = new LinkMirror(ends, new PlainChunks(ends, orders.slicing().linksPerShard(), newSideOfLink));
        marks = new LinkMarks(ends);
        refreshes = new ViewRefreshes(ends);
        uncarriedRows = new UncarriedRows(ends);
        catchUp = new CatchUp(ends);
        oldReturn = new OldServerReturn(ends);
        LinkSequences sequences = new LinkSequences(ends);
        LinkVitals vitals = new LinkVitals(ends);
        tending = new LinkTending(ends, lookout, marks, sequences, refreshes, oldFencesOfLink);
        DetachedStore detachedStore = new DetachedStore(
                () -> ends.next().fences().read().map(Standing::highestEpoch).orElse(Epoch.NONE));
        looker = new LinkLooker(
                ends, vitals, detachedStore, marks, sequences, uncarriedRows, obstaclesToIndexes, tending::hasWoundUp);
        troubles = new LinkTroubles(
                ends,
                vitals,
                link -> orders.store().shardName(orders.slicing().link(link).from()));
        detached = stage(orders) == MigrationOrders.Stage.DETACHED;
    }

    public StorePair ends() {
        return ends;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Sighting look(DatasetOrders orders) {
        Sighting seen = looker.look(orders, isSuspended());
        last = seen;
        return seen;
    }

    /** While a server of many links is down, their deputies ask it this and spare the old shards their looks. */
    @Override
    public boolean isInReach(DatasetOrders orders) {
        if (!detached) {
            ends.next().side().shard().ping();
        }
        return ShardOrLink.super.isInReach(orders);
    }

    private boolean isSuspended() {
        return Optional.ofNullable(last)
                .map(Sighting::alone)
                .filter(Sighting.Alone::suspended)
                .isPresent();
    }

    @Override
    public boolean isBehind(Sighting seen, DatasetOrders orders) {
        ShardOrders own = orders.shards().get(ends.link());
        return oldReturn.isDue(seen, orders)
                || (own.suspension()
                        ? catchUp.isBehind(seen, own)
                        : new LinkDuties(orders, ends.link(), seen).callsForSteps());
    }

    @Override
    public void apply(DatasetOrders orders, LockAttempt attempt) throws InterruptedException {
        if (oldReturn.run(orders, attempt)) {
            return;
        }
        if (orders.shards().get(ends.link()).suspension()) {
            catchUp.run(orders, attempt);
        } else {
            new LinkSteps(ends, orders, attempt, requireIndexesFollowed, refreshes, uncarriedRows).run();
        }
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        if (detached
                || Optional.ofNullable(last).filter(Sighting::isOutdatedAlone).isPresent()) {
            ends.old().side().upgradeAlone(orders, attempt);
            return;
        }
        // No write is acknowledged from one end's refit until the other's, so neither may have a table to scan by then.
        ends.both().forEach(end -> end.side().prepareRefit(orders, attempt));
        ends.courier()
                .amendmentPause()
                .during(() -> ends.both().forEach(end -> end.side().refit(orders, attempt)));
        tending.noteRefit();
        for (End end : ends.both()) {
            for (int chunk = 0; chunk < Side.CHUNKS_AT_A_TURN; chunk++) {
                if (!end.side().carryValues(orders)) {
                    break;
                }
                ends.settle();
            }
        }
        ends.next().side().addRules(orders, attempt);
        ends.old().side().addRules(orders, attempt);
        // Only by that does a readmit know a disk from before the amendment for the earlier one.
        new LinkMarks(ends).mark();
    }

    @Override
    public void tend(DatasetOrders orders, @Nullable Sighting seen, Consumer<Optional<Blocker>> waiting)
            throws InterruptedException {
        tending.turn(new LinkDuties(orders, ends.link(), seen), () -> trouble().isPresent());
    }

    @Override
    public Optional<Blocker> trouble() {
        // A last drain may never end, and nobody waits for it.
        return detached ? refreshes.failureToRecompute() : troubles.first(isSuspended());
    }

    @Override
    public @Nullable LinkMark lastMark() {
        return marks.last();
    }

    @Override
    public long lostCommits() {
        return ends.resolver().rolledForward();
    }

    @Override
    public Duration tendInterval() {
        return tending.untilNextTurn();
    }

    @Override
    public Mirror mirror() {
        return mirror;
    }

    /** Plain SQL runs on the old store. */
    @Override
    public Duration probe() {
        return ends.old().side().shard().probe();
    }

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        return reachable()
                .flatMap(end -> end.side().shard().stillRunning(holders).stream())
                .distinct()
                .toList();
    }

    @Override
    public void cancel(LockHolder holder) {
        reachable().forEach(end -> end.side().shard().cancel(holder));
    }

    private Stream<End> reachable() {
        return detached ? Stream.of(ends.old()) : ends.both().stream();
    }
}
