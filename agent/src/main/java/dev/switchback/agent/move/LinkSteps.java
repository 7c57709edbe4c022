package dev.switchback.agent.move;

import dev.switchback.agent.move.copy.LoadCarrier;
import dev.switchback.agent.move.recovery.Arbiter;
import dev.switchback.agent.move.recovery.LinkSweep;
import dev.switchback.agent.move.recovery.Reconciler;
import dev.switchback.agent.move.schema.UncarriedRows;
import dev.switchback.agent.move.schema.ViewRefreshes;
import dev.switchback.agent.move.stream.Belongings;
import dev.switchback.agent.move.stream.Changeover;
import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.agent.move.stream.Ordered;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Siblings;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Carries out a link's latest intent. It starts from the fences as they are, and each step is a compare-and-set in one
 * store, so it may stop or be repeated at any point, and several agents may run it at once. A store waits for the
 * application only to change a slice that is open there. Where that is not an intent's first step, the store is held beforehand.
 */
final class LinkSteps {

    /** One for each lane of a link's traffic, and one for its fences. */
    private static final int SESSIONS_THAT_SERVE = 6;

    private static final Duration LAST_DRAIN = Duration.ofSeconds(2);

    private final StorePair ends;
    private final End old;
    private final End next;
    private final DatasetOrders dataset;
    private final ShardOrders orders;
    private final LockAttempt attempt;
    private final Runnable requireIndexesFollowed;
    private final ViewRefreshes refreshes;
    private final UncarriedRows uncarriedRows;

    LinkSteps(
            StorePair ends,
            DatasetOrders dataset,
            LockAttempt attempt,
            Runnable requireIndexesFollowed,
            ViewRefreshes refreshes,
            UncarriedRows uncarriedRows) {
        this.uncarriedRows = uncarriedRows;
        this.refreshes = refreshes;
        this.requireIndexesFollowed = requireIndexesFollowed;
        this.ends = ends;
        this.old = ends.old();
        this.next = ends.next();
        this.dataset = dataset;
        this.orders = dataset.shards().get(ends.link());
        this.attempt = attempt;
    }

    void run() throws InterruptedException {
        MigrationOrders.Stage stage = Ordered.stage(dataset);
        if (stage == MigrationOrders.Stage.DETACHED) {
            detach();
        } else if (orders.readmit()) {
            runWithBothStores(stage);
        } else {
            try (Fences.Notice _ = old.fences().announce();
                    Fences.Notice _ = next.fences().announce()) {
                runWithBothStores(stage);
            }
        }
    }

    private void runWithBothStores(MigrationOrders.Stage stage) throws InterruptedException {
        // The new store first, so that one which cannot be reached leaves the old store as it is.
        Standing ofNew = next.fences().read().orElseGet(this::installBoth);
        Standing ofOld = old.installed(dataset, attempt);
        boolean contracting = stage == MigrationOrders.Stage.CONTRACTING;
        if (orders.readmit()) {
            readmit(ofOld, ofNew, contracting);
        } else if (!ofOld.valid() || !ofNew.valid() || ofOld.alone()) {
            return;
        } else if (!contracting) {
            handOver(old, ofNew);
            handOver(next, ofOld);
        }
        if (contracting) {
            boolean served = !orders.readmit() && orders.epoch().isAfter(ofOld.highestEpoch());
            if (served) {
                // Only so that searches go on. An index that has not followed by then is compared with the new store.
                requireIndexesFollowed.run();
            }
            new Contraction(ends, dataset, attempt).run(served);
        } else if (isAllForOld()) {
            next.fences().dropIdleKeys();
        }
    }

    private boolean isAllForOld() {
        return orders.routes().stream().noneMatch(route -> route.authority().equals(next.layout()));
    }

    private Standing installBoth() {
        if (old.fences().read().isEmpty()) {
            old.side().installAfter(() -> next.installed(dataset, attempt), dataset, attempt);
        }
        return next.installed(dataset, attempt);
    }

    /** Holds this end if taking it to these epochs would wait for the application. */
    private Fences.Hold holdIfOpen(End end, Standing standing, List<Epoch> epochs) {
        return standing.isOpenBelow(epochs) ? end.fences().hold(attempt) : Fences.Hold.none(end.fences());
    }

    /** Takes from this end the slices that the orders give to the other. */
    private void handOver(End from, Standing ofTarget) throws InterruptedException {
        End to = ends.other(from);
        List<Epoch> epochs = owedTo(to, ofTarget);
        if (isEmpty(epochs)) {
            return;
        }
        StageTimes times = new StageTimes();
        Belongings belongings = new Belongings(from, to);
        if (ofTarget.fences().stream().noneMatch(Standing.Fence::authority)) {
            if (to.equals(next)) {
                next.fences().giveKeys(attempt);
                next.fences().finishKeys(attempt);
            }
            belongings.passAhead(Fences.Occasion.HANDOFF);
            to.side().warmTraffic(SESSIONS_THAT_SERVE * ownLinksAt(to));
        }
        times.ended("warming");
        // Before the close too, so that the closed time is a few round trips, and so that a mirror which refuses closes
        // nothing.
        ends.drain(from);
        refreshes.repeatIn(List.of(to));
        if (from.equals(next)) {
            new LoadCarrier(ends, dataset, attempt, isAllForOld()).carry();
        }
        // It has the slices still, if their handoff to the other end was called off before it began.
        try (Fences.Hold held = holdIfOpen(to, ofTarget, epochs);
                Changeover.UnderWay _ = ends.changeover().begin()) {
            times.ended("the first drain");
            requireAt(from.fences().close(epochs, attempt), epochs);
            belongings.passOnceClosed(Collections.max(epochs));
            times.ended("closing");
            // A store that has nothing in flight at any other epoch may be on a restored disk.
            if (!areAt(ends.drain(from), epochs)) {
                throw overtaken();
            }
            times.ended("the last drain");
            refreshes.repeatIn(List.of(to));
            if (to.equals(next)) {
                // The gate saw an earlier look. Without a verdict the new store declines, and the old one opens again.
                next.side().requireBasis(old.side().basis());
            }
            belongings.passOnceDrained(Collections.max(epochs));
            times.ended("checks");
            open(held.fences(), epochs, Fences.Occasion.HANDOFF);
            times.ended("opening");
        }
        LoggerFactory.getLogger(LinkSteps.class)
                .info("{} has handed over to {}, in ms: {}", from.name(), to.name(), times);
    }

    /** How many of that server's links this link's agent has. */
    private int ownLinksAt(End end) {
        IntUnaryOperator shardOf = link -> end.equals(old)
                ? dataset.slicing().link(link).from()
                : dataset.slicing().link(link).to();
        return (int) IntStream.range(0, dataset.shards().size())
                .filter(link -> shardOf.applyAsInt(link) == shardOf.applyAsInt(ends.link())
                        && Objects.equals(dataset.shards().get(link).agent(), orders.agent()))
                .count();
    }

    private void readmit(Standing before, Standing newBefore, boolean contracting) throws InterruptedException {
        Epoch epoch = orders.epoch();
        Epoch detach = Ordered.move(dataset).detachedAt();
        if (detach == null && !before.suspended() && before.valid() && before.alone()) {
            // The new store has never been its mirror, so there is nothing to reconcile, and no need to close.
            beginReadmitOfNew(attempt);
            next.fences().endReadmit(epoch, before);
            ends.both().forEach(end -> end.side().warmCourier());
            old.fences().attach(epoch, attempt);
            return;
        }
        boolean served = isServed(before, newBefore);
        boolean rollsBack = !contracting && isAllForOld();
        if ((!before.valid() && !contracting) || (!newBefore.valid() && !rollsBack)) {
            uncarriedRows.requireStillEqual();
        }
        if (newBefore.fences().stream().anyMatch(Standing.Fence::authority)) {
            next.side().loads().ifPresent(Loads::noteSeen);
        }
        // Only until they are closed do the fences tell which store has served.
        Belongings.ofTheLastToServe(ends, before, newBefore).passAhead(Fences.Occasion.READMIT);
        LockAttempt locks = served ? attempt : attempt.insisting();
        Standing ofNew;
        Standing ofOld;
        try (Fences.Hold held = served ? holdIfOpen(old, before, everySlice()) : Fences.Hold.none(old.fences())) {
            ofNew = beginReadmitOfNew(locks);
            if (before.suspended() || (detach != null && before.alone())) {
                next.fences().forgetVerdict(epoch);
            }
            ofOld = held.fences()
                    .beginReadmit(epoch, ShardFacts.oldBootOf(Objects.requireNonNull(orders.boot())), locks);
        }
        requireAt(ofOld, everySlice());
        boolean compared = false;
        if (ofOld.reconciling() && ofNew.reconciling()) {
            requireReadmit(ofOld);
            if (!contracting) {
                new Arbiter(ends, epoch).requireOneAmendment();
            }
            LinkSweep.levelFloors(ends);
            Reconciler reconciler = new Reconciler(ends, epoch);
            reconciler.dropAbandoned(detach);
            reconciler.settleUnfenced(orders.routes());
            new Arbiter(ends, epoch)
                    .requireDisplacedAccepted(Ordered.move(dataset).acceptedThrough());
            ends.drain(old);
            if (!contracting) {
                reconciler.takeBackRiders(detach);
            }
            reconciler.recallDeletes();
            compared = reconciler.compareContent(earlier -> !contracting || earlier.equals(next));
            if (rollsBack) {
                reconciler.carryLoads(detach);
            }
            reconciler.send(old);
            reconciler.passOnHorizon(old);
            // At contract the old store is about to go, so it need not be able to hold what the new one has taken.
            if (!contracting) {
                reconciler.send(next);
                reconciler.takeBackUncarried(
                        Objects.requireNonNull(dataset.migration()).amendment());
                reconciler.requireAllTakenBack();
                reconciler.passOnHorizon(next);
                reconciler.renewRiders();
                reconciler.requireNoUnsettledRepairs(old);
            }
            if (!(contracting && reconciler.isOldEarlier())) {
                reconciler.storeHeldBack(!isEmpty(owedTo(next, ofNew)));
            }
            reconciler.requireNoUnsettledRepairs(next);
        }
        // The mirror has time. A session that names the old store reads it as soon as the readmit has ended.
        refreshes.repeatInReadmitted(isEmpty(owedTo(next, ofNew)) ? old : next);
        ofNew = next.fences().endReadmit(epoch, ofOld);
        ofOld = old.fences().endReadmit(epoch, ofNew);
        if (compared) {
            // Or the disk would still count as the earlier one once it has served.
            new LinkMarks(ends).mark();
        }
        if (!contracting) {
            old.side().siblings().ifPresent(Siblings::requireAllReconciled);
        }
        if (!isEmpty(owedTo(next, ofNew))) {
            next.fences().giveKeys(locks);
        }
        if (contracting) {
            next.fences().takeOverRules(locks);
            new Contraction(ends, dataset, attempt).withdrawTables(false);
            old.side().shutOutIndexes();
        }
        if (isEmpty(owedTo(next, ofNew)) != isEmpty(owedTo(old, ofOld))) {
            // A readmit may carry out a handoff that never began.
            Belongings belongings = Belongings.of(isEmpty(owedTo(next, ofNew)) ? next : old, ends);
            belongings.passOnceClosed(epoch);
            belongings.passOnceDrained(epoch);
        }
        open(next.fences(), owedTo(next, ofNew), contracting ? Fences.Occasion.CONTRACT : Fences.Occasion.READMIT);
        open(old.fences(), owedTo(old, ofOld), Fences.Occasion.READMIT);
    }

    private Standing beginReadmitOfNew(LockAttempt locks) {
        Standing ofNew = next.fences()
                .beginReadmit(orders.epoch(), ShardFacts.newBootOf(Objects.requireNonNull(orders.boot())), locks);
        requireReadmit(ofNew);
        return ofNew;
    }

    /** Whether each slice is open in one store, and has its mirror in the other. */
    private static boolean isServed(Standing ofOld, Standing ofNew) {
        return ofOld.valid()
                && ofNew.valid()
                && IntStream.range(0, ofOld.fences().size()).allMatch(bucket -> {
                    Standing.Fence inOld = ofOld.fences().get(bucket);
                    Standing.Fence inNew = ofNew.fences().get(bucket);
                    return inOld.epoch().equals(inNew.epoch()) && inOld.authority() != inNew.authority();
                });
    }

    /** Where the new store declines, the old one opens in its place. */
    private void open(Fences fences, List<Epoch> epochs, Fences.Occasion occasion) {
        if (isEmpty(epochs)) {
            return;
        }
        Standing opened = fences.open(epochs, occasion, attempt);
        List<Epoch> declined = eachSlice(bucket ->
                opened.valid() && opened.fences().get(bucket).declined().equals(epochs.get(bucket))
                        ? epochs.get(bucket)
                        : Epoch.NONE);
        if (!isEmpty(declined)) {
            Belongings.of(next, ends).passOnceDrained(Collections.max(declined));
            old.fences().open(declined, occasion, attempt);
        }
    }

    private void detach() throws InterruptedException {
        Standing ofOld = old.installed(dataset, attempt);
        boolean drainFirst = Ordered.move(dataset).drainFirst();
        if (drainFirst && ofOld.valid() && !ofOld.alone()) {
            new LoadCarrier(ends, dataset, attempt, false).carryIfAnsweredWithin(LAST_DRAIN);
        }
        try (Fences.Hold held = drainFirst ? holdIfOpen(old, ofOld, everySlice()) : Fences.Hold.none(old.fences())) {
            if (drainFirst) {
                // Only so that the writes in flight get an answer. Every acknowledged one is in the old store already.
                CompletableFuture<StoreException> heldUp = new CompletableFuture<>();
                Thread.startVirtualThread(() -> closeAndDrainNew(heldUp)).join(LAST_DRAIN);
                if (heldUp.isDone()) {
                    // The store answers, so its transactions are waited for, as in a handoff.
                    throw heldUp.resultNow();
                }
            }
            if (orders.boot() != null) {
                String boot = ShardFacts.oldBootOf(orders.boot());
                Runnable detach = () -> held.fences().detach(orders.epoch(), boot, attempt.insisting());
                if (ofOld.valid() && ofOld.alone() && !ofOld.suspended()) {
                    // A slow look has the step repeated. To hold the views again would take the sessions that looks
                    // need.
                    detach.run();
                } else {
                    refreshes.recomputeAfter(detach);
                }
            }
        }
    }

    private void closeAndDrainNew(CompletableFuture<StoreException> heldUp) {
        try {
            Standing ofNew = next.fences().read().filter(Standing::valid).orElse(null);
            if (ofNew != null) {
                Belongings belongings = Belongings.of(next, ends);
                if (ofNew.fences().stream().anyMatch(Standing.Fence::authority)) {
                    belongings.passAhead(Fences.Occasion.READMIT);
                }
                next.fences().close(everySlice(), attempt);
                belongings.passOnceClosed(orders.epoch());
                ends.drain(next);
                belongings.passOnceDrained(orders.epoch());
                refreshes.passOnLastAges(orders.epoch());
            }
        } catch (StoreException | InterruptedException e) {
            if (e instanceof StoreException failure
                    && failure.kind() == StoreException.Kind.CONTENDED
                    && !failure.holders().isEmpty()) {
                heldUp.complete(failure);
                return;
            }
            LoggerFactory.getLogger(LinkSteps.class)
                    .info(
                            "{} was not drained before its detach: {}",
                            next.name(),
                            e.getClass().getSimpleName());
        }
    }

    /** The epochs at which this end is to be opened, for the slices where it has not been. */
    private List<Epoch> owedTo(End end, Standing standing) {
        return eachSlice(bucket -> {
            Route route = orders.routes().get(bucket);
            Standing.Fence fence = standing.fences().get(bucket);
            boolean owed = route.authority().equals(end.layout())
                    && (route.epoch().isAfter(fence.epoch())
                            || (route.epoch().equals(fence.epoch()) && !fence.authority()));
            return owed ? route.epoch() : Epoch.NONE;
        });
    }

    static void requireAt(Standing standing, List<Epoch> epochs) {
        if (!standing.valid()
                || !areAt(standing.fences().stream().map(Standing.Fence::epoch).toList(), epochs)) {
            throw overtaken();
        }
    }

    private static boolean areAt(List<Epoch> held, List<Epoch> wanted) {
        return IntStream.range(0, wanted.size())
                .allMatch(bucket -> wanted.get(bucket).equals(Epoch.NONE)
                        || wanted.get(bucket).equals(held.get(bucket)));
    }

    private void requireReadmit(Standing standing) {
        if (!standing.valid() || !standing.readmit().equals(orders.epoch())) {
            throw overtaken();
        }
    }

    private static StoreException overtaken() {
        return StoreException.notReady("a store has restarted, or has later orders");
    }

    private List<Epoch> everySlice() {
        return eachSlice(_ -> orders.epoch());
    }

    private List<Epoch> eachSlice(IntFunction<Epoch> epoch) {
        return IntStream.range(0, orders.routes().size()).mapToObj(epoch).toList();
    }

    private static boolean isEmpty(List<Epoch> epochs) {
        return epochs.stream().allMatch(Epoch.NONE::equals);
    }
}
