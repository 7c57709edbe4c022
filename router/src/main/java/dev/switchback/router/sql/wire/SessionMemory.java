package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.WireException;
import dev.switchback.router.sql.Room;
import java.time.Duration;

/** One session's part of the {@link Room}. It is counted in steps, so that small requests never touch the shared counter. */
public final class SessionMemory {
    private static final int STEP_BYTES = 4 << 10;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(10);

    private final Room room;
    private final Loop loop;
    private long heldBytes;
    private long takenBytes;

    /** What it keeps in all until its request is over, for the copies that a large message will need. */
    private long reservedBytes;

    public SessionMemory(Room room, Loop loop) {
        this.room = room;
        this.loop = loop;
    }

    /** For a connection that outlasts the session. */
    SessionMemory apart(Loop other) {
        return new SessionMemory(room, other);
    }

    /** Lets one connection's large messages in, each once there is room for it. */
    final class Intake {
        private final int copies;
        private final Runnable tryAgain;
        private boolean isWaiting;
        private boolean triesSoon;
        private long waitingSinceNanos;

        /** @param copies how many times its size a message may take on its way */
        Intake(int copies, Runnable tryAgain) {
            this.copies = copies;
            this.tryAgain = tryAgain;
        }

        boolean isWaiting() {
            return isWaiting;
        }

        /** @throws WireException if waiting will not help, or has not */
        boolean admits(int messageBytes) {
            requireWithinLimit(messageBytes);
            long wanted = Math.min(inSteps(heldBytes + (long) copies * messageBytes), mostBytes());
            // Other sessions' small requests cannot wait, so some is left to them.
            long slack = Math.min(messageBytes, room.capacityBytes() / 16);
            if (wanted <= takenBytes || takeUpTo(wanted, slack)) {
                reservedBytes = Math.max(reservedBytes, wanted);
                isWaiting = false;
                return true;
            }
            waitingSinceNanos = isWaiting ? waitingSinceNanos : System.nanoTime();
            if (System.nanoTime() - waitingSinceNanos > PATIENCE.toNanos()) {
                throw exhausted();
            }
            isWaiting = true;
            if (!triesSoon) {
                triesSoon = true;
                var _ = loop.after(BETWEEN_TRIES, () -> {
                    triesSoon = false;
                    tryAgain.run();
                });
            }
            return false;
        }
    }

    private void requireWithinLimit(int messageBytes) {
        if (messageBytes > longestWhole()) {
            throw PortErrors.ending(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a message of " + messageBytes + " bytes is over this router's limit of " + longestWhole()
                            + "; send large values as parameters or by COPY, or give the router a larger heap");
        }
        if (heldBytes + messageBytes > mostBytes()) {
            throw exhausted();
        }
    }

    long longestWhole() {
        return room.capacityBytes() / 3;
    }

    public void endReservation() {
        reservedBytes = 0;
    }

    /** Ends the session if it cannot have so much. */
    public void resize(long bytes) {
        heldBytes = bytes;
        long wanted = Math.max(inSteps(bytes), reservedBytes);
        if (wanted < takenBytes) {
            room.giveBack(takenBytes - wanted);
            takenBytes = wanted;
        } else if (wanted > takenBytes && (wanted > mostBytes() || !takeUpTo(wanted, 0))) {
            throw exhausted();
        }
    }

    private boolean takeUpTo(long wanted, long leavingFree) {
        if (!room.take(wanted - takenBytes + leavingFree)) {
            return false;
        }
        room.giveBack(leavingFree);
        takenBytes = wanted;
        return true;
    }

    private long mostBytes() {
        return room.capacityBytes() * 3 / 4;
    }

    private static long inSteps(long bytes) {
        return Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES;
    }

    private WireException exhausted() {
        return PortErrors.ending(
                takenBytes == 0 ? SqlState.TOO_MANY_CONNECTIONS : SqlState.OUT_OF_MEMORY,
                "this router has no memory left for the session; use more routers, or give them a larger heap");
    }
}
