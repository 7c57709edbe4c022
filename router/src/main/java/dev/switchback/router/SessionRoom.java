package dev.switchback.router;

import dev.switchback.router.sql.Room;
import java.util.concurrent.atomic.AtomicLong;

/** SQL sessions count among the budget's connections. They cannot be asked to reconnect, so they leave a part to the others. */
final class SessionRoom implements Room {
    private final Budget budget;
    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    SessionRoom(Budget budget, long connectionRoomBytes) {
        this.budget = budget;
        this.capacityBytes = connectionRoomBytes / 8 * 7;
    }

    long usedBytes() {
        return usedBytes.get();
    }

    @Override
    public long capacityBytes() {
        return capacityBytes;
    }

    @Override
    public boolean take(long bytes) {
        boolean fits = Budget.addWithin(usedBytes, bytes, capacityBytes);
        if (fits) {
            budget.addConnection(bytes);
        }
        return fits;
    }

    @Override
    public void giveBack(long bytes) {
        usedBytes.addAndGet(-bytes);
        budget.removeConnection(bytes);
    }
}
