package dev.switchback.agent.move.stream;

import dev.switchback.agent.traffic.Outage;
import dev.switchback.agent.traffic.OutboxVacuum;
import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries the old store's outbox to the new one, in rounds. Whoever waits is answered by a round that began after they came,
 * so all of a link's writers share one trip and one commit at the mirror. Where each has brought its own parcel, the round
 * takes nothing.
 */
public final class Courier {

    /** The answer of a round that has landed own parcels, and so has not looked at the sender. */
    static final Outbox.Taken NOTHING_TAKEN =
            new Outbox.Taken(Epoch.NONE, false, false, List.of(), false, new Parcel(0, List.of()));

    /** Up to so many records are cheaper one by one than as a set. */
    private static final int FEW = 8;

    /** How long an entry may stay that has landed, or whose writer has crashed. */
    private static final Duration BETWEEN_TAKES = Duration.ofMillis(200);

    private final Outbox sender;
    private final Outbox receiver;
    private final Rounds<Outbox.Taken> rounds;
    private final AmendmentPause amendmentPause = new AmendmentPause();
    private final Rounds<Boolean> glances;
    private final Set<CompletableFuture<Outbox.Taken>> passing = ConcurrentHashMap.newKeySet();
    private final Landed landed = new Landed();
    private final OutboxVacuum outboxVacuum;
    private final DepositBuilder depositBuilder;
    private final Clearing clearing;
    private final Express express;
    private final Runnable tellCeilings;
    private final Misfits misfits;
    private volatile boolean backlog;
    private volatile boolean hasMetBulk;
    private volatile long takeDueNanos = System.nanoTime();
    private volatile @Nullable Suspension suspension;

    /** @param fence records it in the sender, and says whether that has it */
    private record Suspension(Epoch epoch, BooleanSupplier fence) {}

    /** The receiver's. While a backlog lands in parts, a record may be refused only for a unique value that a later part gives up. */
    public interface Misfits {
        boolean exist();

        void retry();
    }

    /** @param tellCeilings tells the receiver how far the sender's sequences have come */
    public Courier(
            Outbox sender,
            Outbox receiver,
            String receiverName,
            Executor threads,
            Express express,
            Runnable tellCeilings,
            Misfits misfits) {
        this.misfits = misfits;
        this.tellCeilings = tellCeilings;
        this.express = express;
        this.sender = sender;
        this.receiver = receiver;
        this.outboxVacuum = new OutboxVacuum(sender::compact);
        this.clearing = new Clearing(sender, threads);
        this.depositBuilder = new DepositBuilder(sender, receiver, threads);
        this.rounds = new Rounds<>(receiverName, threads, this::carry);
        this.glances = new Rounds<>(receiverName, threads, round -> round.answer(sender.holdsTransactions()));
    }

    /** Completes once the mirror has all that is in the outbox now. It fails only by timing out. */
    CompletableFuture<Outbox.Taken> settle(Duration patience) {
        return rounds.next(patience);
    }

    /** The same, or once it has all but the transactions that the answer names as {@link Outbox.Taken#deposited}. */
    @SuppressWarnings("UndefinedEquals") // A future equals only itself.
    CompletableFuture<Outbox.Taken> settleOrPass(Duration patience) {
        CompletableFuture<Outbox.Taken> round = rounds.next(patience);
        passing.add(round);
        var _ = round.whenComplete((_, _) -> passing.remove(round));
        return round;
    }

    /** The same for these records alone, which may then go ahead of a backlog. */
    CompletableFuture<Outbox.Taken> settle(List<List<String>> keys, @Nullable OwnParcel own, Duration patience) {
        // It must not overtake an earlier version, which the mirror would then decline.
        if (own == null || rounds.hasWaiters() || !mayLand(List.of(own))) {
            return rounds.next(keys, own, patience);
        }
        return express.offer(() -> landOwn(List.of(own)))
                .map(landing -> landing.thenCompose(
                        done -> done ? CompletableFuture.completedFuture(NOTHING_TAKEN) : rounds.next(keys, patience)))
                .orElseGet(() -> rounds.next(keys, own, patience));
    }

    /** Settles what nobody waits for: direct SQL at once, and the rest now and then. */
    public CompletableFuture<?> tend(Duration patience) {
        if (System.nanoTime() - takeDueNanos >= 0) {
            return settle(patience);
        }
        return glances.next(patience)
                .thenCompose(found -> found ? settle(patience) : CompletableFuture.completedFuture(NOTHING_TAKEN));
    }

    /** Whether this version is settled, though its entry may still be in the outbox. */
    boolean hasLanded(List<String> key, Version version) {
        return landed.has(key, version);
    }

    /** Returns once the outbox holds nothing of what it holds now. */
    Outbox.Taken drain() throws InterruptedException {
        return rounds.awaitWhole();
    }

    /** Why the mirror is not taking records, if it is not. */
    Optional<String> trouble() {
        return rounds.trouble();
    }

    public AmendmentPause amendmentPause() {
        return amendmentPause;
    }

    boolean awaitsAmendment() {
        return amendmentPause.explains(outage());
    }

    public Outage outage() {
        return rounds.outage();
    }

    /** Until the sender's fences have reached this epoch, clients no longer wait for the receiver. */
    synchronized void suspend(Epoch epoch, BooleanSupplier fence) {
        if (!isSuspendedFrom(epoch)) {
            suspension = new Suspension(epoch, fence);
            rounds.restart();
        }
    }

    /** Whether it has been told of a suspension at this epoch or a later one. */
    boolean isSuspendedFrom(Epoch epoch) {
        Suspension latest = suspension;
        return latest != null && !epoch.isAfter(latest.epoch());
    }

    public void compactIfDue() {
        outboxVacuum.runIfDue();
    }

    public void retire() {
        rounds.retire();
    }

    private void carry(Rounds<Outbox.Taken>.Round round) {
        if (carryOwn(round)) {
            round.answer(NOTHING_TAKEN);
            return;
        }
        // A few are sent again sooner than clients wait for one more call.
        Map<List<String>, Version> uncleared = landed.removeAll();
        if (uncleared.size() > (round.keys().isEmpty() ? 0 : FEW)) {
            outboxVacuum.noteCleared(uncleared.size());
            sender.clearOwn(uncleared);
        }
        List<List<String>> first = backlog ? round.keys() : List.of();
        // Read before the take: valid fences that are below its epoch are then those of the run that it names.
        Suspension latest = suspension;
        List<CompletableFuture<Outbox.Taken>> mayPass = backlog ? List.copyOf(passing) : List.of();
        boolean leavesNothing = backlog || round.hasThoroughMember();
        Outbox.Taken taken = clearing.take(first, leavesNothing);
        if (latest != null
                && taken.epochs().stream().allMatch(latest.epoch()::isAfter)
                && latest.fence().getAsBoolean()) {
            round.answerEarly(taken);
            throw StoreException.notReady("the new store is suspended");
        }
        backlog = taken.more();
        Parcel parcel = taken.parcel();
        if (parcel.size() > 0) {
            round.deliver(() -> {
                receiver.land(parcel);
                return new Done();
            });
        }
        if (taken.owesCeilings()) {
            round.deliver(() -> {
                tellCeilings.run();
                return new Done();
            });
        }
        if (!first.isEmpty()) {
            round.answerForKeys(taken, taken.firstCovered(), taken.held());
        }
        if (!taken.more()) {
            if (hasMetBulk && !taken.alone()) {
                round.deliver(() -> {
                    misfits.retry();
                    return new Done();
                });
            }
            round.answerEarly(taken);
        } else if (!taken.deposited().isEmpty() && !mayPass.isEmpty() && !round.deliver(misfits::exist)) {
            mayPass.forEach(waiter -> waiter.complete(taken));
        }
        clearing.clear(taken, leavesNothing);
        outboxVacuum.noteCleared(parcel.size());
        if (taken.bulk()) {
            carryBulk(round);
        } else if (!taken.more()) {
            if (hasMetBulk && !taken.alone()) {
                // Its last records have gone as an ordinary parcel.
                hasMetBulk = false;
                depositBuilder.forgetFailure();
                landWholeDeposit();
            }
            takeDueNanos = System.nanoTime() + BETWEEN_TAKES.toNanos();
            round.answer(taken);
        }
    }

    private void carryBulk(Rounds<Outbox.Taken>.Round round) {
        hasMetBulk = true;
        Parcel part = round.deliver(this::landOrDeposit);
        if (part.size() > 0) {
            depositBuilder.forgetFailure();
            sender.clear(part);
            outboxVacuum.noteCleared(part.size());
        }
    }

    /** One delivery, or a store that refuses each deposit would seem to get on, and clients would wait for it. */
    private Parcel landOrDeposit() {
        Parcel part = receiver.landDeposited();
        if (part.size() == 0) {
            depositBuilder.press();
        }
        return part;
    }

    /** For whoever compares the stores: until then the new one may show only a part of a transaction. */
    public void landWholeDeposit() {
        while (receiver.landDeposited().size() > 0) {
            // It clears no entry, since the sender may be on another disk by now.
        }
    }

    private boolean carryOwn(Rounds<Outbox.Taken>.Round round) {
        List<OwnParcel> own = round.takeOwnParcels();
        return mayLand(own) && round.deliver(() -> landOwn(own));
    }

    private boolean mayLand(List<OwnParcel> own) {
        Suspension latest = suspension;
        return !own.isEmpty()
                && own.size() <= FEW
                && !landed.isFull()
                && trouble().isEmpty()
                && (latest == null
                        || own.stream()
                                .noneMatch(each ->
                                        latest.epoch().isAfter(each.version().epoch())));
    }

    private boolean landOwn(List<OwnParcel> own) {
        long began = System.nanoTime();
        boolean isStored = receiver.landOwn(own);
        express.noteLanding(Duration.ofNanos(System.nanoTime() - began));
        if (isStored) {
            landed.add(own);
        }
        return isStored;
    }
}
