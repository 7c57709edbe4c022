package dev.switchback.agent.move;

import static dev.switchback.agent.move.stream.Ordered.stage;

import dev.switchback.agent.move.LinkDuties.Duty;
import dev.switchback.agent.move.recovery.LinkSweep;
import dev.switchback.agent.move.schema.ViewRefreshes;
import dev.switchback.agent.move.stream.Belongings;
import dev.switchback.agent.move.stream.ChorePace;
import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.agent.move.stream.LinkSequences;
import dev.switchback.agent.move.stream.Lookout;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.traffic.OutboxDedupe;
import dev.switchback.agent.worker.MisfitRetry;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** Carries out a link's {@link LinkDuties}, a turn at a time. It settles what direct SQL has written, and what a crash left behind. */
final class LinkTending {
    private final StorePair ends;
    private final Lookout.Post post;
    private final LinkMarks marks;
    private final LinkSequences sequences;
    private final ViewRefreshes refreshes;
    private final MisfitRetry misfits;
    private final LinkSweep sweep;
    private final IntFunction<Fences> oldFencesOfLink;
    private final OutboxDedupe dedupe = new OutboxDedupe();
    private volatile Duration untilNextTurn = ChorePace.USUAL.betweenGlances();
    private volatile boolean sequencesGathered;
    private final AtomicReference<Epoch> suppliedAt = new AtomicReference<>(Epoch.NONE);

    LinkTending(
            StorePair ends,
            Lookout lookout,
            LinkMarks marks,
            LinkSequences sequences,
            ViewRefreshes refreshes,
            IntFunction<Fences> oldFencesOfLink) {
        this.ends = ends;
        this.marks = marks;
        this.sequences = sequences;
        this.refreshes = refreshes;
        this.oldFencesOfLink = oldFencesOfLink;
        this.misfits =
                new MisfitRetry((key, most) -> ends.next().contents().misfitsAfter(key, most), ends::retryMisfits);
        this.sweep = new LinkSweep(ends, InstantSource.system());
        this.post = lookout.post(ends.link(), ends.old().side().outbox()::linksWithEntries, () -> {
            var _ = ends.courier().tend(AgentReport.INTERVAL);
        });
    }

    void turn(LinkDuties called, BooleanSupplier hasTrouble) throws InterruptedException {
        Set<Duty> duties = called.tending();
        DatasetOrders orders = called.orders();
        ShardOrders own = orders.shards().get(ends.link());
        ChorePace pace = ChorePace.of(orders);
        untilNextTurn = pace.betweenGlances();
        if (duties.contains(Duty.RESOLVE)) {
            ends.resolver().keepRunning();
        } else {
            ends.commit().forgetTrouble();
        }
        if (duties.contains(Duty.RECOMPUTE_VIEWS)) {
            refreshes.recomputeIfDue();
        }
        if (duties.contains(Duty.GATHER_SEQUENCES) && !sequencesGathered) {
            gatherSequences(orders);
        }
        if (stage(orders) == MigrationOrders.Stage.DETACHED) {
            return;
        }
        dedupe.runIfDue(duties.contains(Duty.THIN_OUTBOX) || hasTrouble.getAsBoolean(), this::thinOldOutbox);
        if (duties.contains(Duty.SWEEP_ALONE)) {
            sweep.turnAlone(own);
        }
        if (duties.contains(Duty.CARRY) && (own.suspension() || post.isDue())) {
            carry();
        }
        if (duties.contains(Duty.KEEP_IN_STEP)) {
            Optional<Look> look = Objects.requireNonNull(called.seen()).look();
            marks.markIfDue(
                    called.isAllAtOld() && post.isQuiet(),
                    look.orElseThrow().facts().epoch(),
                    pace);
            sequences.tendIfDue(pace);
            supplyMirror(look.orElseThrow().facts().epoch());
            refreshes.repeatIfDue();
            misfits.tend(orders, look);
            boolean sweeping = duties.contains(Duty.SWEEP) && !hasTrouble.getAsBoolean() && sweep.turn();
            if (!sweeping) {
                untilNextTurn = duties.contains(Duty.CARRY) ? post.untilNextTurn() : Lookout.NAP;
            }
        }
    }

    /** An amendment may have brought types, and an upgrade the table for their numbers. */
    void noteRefit() {
        suppliedAt.set(Epoch.NONE);
    }

    private void supplyMirror(Epoch epoch) {
        if (suppliedAt.getAndSet(epoch).equals(epoch)) {
            return;
        }
        try {
            ends.old()
                    .fences()
                    .read()
                    .ifPresent(ofOld -> ends.next()
                            .fences()
                            .read()
                            .ifPresent(ofNew -> Belongings.ofTheLastToServe(ends, ofOld, ofNew)
                                    .passAhead(Fences.Occasion.READMIT)));
        } catch (StoreException e) {
            suppliedAt.set(Epoch.NONE);
            throw e;
        }
    }

    Duration untilNextTurn() {
        return untilNextTurn;
    }

    /** After a detach. */
    boolean hasWoundUp() {
        return sequencesGathered && refreshes.areRecomputed();
    }

    private void carry() throws InterruptedException {
        try {
            ends.courier().tend(AgentReport.INTERVAL).get();
        } catch (ExecutionException late) {
            // The courier goes on by itself, and the link's trouble says what stops it.
        }
        ends.courier().compactIfDue();
    }

    private void thinOldOutbox() {
        if (ends.old().fences().read().isPresent()) {
            ends.old().side().outbox().thin();
        }
    }

    /**
     * Each old shard knows only the new store's values that its own records took, yet any of them may have to jump over
     * all of them when the move is removed. Saying that the link is alone lets that happen, so it waits for this.
     */
    private void gatherSequences(DatasetOrders orders) {
        Standing own = ends.old().fences().read().filter(Standing::alone).orElse(null);
        if (own == null) {
            return;
        }
        for (int link = 0; own.hasSequences() && link < orders.shards().size(); link++) {
            Standing other =
                    oldFencesOfLink.apply(link).read().filter(Standing::alone).orElse(null);
            if (other == null) {
                return;
            }
            ends.old().fences().learnSequences(other);
        }
        sequencesGathered = true;
    }
}
