package dev.switchback.agent.move;

import dev.switchback.agent.traffic.Compaction;
import dev.switchback.agent.traffic.Outage;
import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one store's outbox to the other, in rounds. Whoever waits is answered by a round that began after they came,
 * so all of a link's writers share one trip and one commit at the mirror.
 */
public final class Courier {

    private final Outbox sender;
    private final Outbox receiver;
    private final Rounds<Outbox.Taken> rounds;
    private final Compaction compaction;
    private final boolean mayBeUndone;
    private volatile boolean backlog;
    private volatile @Nullable String notUndone;
    private volatile @Nullable Suspension suspension;

    /** @param fence records it in the sender, and says whether that has it */
    private record Suspension(Epoch epoch, BooleanSupplier fence) {}

    /**
     * Where the receiver may reject records, {@code mayBeUndone} has nobody answered until the entries are cleared. An
     * entry that is still there was then never acknowledged, which lets a readmit undo it.
     */
    Courier(Outbox sender, Outbox receiver, String receiverName, boolean mayBeUndone, Executor threads) {
        this.mayBeUndone = mayBeUndone;
        this.sender = sender;
        this.receiver = receiver;
        this.compaction = new Compaction(sender::compact);
        this.rounds = new Rounds<>(receiverName, threads, this::carry);
    }

    /** Completes once the mirror has all that is in the outbox now, or that has been undone. It fails only by timing out. */
    CompletableFuture<Outbox.Taken> settle(Duration patience) {
        return rounds.next(patience);
    }

    /** The same for these records alone, which may then go ahead of a backlog. */
    CompletableFuture<Outbox.Taken> settle(List<List<String>> keys, Duration patience) {
        return rounds.next(keys, patience);
    }

    /** Returns once the outbox holds nothing of what it holds now. */
    Outbox.Taken drain() throws InterruptedException {
        return rounds.awaitWhole();
    }

    /** Why the mirror is not taking records, if it is not. */
    Optional<String> trouble() {
        return rounds.trouble().or(() -> Optional.ofNullable(notUndone));
    }

    Outage outage() {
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

    void compactIfDue() {
        compaction.runIfDue();
    }

    public void retire() {
        rounds.retire();
    }

    private void carry(Rounds<Outbox.Taken>.Round round) {
        List<List<String>> first = backlog ? round.keys() : List.of();
        // Read before the take: valid fences that are below its epoch are then those of the run that it names.
        Suspension latest = suspension;
        Outbox.Taken taken = sender.take(first);
        if (latest != null
                && taken.epochs().stream().allMatch(latest.epoch()::isAfter)
                && latest.fence().getAsBoolean()) {
            round.answerEarly(taken);
            throw StoreException.notReady("the new store is suspended");
        }
        backlog = taken.more();
        Parcel parcel = taken.parcel();
        if (parcel.size() > 0) {
            Optional<Outbox.Rejection> rejection = round.deliver(() -> receiver.land(parcel));
            if (rejection.isPresent()) {
                undo(parcel, rejection.get());
                return;
            }
        }
        notUndone = null;
        if (!first.isEmpty() && !mayBeUndone) {
            round.answerForKeys(taken);
        }
        if (!taken.more() && !mayBeUndone) {
            round.answerEarly(taken);
        }
        boolean gone = parcel.size() == 0 || sender.clear(parcel);
        compaction.noteCleared(parcel.size());
        if (!taken.more() && gone) {
            round.answer(taken);
        }
    }

    private void undo(Parcel sent, Outbox.Rejection rejection) {
        try {
            sender.undo(sent, rejection);
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.REJECTED) {
                notUndone = "the old store has rejected a write that cannot be undone: " + e.getMessage();
            }
            throw e;
        }
    }
}
