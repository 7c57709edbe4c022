package dev.switchback.agent.move.stream;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.time.Duration;
import java.util.Set;

/** Ends each transaction that this agent has in the new store: a lone write, a group, a batch, or a repair. */
record RoutedHolder(Commit commit, Distance distance) implements Committer {
    /** The code of a write that the old store's fence has turned away. */
    static final String STALE = "stale_epoch";

    private static final Set<String> CLASHES = Set.of("23505", "23P01");

    @Override
    public void commit(Held transaction) {
        switch (transaction.awaiting(() -> commit.land(transaction.sealed()))) {
            case Verdict.Yes yes -> {
                long began = System.nanoTime();
                end(transaction::commit, "the old store has it, and the new one has yet to be given it: ");
                distance.noteCall(Duration.ofNanos(System.nanoTime() - began));
                if (yes.unconfirmed() != null) {
                    throw unknown(yes.unconfirmed());
                }
            }
            case Verdict.No no -> {
                try {
                    transaction.rollBack();
                } catch (StoreException alreadyOver) {
                    // Its one landing has failed, so the resolver can only find the same.
                }
                throw refusal(no);
            }
            case Verdict.NotLanded _ -> {
                end(transaction::rollBack, "both stores have broken off: ");
                throw new StoreException(
                        Kind.UNREACHABLE, Blocker.MIRROR_UNAVAILABLE, "the old store did not get the write", null);
            }
            case Verdict.Unknown(String why) -> {
                transaction.leaveInDoubt();
                throw unknown("the old store has not confirmed it: " + why);
            }
        }
    }

    private static void end(Runnable ending, String ifItFails) {
        try {
            ending.run();
        } catch (StoreException e) {
            throw unknown(ifItFails + e.getMessage());
        }
    }

    private static StoreException refusal(Verdict.No no) {
        return switch (no.cause()) {
            case MISFIT -> {
                String misfit = "the write does not fit the old store, which is kept until contract";
                yield new StoreException(
                                Kind.REJECTED,
                                "misfit",
                                CLASHES.contains(no.sqlState()) ? StoreException.CLASH : misfit,
                                null)
                        .tellingTheWriter(misfit + ": " + no.message());
            }
            case BUSY -> new StoreException(Kind.CONTENDED, "shard_busy", no.message(), null);
            case STALE -> new StoreException(Kind.NOT_READY, STALE, no.message(), null);
            case UNAVAILABLE -> new StoreException(Kind.UNREACHABLE, Blocker.MIRROR_UNAVAILABLE, no.message(), null);
        };
    }

    private static StoreException unknown(String why) {
        return new StoreException(Kind.LOST, "outcome_unknown", why, null);
    }
}
