package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a transaction's client may see what it has read. In a move's old store that must have settled, by a round
 * that began after the read. In its new store the old one must have vouched, at any time after the request came.
 *
 * <p>Rows and errors wait for this at once. A count of changed rows waits only at the end of its transaction.
 */
final class Clearance {
    private record Waiter(Runnable cleared, Consumer<Diagnostic> refused) {}

    private final Loop loop;
    private final Entry entry;

    // Each is a number of reads, which a call covers all of that there were when it was made.
    private long reads;
    private long due;
    private long asked;
    private long cleared;

    private boolean asksAhead;
    private boolean insists;
    private @Nullable Waiter waiter;
    private @Nullable Diagnostic refusal;

    Clearance(Loop loop, Entry entry) {
        this.loop = loop;
        this.entry = entry;
    }

    /** If its results will most likely have to wait, the vouch runs beside it. */
    void noteSent(boolean showsResults) {
        if (entry.mode() == Entry.Mode.NEW) {
            reads++;
            due = showsResults ? reads : due;
            asksAhead |= showsResults;
        }
    }

    void noteCount() {
        reads += entry.mode() == Entry.Mode.OLD ? 1 : 0;
    }

    /** A statement's first row, or its error. */
    void noteResult() {
        noteCount();
        requireAll();
    }

    void requireAll() {
        due = reads;
    }

    /** As when the outbox was found empty, or the transaction's own write is in both stores. */
    void noteAllCleared() {
        cleared = reads;
        refusal = null;
    }

    /** The client will not see what it waited for. */
    void noteWithdrawn() {
        noteAllCleared();
    }

    boolean isClear() {
        return cleared >= due;
    }

    /** Why what is held may never be shown, if nobody has been told. */
    Optional<Diagnostic> refusal() {
        return Optional.ofNullable(refusal);
    }

    /** Once for all the statements that have just been sent. */
    void askAhead() {
        if (asksAhead) {
            asksAhead = false;
            ask();
        }
    }

    void await(Runnable then, Consumer<Diagnostic> otherwise) {
        waiter = new Waiter(then, otherwise);
        ask();
        wake();
    }

    /** After a refusal because the new store is down, for reads that have no alibi. */
    void insist(Runnable then, Consumer<Diagnostic> otherwise) {
        insists = true;
        refusal = null;
        asked = cleared;
        await(then, otherwise);
    }

    /** The transaction has been given up. */
    void forgetWaiter() {
        waiter = null;
    }

    void ask() {
        if (isClear() || asked >= due || refusal != null) {
            return;
        }
        long covered = reads;
        asked = covered;
        boolean inNew = entry.mode() == Entry.Mode.NEW;
        Diagnostic denial = inNew ? PortErrors.NOT_VOUCHED : PortErrors.ONE_COPY;
        loop.await(
                inNew ? entry.vouch() : entry.settleReads(insists),
                granted -> answer(covered, granted ? null : denial),
                failure -> answer(covered, PortErrors.of(failure)));
    }

    private void answer(long covered, @Nullable Diagnostic failure) {
        if (failure == null) {
            cleared = Math.max(cleared, covered);
        } else if (covered > cleared) {
            refusal = failure;
        }
        wake();
    }

    private void wake() {
        Waiter waiting = waiter;
        Diagnostic failure = refusal;
        if (waiting == null || (!isClear() && failure == null)) {
            return;
        }
        waiter = null;
        refusal = null;
        if (isClear() || failure == null) {
            waiting.cleared().run();
        } else {
            asked = cleared;
            waiting.refused().accept(failure);
        }
    }
}
