package dev.switchback.router;

import dev.switchback.protocol.FairShare;
import dev.switchback.protocol.ProblemException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds a router's memory, by counting the bytes that its requests hold and refusing those that do not fit. */
final class Budget {
    private static final int BYTES_PER_REQUEST = 4096;
    // Text is held at up to two bytes a character, beside its form on the wire.
    private static final int WEIGHT_OF_TEXT = 3;

    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final FairShare forwarded;

    Budget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.forwarded = new FairShare(capacityBytes, 1);
    }

    long usedBytes() {
        return usedBytes.get();
    }

    Share admit() {
        Share share = new Share();
        if (!share.take(BYTES_PER_REQUEST, capacityBytes)) {
            throw overloaded();
        }
        return share;
    }

    static ProblemException overloaded() {
        return new ProblemException(503, "overloaded", "the router has too much in flight; nothing was applied");
    }

    /** One request's part of the budget, used only on that request's event loop. */
    final class Share {
        private long heldBytes;

        boolean takeForRequest(int bytes) {
            return take(WEIGHT_OF_TEXT * bytes, capacityBytes);
        }

        /** A write's reply has headroom over new work, because dropping it leaves the outcome unknown. */
        boolean takeForReply(int bytes, boolean ofWrite) {
            return take(WEIGHT_OF_TEXT * bytes, ofWrite ? 2 * capacityBytes : capacityBytes);
        }

        /** Counts what it holds now against what it is to wait for, until the result is run. Empty if that holds too much. */
        Optional<Runnable> waitFor(Object owner) {
            long bytes = heldBytes;
            return forwarded.tryTake(owner, bytes)
                    ? Optional.of(() -> forwarded.giveBack(owner, bytes))
                    : Optional.empty();
        }

        void giveBack(long bytes) {
            heldBytes -= WEIGHT_OF_TEXT * bytes;
            usedBytes.addAndGet(-WEIGHT_OF_TEXT * bytes);
        }

        void release() {
            usedBytes.addAndGet(-heldBytes);
            heldBytes = 0;
        }

        private boolean take(int bytes, long ceiling) {
            if (usedBytes.addAndGet(bytes) > ceiling) {
                usedBytes.addAndGet(-bytes);
                return false;
            }
            heldBytes += bytes;
            return true;
        }
    }
}
