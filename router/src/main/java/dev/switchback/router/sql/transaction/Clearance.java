package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Upstream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a transaction's client may see what it has read. In a move's old store that must have settled, by a round
 * that began after the read. In its new store the old one must have vouched, at any time after the request came.
 *
 * <p>Where a server has synchronous standbys, those must have it too: by the transaction's own commit, or else by another that began
 * after the read.
 *
 * <p>Rows and errors wait for this at once. A count of changed rows waits only at the end of its transaction.
 */
public final class Clearance {
    private record Waiter(Runnable cleared, Consumer<Diagnostic> refused) {}

    private enum Source {
        UNKNOWN,
        HELD_CURSORS,
        TABLES
    }

    private final Loop loop;
    private final Entry entry;
    private final Upstream server;
    private final Function<Entry, CompletableFuture<Boolean>> confirm;

    // Each is a number of reads, which a call covers all of that there were when it was made.
    private long reads;
    private long due;
    private long asked;
    private long cleared;
    private long atLastResult;

    // The same of its results, for the standbys.
    private long results;
    private long askedToConfirm;
    private long confirmed;

    private Source source = Source.UNKNOWN;
    private boolean asksAhead;
    private boolean insists;
    private @Nullable Waiter waiter;
    private @Nullable Diagnostic refusal;

    Clearance(Loop loop, Entry entry, Upstream server, Function<Entry, CompletableFuture<Boolean>> confirm) {
        this.server = server;
        this.confirm = confirm;
        this.loop = loop;
        this.entry = entry;
    }

    /** If its results will most likely have to wait, the vouch runs beside it. */
    public void noteSent(boolean showsResults) {
        if (entry.mode() == Entry.Mode.NEW) {
            reads++;
            due = showsResults ? reads : due;
            asksAhead |= showsResults;
        }
    }

    /**
     * For each statement. Outside a block only held cursors can be read, whose rows were cleared when they were declared.
     *
     * @param isOfHeldCursors it reads nothing else
     */
    public void noteSource(boolean isOfHeldCursors) {
        source = isOfHeldCursors && !server.hasUnclearedCommit && source != Source.TABLES
                ? Source.HELD_CURSORS
                : Source.TABLES;
    }

    public void noteCount() {
        reads += entry.mode() == Entry.Mode.OLD ? 1 : 0;
    }

    /** A statement's first row, or its error. */
    public void noteResult() {
        results++;
        noteCount();
        requireAll();
        atLastResult = reads;
    }

    /** A row after the first, which a function or a wait for a lock may have read from a later commit. */
    public void noteLaterRow() {
        results++;
    }

    /** Whether at most its counts of changed rows still wait. */
    boolean holdsNoRow() {
        return cleared >= atLastResult;
    }

    void requireAll() {
        due = reads;
    }

    /** As when the outbox was found empty, or the transaction's own write is in both stores. */
    void noteAllCleared() {
        cleared = reads;
        refusal = PortErrors.UNCONFIRMED.equals(refusal) ? refusal : null;
    }

    /** Its own commit has waited for the standbys, or there were none. */
    void noteConfirmed() {
        confirmed = results;
        refusal = PortErrors.UNCONFIRMED.equals(refusal) ? null : refusal;
    }

    /** The client will not see what it waited for. */
    void noteWithdrawn() {
        noteAllCleared();
        noteConfirmed();
    }

    public boolean isClear() {
        return isInBothStores() && isConfirmed();
    }

    boolean isInBothStores() {
        return cleared >= due || source == Source.HELD_CURSORS;
    }

    /** Its counts of changed rows too, which need not wait yet. */
    boolean isAllInBothStores() {
        return cleared >= reads;
    }

    private boolean isConfirmed() {
        return !server.namesStandbys || confirmed >= results;
    }

    /** Why what is held may never be shown, if nobody has been told. */
    public Optional<Diagnostic> refusal() {
        return Optional.ofNullable(refusal);
    }

    /** Once for all the statements that have just been sent. */
    public void askAhead() {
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

    /** After a refusal because the new store is down, for reads that may have met an unsettled write. */
    void insist(Runnable then, Consumer<Diagnostic> otherwise) {
        insists = true;
        askAgain(then, otherwise);
    }

    void askAgain(Runnable then, Consumer<Diagnostic> otherwise) {
        refusal = null;
        asked = cleared;
        await(then, otherwise);
    }

    /** The transaction has been given up. */
    void forgetWaiter() {
        waiter = null;
    }

    public void ask() {
        if (refusal == null && !isInBothStores() && asked < due) {
            askOtherStore();
        }
        if (refusal == null && !isConfirmed() && askedToConfirm < results) {
            askStandbys();
        }
    }

    private void askStandbys() {
        long covered = results;
        askedToConfirm = covered;
        Consumer<Boolean> answer = granted -> {
            if (granted) {
                confirmed = Math.max(confirmed, covered);
            } else if (covered > confirmed) {
                refusal = PortErrors.UNCONFIRMED;
            }
            wake();
        };
        loop.await(confirm.apply(entry), answer, _ -> answer.accept(false));
    }

    private void askOtherStore() {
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
            askedToConfirm = confirmed;
            waiting.refused().accept(failure);
        }
    }
}
