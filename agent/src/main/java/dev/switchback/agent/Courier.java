package dev.switchback.agent;

import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries one store's outbox to the other, in rounds. Whoever waits is answered by a round that began after they came,
 * so all of a link's writers share one trip and one commit at the mirror.
 */
final class Courier {

    private final Outbox sender;
    private final Outbox receiver;
    private final Rounds<Outbox.Taken> rounds;
    private final AtomicLong cleared = new AtomicLong();

    Courier(Outbox sender, Outbox receiver, String receiverName, Executor threads) {
        this.sender = sender;
        this.receiver = receiver;
        this.rounds = new Rounds<>(receiverName, threads, this::carry);
    }

    /** Completes once the mirror has all that is in the outbox now, or that has been undone. It fails only by timing out. */
    CompletableFuture<Outbox.Taken> settle(Duration patience) {
        return rounds.next(patience);
    }

    /** Returns once the outbox holds nothing of what it holds now. */
    Outbox.Taken drain() throws InterruptedException {
        return rounds.awaitWhole();
    }

    /** Why the mirror is not taking records, if it is not. */
    Optional<String> trouble() {
        return rounds.trouble();
    }

    /** Reclaims the outbox's space once this many entries have passed through it. */
    void compactAfter(long entries) {
        if (cleared.get() >= entries) {
            cleared.set(0);
            sender.compact();
        }
    }

    void retire() {
        rounds.retire();
    }

    private void carry(Rounds<Outbox.Taken>.Round round) {
        Outbox.Taken taken = sender.take();
        Parcel parcel = taken.parcel();
        if (parcel.size() > 0) {
            Optional<Outbox.Rejection> rejection = round.deliver(() -> receiver.land(parcel));
            if (rejection.isPresent()) {
                sender.undo(parcel, rejection.get());
                return;
            }
        }
        if (!taken.more()) {
            round.answerEarly(taken);
        }
        if (parcel.size() > 0) {
            sender.clear(parcel);
            cleared.addAndGet(parcel.size());
        }
        if (!taken.more()) {
            round.answer(taken);
        }
    }
}
