package dev.switchback.agent.move.stream;

import dev.switchback.stores.api.Outbox;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Clears a round's entries beside the next round, whose take passes over them by a cursor. One such clear is under way at most. If
 * it fails, its entries are only sent again.
 */
final class Clearing {
    private final Outbox sender;
    private final Executor threads;
    private volatile @Nullable UnderWay latest;

    private record UnderWay(String cursor, CompletableFuture<Boolean> succeeded) {}

    Clearing(Outbox sender, Executor threads) {
        this.sender = sender;
        this.threads = threads;
    }

    /** @param leavesNothing the round is to end with none of the entries that are there now */
    Outbox.Taken take(List<List<String>> first, boolean leavesNothing) {
        if (leavesNothing) {
            awaitLatest();
        }
        UnderWay earlier = latest;
        return earlier == null || earlier.succeeded().isDone()
                ? sender.take(first)
                : sender.takeAfter(earlier.cursor());
    }

    /** For a take whose parcel has landed. */
    void clear(Outbox.Taken taken, boolean leavesNothing) {
        if (taken.parcel().size() == 0) {
            return;
        }
        String cursor = taken.cursor();
        // The new cursor would hide what a failure has left.
        if (!awaitLatest() || leavesNothing || cursor == null) {
            sender.clear(taken.parcel());
            return;
        }
        latest = new UnderWay(
                cursor,
                CompletableFuture.runAsync(() -> sender.clear(taken.parcel()), threads)
                        .handle((_, failure) -> failure == null));
    }

    private boolean awaitLatest() {
        UnderWay earlier = latest;
        latest = null;
        return earlier == null || earlier.succeeded().join();
    }
}
