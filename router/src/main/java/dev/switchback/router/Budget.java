package dev.switchback.router;

import dev.switchback.protocol.FairShare;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Bounds a router's memory, by counting the bytes that its requests hold and refusing those that do not fit. Clients that
 * are slow to send or to read get half of it at most.
 */
final class Budget {
    static final String OVERLOADED = "overloaded";
    private static final Problem NO_ROOM =
            Problem.of(503, OVERLOADED, "the router has too much in flight; nothing was applied");

    private static final int BYTES_PER_REQUEST = 4096;
    // Text is held at up to two bytes a character, beside its form on the wire.
    private static final int WEIGHT_OF_TEXT = 3;

    private final long capacityBytes;
    private final long connectionRoomBytes;
    private final AtomicLong connectionBytes = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong slowBytes = new AtomicLong();
    private final FairShare forwarded;

    Budget(long capacityBytes, long connectionRoomBytes) {
        this.connectionRoomBytes = connectionRoomBytes;
        this.capacityBytes = capacityBytes;
        this.forwarded = new FairShare(capacityBytes, 1);
    }

    long usedBytes() {
        return usedBytes.get();
    }

    long slowBytes() {
        return slowBytes.get();
    }

    long connectionBytes() {
        return connectionBytes.get();
    }

    /** With all their room taken, connections halve what may wait for shards, and leave a write's reply no headroom. */
    void addConnection(long bytes) {
        connectionBytes.addAndGet(bytes);
        forwarded.take(this, partOfCapacity(bytes) / 2);
    }

    void removeConnection(long bytes) {
        connectionBytes.addAndGet(-bytes);
        forwarded.giveBack(this, partOfCapacity(bytes) / 2);
    }

    boolean hasTooManyConnections() {
        return connectionBytes.get() > connectionRoomBytes;
    }

    /** The same share of the capacity as this is of the connections' room. */
    private long partOfCapacity(long ofConnections) {
        return (long) ((double) ofConnections / connectionRoomBytes * capacityBytes);
    }

    Share admit(BooleanSupplier clientHasGone) {
        Share share = new Share(clientHasGone);
        if (!share.take(BYTES_PER_REQUEST, capacityBytes)) {
            throw overloaded();
        }
        return share;
    }

    static ProblemException overloaded() {
        return new ProblemException(NO_ROOM);
    }

    static boolean addWithin(AtomicLong counter, long bytes, long ceiling) {
        if (counter.addAndGet(bytes) > ceiling) {
            counter.addAndGet(-bytes);
            return false;
        }
        return true;
    }

    /** One request's part of the budget, used only on that request's event loop. */
    final class Share {
        private final BooleanSupplier clientHasGone;
        private long heldBytes;
        private long heldSlowly;

        private Share(BooleanSupplier clientHasGone) {
            this.clientHasGone = clientHasGone;
        }

        /** Asked before each attempt. */
        void requireClient() {
            if (clientHasGone.getAsBoolean()) {
                throw new ProblemException(499, "client_gone", "the client hung up");
            }
        }

        /** Whether a body of that length would fit now. Nothing is kept for it, since it may never come. */
        boolean hasRoomForBody(long bytes) {
            return usedBytes.get() + WEIGHT_OF_TEXT * bytes <= capacityBytes;
        }

        /** Until a body is whole, it is only its bytes. */
        boolean takeForArrived(int bytes) {
            return (heldSlowly == 0 || takeSlowly(bytes)) && take(bytes, capacityBytes);
        }

        boolean takeForWholeBody(int bytes) {
            stopBeingSlow();
            return take((WEIGHT_OF_TEXT - 1) * bytes, capacityBytes);
        }

        /** A write's reply has headroom over new work, because dropping it leaves the outcome unknown. */
        boolean takeForReply(int bytes, boolean ofWrite) {
            long headroom = ofWrite ? Math.max(0, capacityBytes - partOfCapacity(connectionBytes.get())) : 0;
            return take(WEIGHT_OF_TEXT * bytes, capacityBytes + headroom);
        }

        /** The reply is with the connection, and nothing is held as text any more. */
        void keepOnlyBytes() {
            long freed = (heldBytes - BYTES_PER_REQUEST) * (WEIGHT_OF_TEXT - 1) / WEIGHT_OF_TEXT;
            heldBytes -= freed;
            usedBytes.addAndGet(-freed);
        }

        /** Counts it among the slow clients' from now on. False if they hold too much already. */
        boolean becomeSlow() {
            return takeSlowly(heldBytes);
        }

        boolean mayWaitFor(Object owner) {
            return forwarded.hasRoom(owner, heldBytes);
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
            stopBeingSlow();
            usedBytes.addAndGet(-heldBytes);
            heldBytes = 0;
        }

        private void stopBeingSlow() {
            if (heldSlowly > 0) {
                slowBytes.addAndGet(-heldSlowly);
                heldSlowly = 0;
            }
        }

        private boolean takeSlowly(long bytes) {
            boolean fits = addWithin(slowBytes, bytes, capacityBytes / 2);
            heldSlowly += fits ? bytes : 0;
            return fits;
        }

        private boolean take(int bytes, long ceiling) {
            boolean fits = addWithin(usedBytes, bytes, ceiling);
            heldBytes += fits ? bytes : 0;
            return fits;
        }
    }
}
