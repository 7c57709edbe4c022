package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.Neighbourhood;
import dev.switchback.router.sql.Neighbourhood.Evidence;
import dev.switchback.router.sql.SqlMetrics;
import dev.switchback.router.sql.handoff.Carried;
import dev.switchback.router.sql.handoff.Prepared;
import dev.switchback.router.sql.handoff.ServerSeat;
import dev.switchback.router.sql.handoff.StoreSearch;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.text.Statement.Kind;
import dev.switchback.router.sql.transaction.Transaction.Manner;
import dev.switchback.router.sql.transaction.Transaction.Stage;
import dev.switchback.router.sql.transaction.Work.Unchecked;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.ClientMessages;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Begins and ends each of a session's transactions on the client's behalf. It takes the store's gate first, so that a handoff
 * waits for the transaction, and takes a transaction back to run again for as long as the client has seen nothing of it.
 */
public final class Transactions {
    /** A gate that is gone so often in a row is not merely being renamed. */
    private static final int QUICK_TRIES = 3;

    public interface Host {
        /** Takes no more of the client's messages until {@link #resume}. */
        void pause();

        void resume();

        /** What the server has said of the transaction no longer counts. */
        void forgetReplies();

        /** An error, for the client and for all that goes by errors. */
        void report(Diagnostic error);

        void close(Diagnostic why);
    }

    private final Loop loop;
    private final ServerSeat seat;
    private final ClientMessages inbox;
    private final Replies replies;
    private final Prepared prepared;
    private final Carried carried;
    private final SqlMetrics metrics;
    private final Host host;
    private final EmptyBlock emptyBlock;

    private Block block = Block.NONE;
    private Block blockAtStart = Block.NONE;
    private @Nullable Transaction open;
    private @Nullable Blockless blockless;
    private boolean nextIsWatched;
    private boolean runsAgain;

    // Of the request.
    private int tries;
    private long firstTryNanos;
    private boolean hasLostServer;
    private boolean hasAskedModes;
    private boolean hasOutwaitedOrphans;

    /** Of a transaction whose server was lost, until the next one has shown that it may run again. */
    private @Nullable LastingEffects unproven;

    public Transactions(Loop loop, SessionParts parts, Host host) {
        this.loop = loop;
        this.seat = parts.seat();
        this.inbox = parts.inbox();
        this.replies = parts.replies();
        this.prepared = parts.prepared();
        this.carried = parts.carried();
        this.metrics = parts.metrics();
        this.host = host;
        this.emptyBlock = new EmptyBlock(seat, carried, host);
    }

    public @Nullable Transaction current() {
        return open;
    }

    public Block block() {
        return block;
    }

    public char status() {
        if (!block.isOpen()) {
            return Backend.IDLE;
        }
        return block.hasFailed() ? Backend.FAILED : open == null ? Backend.IN_BLOCK : open.server.status();
    }

    public void noteRequestOver() {
        tries = 0;
        hasLostServer = hasAskedModes = hasOutwaitedOrphans = nextIsWatched = runsAgain = false;
        blockless = null;
        unproven = null;
        if (open != null) {
            open.effects = new LastingEffects();
        }
        endReplay();
    }

    public void endReplay() {
        inbox.endReplay();
        prepared.endReplay();
    }

    /** The transaction in which the next message is served. If the gate has gone, the server skips all that follows. */
    public Transaction openFor(Statement next, boolean isWholeRequest, Upstream server, Entry entry) {
        Kind kind = next.kind();
        boolean takesNoBlock = kind == Kind.BARE || (kind == Kind.SETUP && isWholeRequest);
        // A cutover may have come since it was given leave.
        blockless = blockless != null && blockless.entry().equals(entry) ? blockless : null;
        boolean bare = !block.isOpen() && (blockless != null || takesNoBlock);
        if (open == null) {
            open = new Transaction(loop, server, entry, new Clearance(loop, entry, server, seat::confirmReads));
            open.manner = nextIsWatched ? Manner.WATCHED : Manner.PLAIN;
            nextIsWatched = false;
            blockAtStart = block;
            replies.beginTransaction(runsAgain);
            runsAgain = false;
            inbox.beginReplay();
            prepared.beginReplay();
        }
        Transaction transaction = open;
        if (!bare && transaction.stage == Stage.BARE) {
            transaction.stage = Stage.OPEN;
            hasOutwaitedOrphans = Opening.send(block, next, transaction, this::failedAtGate, this::failedAtOrphans);
        } else if (entry.mode() == Entry.Mode.NEW && transaction.stage == Stage.OPEN) {
            outwaitOrphansAgain(transaction, next);
        }
        return transaction;
    }

    /**
     * Once for each request, since its client may have heard of an unknown outcome since the last. A writer that has missed a lost commit is
     * refused at its seal, so it need ask only ahead of rows.
     */
    private void outwaitOrphansAgain(Transaction transaction, Statement next) {
        Kind kind = next.kind();
        boolean mayAsk = kind == Kind.READ || (transaction.work.hasSnapshot() && kind.mayTouchRows());
        boolean isLeftToSeal = next.onlyCounts() && transaction.work.hasChangedRows();
        if (mayAsk && !isLeftToSeal && !hasOutwaitedOrphans && !transaction.server.hasFailed()) {
            hasOutwaitedOrphans = true;
            transaction.server.run(transaction.entry.outwaitOrphansSql()).onFailure(host::report);
        }
    }

    /** To doubt the store is to ask an agent, whose resolver then runs. The function may also have gone with the move. */
    private void failedAtOrphans(Diagnostic error) {
        if (error.is(SqlState.QUERY_CANCELED) || !startsOver(true)) {
            host.report(error);
        }
    }

    /** Says whether the server has to be asked if what was under way on a lost one may run again, and so the message must come again. */
    public boolean awaitsLeaveToResend(Upstream server) {
        if (unproven == null) {
            return false;
        }
        host.pause();
        Answer any = unproven.ask(server);
        server.whenQuiet(() -> {
            if (any.isFalse()) {
                unproven = null;
                host.resume();
            } else {
                host.close(PortErrors.STORE_LOST);
            }
        });
        return true;
    }

    /**
     * A block can be a report that holds no gate by the session's defaults too. Says whether the server has to be asked for those, and
     * so the block's first message must come again.
     */
    public boolean awaitsDefaultModes(Upstream server, Entry entry) {
        if (open != null || !block.isOpen() || entry.mode() == Entry.Mode.NEW) {
            return false;
        }
        boolean isReadOnly = block.modes().contains("read only")
                || (!block.states("read") && "on".equals(server.parameters().get("default_transaction_read_only")));
        if (!isReadOnly
                || (block.states("isolation") ? block.states("read") : server.readsCommitted)
                || hasAskedModes) {
            return false;
        }
        hasAskedModes = true;
        host.pause();
        Answer level = server.run("SHOW default_transaction_isolation");
        Answer readOnly = server.run("SHOW default_transaction_read_only");
        server.whenQuiet(() -> {
            server.readsCommitted = level.text().endsWith("committed");
            if (readOnly.succeeded()) {
                block = block.withDefault("isolation level " + level.text())
                        .withDefault(readOnly.text().equals("on") ? "read only" : "read write");
            }
            host.resume();
        });
        return true;
    }

    /** Says whether it is a SET TRANSACTION that can still go with its block's BEGIN, and so has been answered. */
    public boolean takesModes(Statement statement) {
        if (statement.kind() != Kind.SETUP || statement.modes().isEmpty() || open != null || !block.isOpen()) {
            return false;
        }
        block = block.begun(statement.modes());
        replies.complete("SET");
        return true;
    }

    private void failedAtGate(Diagnostic error) {
        boolean isGone = error.is(SqlState.INVALID_SCHEMA_NAME)
                || error.is(SqlState.UNDEFINED_TABLE)
                || error.is(SqlState.UNDEFINED_OBJECT)
                // The session has set a role for which the store has another gate.
                || error.is("42501");
        if (!isGone || !startsOver(tries >= QUICK_TRIES)) {
            host.report(error);
        }
    }

    /**
     * Puts a procedure that can commit outside any block, before it runs, and any other in one. Says whether the message that binds
     * it must come again.
     */
    public boolean awaitsPlacing(CommitSearch search, Transaction transaction) {
        if (search.isRuledOut()) {
            return false;
        }
        if (transaction.mode() == Entry.Mode.NEW) {
            // It may never come to its commit.
            transaction.refusalToCommit = Blockless.REFUSAL;
            return false;
        }
        Upstream server = transaction.server;
        host.pause();
        Neighbourhood neighbours = transaction.entry.neighbours();
        String askNeighbours = neighbours.readSql();
        Answer read = askNeighbours == null ? null : server.run(askNeighbours).onFailure(host::report);
        search.ask(server, mayCommit -> {
            if (!mayCommit || replies.hasFailed()) {
                keepInBlock(transaction, null);
            } else if (read == null) {
                leaveBlock(transaction);
            } else if (neighbours.hasCopy(read.text())) {
                keepInBlock(transaction, OtherCopies.NO_COMMITS);
            } else {
                // What it commits could not be acknowledged while a neighbour's writes do not settle.
                OtherCopies.vouch(
                        transaction,
                        read,
                        Evidence.NONE,
                        () -> leaveBlock(transaction),
                        why -> keepInBlock(transaction, why));
            }
        });
        return true;
    }

    private void keepInBlock(Transaction transaction, @Nullable Diagnostic refusalToCommit) {
        transaction.refusalToCommit = refusalToCommit;
        transaction.work.noteBound();
        host.resume();
    }

    private void leaveBlock(Transaction transaction) {
        Upstream server = transaction.server;
        rollBack(transaction, () -> {
            Entry.AroundProcedure around = transaction.entry.aroundProcedure();
            blockless = new Blockless(transaction.entry, true, around == null ? null : server.run(around.before()));
            server.whenQuiet(host::resume);
        });
    }

    /** Says whether the error has been dealt with, since it only means that the statement cannot run in a block. */
    public boolean takes(Diagnostic error) {
        Transaction transaction = open;
        if (transaction == null || transaction.stage == Stage.BARE || block.isOpen()) {
            return false;
        }
        if (error.is(SqlState.INVALID_TRANSACTION_TERMINATION) && transaction.refusalToCommit != null) {
            transaction.clearance.noteResult();
            host.report(transaction.refusalToCommit);
            return true;
        }
        if (!Blockless.isAskedFor(error) || replies.holdsResult() || !canStartOver()) {
            return false;
        }
        Diagnostic refusal = Blockless.refusalOf(error, transaction.entry);
        if (refusal != null) {
            host.report(refusal);
        } else {
            blockless = new Blockless(transaction.entry, false, null);
            startOver();
        }
        return true;
    }

    private boolean canStartOver() {
        return open != null && inbox.hasReplay() && replies.canRewind();
    }

    /** Says whether the transaction has been taken back, to run again once a store has been entered. */
    private boolean startsOver(boolean doubtsStore) {
        seat.forgetEntry(doubtsStore);
        firstTryNanos = tries++ == 0 ? System.nanoTime() : firstTryNanos;
        if (!canStartOver() || System.nanoTime() - firstTryNanos > StoreSearch.PATIENCE.toNanos()) {
            return false;
        }
        metrics.countResent();
        startOver();
        return true;
    }

    private void startOver() {
        Upstream server = seat.server();
        if (open != null) {
            open.giveUp();
        }
        open = null;
        block = blockAtStart;
        runsAgain = true;
        inbox.rewind();
        replies.rewind();
        host.forgetReplies();
        host.pause();
        if (server == null) {
            prepared.rewind(null);
            host.resume();
            return;
        }
        server.abandon();
        server.whenQuiet(() -> {
            prepared.rewind(server);
            if (server.status() != Backend.IDLE) {
                server.run(TransactionEnd.ROLLBACK);
            }
            server.whenQuiet(host::resume);
        });
    }

    /** Before a request's replies are sent. Says whether its last message must come again, once a server has begun its block. */
    public boolean awaitsBegin() {
        return open == null && block.isOpen() && !block.hasFailed() && emptyBlock.holdsUp(block);
    }

    /** The client's BEGIN. */
    public void begin(Statement begin) {
        Transaction transaction = open;
        if (transaction == null) {
            if (block.isOpen()) {
                replies.notice(PortErrors.ALREADY_IN_BLOCK);
            } else {
                emptyBlock.noteOpened();
            }
            block = block.begun(begin.modes());
            replies.complete(begin.tag());
            return;
        }
        Upstream server = openFor(Statement.of(Kind.OTHER), false, transaction.server, transaction.entry).server;
        Block after = block.begun(begin.modes());
        if (block.isOpen() || !begin.modes().isEmpty()) {
            server.run((block.isOpen() ? "BEGIN " : "SET TRANSACTION ") + String.join(", ", begin.modes()))
                    .onNotice(replies::notice)
                    .onFailure(host::report);
        }
        host.pause();
        server.whenQuiet(() -> {
            if (!replies.hasFailed()) {
                block = after;
                replies.complete(begin.tag());
            }
            host.resume();
        });
    }

    /** The client's COMMIT or ROLLBACK AND CHAIN. */
    public void chain(boolean commits) {
        if (!block.isOpen()) {
            refuse(PortErrors.onlyInBlocks((commits ? TransactionEnd.COMMIT : TransactionEnd.ROLLBACK) + " AND CHAIN"));
        } else if (open == null) {
            end(commits, Block.chainedWith(block.modes()));
        } else {
            host.pause();
            Chain.askModes(open.server, replies, host, (hadFailed, next) -> end(commits && !hadFailed, next));
        }
    }

    /** The client's COMMIT or ROLLBACK. Unless that fails, the client is then in the block that is given. */
    public void end(boolean commits, Block next) {
        Runnable warn = () -> {
            if (!block.isOpen()) {
                replies.notice(PortErrors.IN_NO_BLOCK);
            }
        };
        if (open == null) {
            warn.run();
            replies.complete(commits && !block.hasFailed() ? TransactionEnd.COMMIT : TransactionEnd.ROLLBACK);
            Optional.ofNullable(seat.server()).ifPresent(Upstream::endEmptyBlock);
            goOnIn(next);
            return;
        }
        host.pause();
        Transaction transaction = openFor(Statement.of(Kind.OTHER), false, open.server, open.entry);
        transaction.server.inTurn(warn, null);
        if (commits) {
            // A deferred check can fail on what it reads.
            transaction.standbys.askAhead(false, host::report);
        }
        TransactionEnd ending = ending(transaction, false, host::resume, tag -> {
            if (tag != null) {
                goOnIn(next);
                replies.complete(tag);
            }
            host.resume();
        });
        if (commits) {
            ending.commit();
        } else {
            ending.rollBackAsAsked();
        }
    }

    private void goOnIn(Block next) {
        block = next;
        emptyBlock.noteOpened();
    }

    /** An error of the port's own, which fails the transaction as a server's would. */
    public void refuse(Diagnostic error) {
        if (open == null) {
            block = block.isOpen() ? block.failed() : block;
            host.report(error);
        } else {
            open.server.inTurn(() -> host.report(error), null);
            open.server.abort();
            open.server.hurry();
        }
    }

    /** Once a statement that ran in no block has been sent. The server ends it, and whatever follows takes the gate. */
    public void endBare(Transaction transaction, Runnable then) {
        host.pause();
        transaction.server.whenQuiet(() -> {
            Blockless leave = blockless;
            blockless = null;
            TransactionEnd ending = ending(transaction, false, then, _ -> then.run());
            if (leave != null && transaction.work.hasRun()) {
                ending.followBlockless(leave);
            } else {
                ending.ended(TransactionEnd.COMMIT);
            }
        });
    }

    /** Commits, unless the client has a block open, and goes on once the client may see the request's replies. */
    public void endRequest(boolean ofSimpleQuery, Runnable then) {
        Transaction transaction = open;
        if (transaction == null) {
            then.run();
        } else if (transaction.stage == Stage.BARE) {
            endBare(transaction, then);
        } else if (block.isOpen()) {
            // Ahead of the other checks, so that it goes in the statements' packet.
            transaction.standbys.askBehind(host::report);
            Runnable clear = () -> awaitClearance(transaction, then);
            if (transaction.work.hasSnapshot()) {
                Consumer<Diagnostic> refused = refusal -> withdraw(transaction, refusal, then);
                Runnable guard = () -> Opening.guardAdvisoryLocks(transaction, clear, refused);
                OtherCopies.check(
                        transaction,
                        replies,
                        new RewrittenTables(transaction, replies, guard, clear, refused)::check,
                        clear,
                        refused);
            } else {
                clear.run();
            }
        } else {
            Runnable rollBack = () -> rollBack(transaction, then);
            if (replies.hasFailed()) {
                rollBack.run();
            } else {
                ending(transaction, ofSimpleQuery, rollBack, _ -> then.run()).commit();
            }
        }
    }

    /** For a client that asks for its replies in the middle of a request. */
    public void checkMidway(Transaction transaction, Runnable then) {
        transaction.standbys.noteShown();
        if (transaction.stage == Stage.OPEN && transaction.work.hasSnapshot()) {
            OtherCopies.check(transaction, replies, then, then, refusal -> withdraw(transaction, refusal, then));
        } else {
            then.run();
        }
    }

    /** Whether the open transaction is the port's own, and nothing would be lost with it. */
    public boolean hasOnlyPrepared() {
        return open != null && open.stage == Stage.OPEN && !open.work.hasBound() && !block.isOpen();
    }

    public void rollBack(Transaction transaction, Runnable then) {
        transaction.server.whenQuiet(() -> checkError(
                transaction,
                () -> ending(transaction, false, then, _ -> then.run()).rollBack()));
    }

    /** Goes on once the request's error may be shown beside another dataset's copy, or has been replaced. */
    public void checkError(Transaction transaction, Runnable then) {
        if (OtherCopies.hasUncheckedError(transaction)) {
            host.pause();
            OtherCopies.checkError(transaction, then, refusal -> withdraw(transaction, refusal, then));
        } else {
            then.run();
        }
    }

    private void awaitClearance(Transaction transaction, Runnable then) {
        Upstream server = transaction.server;
        // It takes a snapshot, which would come too early for a SET TRANSACTION.
        boolean mayAsk = transaction.mode() == Entry.Mode.OLD
                && transaction.work.unchecked.contains(Unchecked.UNSETTLED_ROWS)
                && !replies.hasFailed()
                && !server.hasFailed();
        Answer unsettled = mayAsk ? UnsettledReadCheck.askInside(transaction) : null;
        transaction.work.unchecked.remove(Unchecked.UNSETTLED_ROWS);
        server.whenQuiet(() -> checkError(transaction, () -> {
            Diagnostic failure = unsettled == null ? null : unsettled.failure();
            if (unsettled != null && unsettled.isFalse()) {
                transaction.clearance.noteAllCleared();
            } else if (failure != null) {
                host.report(failure);
            }
            Runnable cleared = () -> {
                transaction.clearance.noteConfirmed();
                if (transaction.clearance.isAllInBothStores()) {
                    transaction.namedRows.noteAllSettled();
                }
                then.run();
            };
            transaction.clearance.await(cleared, refusal -> refuseUncleared(transaction, refusal, then));
        }));
    }

    /** The client may not see what the open transaction has read, so that runs again elsewhere, or fails. */
    public void refuseUncleared(Transaction transaction, Diagnostic refusal, Runnable then) {
        host.pause();
        Uncleared uncleared = new Uncleared(
                transaction, replies, () -> startsOver(true), then, why -> withdraw(transaction, why, then));
        if (transaction.stage != Stage.OPEN) {
            withdraw(transaction, refusal, then);
        } else if (refusal.equals(PortErrors.ONE_COPY)) {
            UnsettledReadCheck.ofTables(
                    transaction, () -> transaction.clearance.insist(then, uncleared::meet), uncleared::meet);
        } else {
            uncleared.meet(refusal);
        }
    }

    private void withdraw(Transaction transaction, Diagnostic refusal, Runnable then) {
        if (transaction.effects.areLikely()) {
            host.close(PortErrors.notUndone(refusal));
            return;
        }
        replies.withdrawResults();
        transaction.work.noteWithdrawn();
        host.forgetReplies();
        transaction.clearance.noteWithdrawn();
        host.report(refusal);
        host.pause();
        transaction.server.abandon();
        transaction.server.abort();
        transaction.server.whenQuiet(then);
    }

    private TransactionEnd ending(
            Transaction transaction, boolean completesQuery, Runnable skipped, Consumer<@Nullable String> ended) {
        TransactionEnd.Host told = new TransactionEnd.Host() {
            @Override
            public void ended(@Nullable String tag, boolean leftItsSettings) {
                if (leftItsSettings) {
                    carried.undo(transaction, () -> goOn(tag), host::close);
                } else {
                    carried.noteTransaction(transaction.work.changesSession());
                    goOn(tag);
                }
            }

            private void goOn(@Nullable String tag) {
                metrics.countTransaction(transaction.mode());
                open = null;
                block = Block.NONE;
                endReplay();
                ended.accept(tag);
            }

            @Override
            public void skipped() {
                transaction.stage = transaction.stage == Stage.SEALING ? Stage.OPEN : transaction.stage;
                skipped.run();
            }

            @Override
            public void failed(Diagnostic error) {
                host.report(error);
            }

            @Override
            public boolean startsOver() {
                return Transactions.this.startsOver(true);
            }

            @Override
            public boolean startsOverWatched() {
                nextIsWatched = canStartOver();
                if (nextIsWatched) {
                    startOver();
                }
                return nextIsWatched;
            }

            @Override
            public void close(Diagnostic why) {
                closeOnceReadsTell(why);
            }
        };
        return new TransactionEnd(loop, transaction, replies, told, block.isOpen(), completesQuery);
    }

    /** The session's server is gone. */
    public void lost(Upstream.Loss loss) {
        Diagnostic said = loss.lastWords();
        // Any other error is the server's verdict on this session, as for being idle too long.
        boolean mayGoOn = said == null || said.is(SqlState.ADMIN_SHUTDOWN);
        if (open != null && diedUncommitted(open, loss)) {
            open.stage = Stage.OPEN;
        }
        Stage stage = open == null ? Stage.ROLLED_BACK : open.stage;
        if (stage.isUncommitted()) {
            // Once only, since the transaction may be what brings the server down.
            boolean resends = mayGoOn && !hasLostServer && carried.anchorUnasked() == null;
            hasLostServer = true;
            unproven = open != null && open.effects.hasRun() ? open.effects : null;
            if (!resends || !startsOver(false)) {
                host.close(said == null ? PortErrors.STORE_LOST : said);
            }
        } else if (!stage.hasEnded()) {
            closeOnceReadsTell(
                    PortErrors.unknownOutcome(said == null ? "the connection to the store was lost" : said.message()));
        } else if (open == null) {
            lostBetweenTransactions(said, mayGoOn);
        }
    }

    private static boolean diedUncommitted(Transaction transaction, Upstream.Loss loss) {
        return transaction.stage == Stage.COMMITTING
                ? !transaction.work.hasRun() || loss.inClientsStatement()
                : transaction.stage == Stage.BARE && !transaction.work.hasRun();
    }

    /** The new store may not have noticed that a sealed transaction has lost its holder, and would let the client read past it. */
    private void closeOnceReadsTell(Diagnostic why) {
        Transaction transaction = open;
        if (transaction == null || transaction.stage != Stage.LANDING) {
            host.close(why);
            return;
        }
        transaction.giveUp();
        host.pause();
        loop.await(transaction.entry.outlastHolders(), _ -> host.close(why), _ -> host.close(why));
    }

    private void lostBetweenTransactions(@Nullable Diagnostic said, boolean mayGoOn) {
        if (said != null && (!mayGoOn || carried.anchorUnasked() != null)) {
            host.close(said);
        } else {
            // A transaction may have been waiting for its rollback, to run again.
            prepared.rewind(null);
            host.resume();
        }
    }

    public void close() {
        if (open != null) {
            open.giveUp();
        }
    }
}
