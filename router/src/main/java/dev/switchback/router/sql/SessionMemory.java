package dev.switchback.router.sql;

import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.WireException;

/** One session's part of the {@link Room}. It is counted in steps, so that small requests never touch the shared counter. */
final class SessionMemory {
    private static final int STEP_BYTES = 4 << 10;

    private final Room room;
    private long takenBytes;

    SessionMemory(Room room) {
        this.room = room;
    }

    /** Before a message is given a buffer of its own. It is copied once more on its way, which the third leaves room for. */
    void requireForWhole(int messageBytes) {
        long longest = room.capacityBytes() / 3;
        if (messageBytes > longest) {
            throw PortErrors.ending(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a message of " + messageBytes + " bytes is over this router's limit of " + longest
                            + "; send large values as parameters or by COPY, or give the router a larger heap");
        }
        resize(takenBytes + messageBytes);
    }

    /** @throws WireException if the session cannot have so much */
    void resize(long bytes) {
        long wanted = Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES;
        if (wanted < takenBytes) {
            room.giveBack(takenBytes - wanted);
        } else if (wanted > takenBytes && (wanted > room.capacityBytes() * 3 / 4 || !room.take(wanted - takenBytes))) {
            throw PortErrors.ending(
                    takenBytes == 0 ? SqlState.TOO_MANY_CONNECTIONS : SqlState.OUT_OF_MEMORY,
                    "this router has no memory left for the session; use more routers, or give them a larger heap");
        }
        takenBytes = wanted;
    }
}
