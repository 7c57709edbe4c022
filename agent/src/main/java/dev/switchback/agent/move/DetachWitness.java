package dev.switchback.agent.move;

import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches whether a detached move's old store takes writes. If that comes back on a disk from before the detach, nobody else can say
 * that the disk lacks none.
 */
final class DetachWitness {
    /** After a longer gap, the store may have been written unseen before it was lost. */
    private static final Duration LONGEST_GAP = Duration.ofSeconds(1);

    private final Supplier<Optional<Epoch>> store;
    private final LongSupplier clockNanos;
    private Epoch lastWritten = Epoch.NONE;
    private @Nullable Long answeredNanos;
    private volatile @Nullable Epoch whenLost;

    DetachWitness(Supplier<Optional<Epoch>> store, LongSupplier clockNanos) {
        this.store = store;
        this.clockNanos = clockNanos;
    }

    /** For one caller. */
    void glance() {
        Optional<Epoch> answer = Optional.empty();
        try {
            answer = store.get();
        } finally {
            answer.ifPresentOrElse(this::noteAnswer, this::noteLoss);
        }
    }

    private void noteAnswer(Epoch written) {
        lastWritten = lastWritten.max(written);
        answeredNanos = clockNanos.getAsLong();
        whenLost = null;
    }

    private void noteLoss() {
        if (answeredNanos != null && clockNanos.getAsLong() - answeredNanos <= LONGEST_GAP.toNanos()) {
            whenLost = lastWritten;
        }
        answeredNanos = null;
    }

    /** Null unless the store has stopped serving, and was watched until then. */
    @Nullable
    Epoch lastWrittenAlone() {
        return whenLost;
    }
}
