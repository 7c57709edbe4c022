package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.Wire;
import dev.switchback.pgwire.WireException;
import dev.switchback.router.sql.handoff.Carried;
import dev.switchback.router.sql.handoff.KeptStatement;
import dev.switchback.router.sql.handoff.Prepared;
import dev.switchback.router.sql.handoff.ServerSeat;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.text.Statement.Kind;
import dev.switchback.router.sql.transaction.CommitSearch;
import dev.switchback.router.sql.transaction.EarlyRows;
import dev.switchback.router.sql.transaction.OtherCopies;
import dev.switchback.router.sql.transaction.SessionParts;
import dev.switchback.router.sql.transaction.SyntaxCheck;
import dev.switchback.router.sql.transaction.Transaction;
import dev.switchback.router.sql.transaction.Transaction.Stage;
import dev.switchback.router.sql.transaction.Transactions;
import dev.switchback.router.sql.wire.ClientMessages;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves a client's messages and passes on the server's replies, one request at a time: a simple query, or all up to a Sync. */
final class Conversation implements Transactions.Host {
    private static final Pattern CHANGED_ROWS = Pattern.compile("(?:INSERT 0|UPDATE|DELETE|MERGE) [1-9]\\d*");

    private final ServerSeat seat;
    private final ClientMessages inbox;
    private final Replies replies;
    private final Prepared prepared;
    private final Carried carried;
    private final TypeNumbers types;
    private final SqlMetrics metrics;
    private final Transactions transactions;
    private final StandIn standIn;
    private final EarlyRows earlyRows;
    private final BooleanSupplier clientHasRoom;
    private final Consumer<@Nullable Diagnostic> close;

    private boolean paused = true;
    private boolean closed;
    private boolean midRequest;
    /** The client may be waiting for replies, though its request has not ended. */
    private boolean eager;

    private boolean hasNotice;
    private boolean copying;
    private boolean forwardsRest;
    private boolean midResult;
    private volatile boolean writesWhatStays;

    Conversation(Loop loop, SessionParts parts, BooleanSupplier clientHasRoom, Consumer<@Nullable Diagnostic> close) {
        this.seat = parts.seat();
        this.inbox = parts.inbox();
        this.replies = parts.replies();
        this.prepared = parts.prepared();
        this.carried = parts.carried();
        this.types = parts.types();
        this.metrics = parts.metrics();
        this.transactions = new Transactions(loop, parts, this);
        this.standIn = new StandIn(transactions, prepared, replies);
        this.earlyRows = new EarlyRows(seat, replies);
        this.clientHasRoom = clientHasRoom;
        this.close = close;
    }

    Transactions transactions() {
        return transactions;
    }

    /** Any thread may ask. */
    boolean writesWhatStays() {
        return writesWhatStays;
    }

    /** Whether the client has been told that it may send, and has sent nothing since. */
    boolean isBetweenRequests() {
        return !midRequest;
    }

    @Override
    public void pause() {
        paused = true;
    }

    @Override
    public void resume() {
        paused = false;
    }

    @Override
    public void forgetReplies() {
        copying = false;
        endResult();
    }

    @Override
    public void close(Diagnostic why) {
        close.accept(why);
    }

    void stop() {
        closed = true;
        transactions.close();
        earlyRows.endRequest();
    }

    /** Goes on until it has to wait for one of its peers. */
    void advance() {
        while (!closed && takeNext()) {}
        Transaction transaction = transactions.current();
        if (transaction != null) {
            transaction.clearance.askAhead();
        } else if (!midRequest) {
            replies.sendNotifications();
        }
        if (!closed && (eager || hasNotice || replies.isFull())) {
            show();
        }
    }

    /** Sends replies before their request has ended. */
    private void show() {
        Transaction transaction = transactions.current();
        if (transaction != null && OtherCopies.hasUncheckedError(transaction)) {
            // Otherwise the request's end is under way, and checks it.
            if (!paused && !inbox.isMidMessage()) {
                transactions.checkError(transaction, this::resumeEagerly);
            }
            return;
        }
        if (transaction != null && OtherCopies.hasUncheckedRows(transaction)) {
            replies.holdForChecks();
            if (!(eager || replies.isFull())
                    || !earlyRows.mayLeave(transaction, refusal -> refuseToShow(transaction, refusal))) {
                return;
            }
        }
        boolean isAwaited = eager || replies.isFull();
        if (transaction != null && isAwaited) {
            transaction.clearance.ask();
        }
        if (transaction == null || transaction.clearance.isClear()) {
            // A notice alone is not worth the chance to run the transaction again.
            if (isAwaited || !replies.holdsResult() || !replies.canRewind()) {
                replies.send(eager);
                hasNotice = false;
            }
        } else if (isAwaited) {
            transaction.clearance.refusal().ifPresent(refusal -> refuseToShow(transaction, refusal));
        }
    }

    /** Where the port itself waits for the server, what it goes on to do will meet the refusal too, if it can go on. */
    private void refuseToShow(Transaction transaction, Diagnostic refusal) {
        if (refusal.equals(PortErrors.ONE_COPY) && replies.isFull() && replies.holdMore() && !eager) {
            return;
        }
        if (!paused && !inbox.isMidMessage() && !replies.isMidMessage()) {
            transactions.refuseUncleared(transaction, refusal, this::resumeEagerly);
        } else if (!paused || copying || replies.isFull()) {
            close(transaction.stage.isUncommitted() ? refusal : PortErrors.unknownOutcome(refusal.message()));
        }
    }

    private boolean takeNext() {
        Upstream server = seat.server();
        if (server != null && !server.hasRoom()) {
            return false;
        }
        if (inbox.isMidMessage()) {
            Part part = inbox.nextPart();
            if (part != null && forwardsRest && server != null) {
                server.forwardRest(part);
            }
            return part != null;
        }
        if (copying && server != null) {
            return takeCopyData(server);
        }
        if (replies.isFull()) {
            show();
        }
        Message message = paused || closed || replies.isFull() || !clientHasRoom.getAsBoolean() ? null : inbox.next();
        if (message != null) {
            midRequest = true;
            take(message);
        }
        return message != null;
    }

    private boolean takeCopyData(Upstream server) {
        Message message = inbox.nextFromClient();
        if (message == null) {
            return false;
        }
        switch (message.type()) {
            case Frontend.COPY_DATA -> sendAsItIs(message, server);
            case Frontend.COPY_DONE, Frontend.COPY_FAIL -> {
                sendAsItIs(message, server);
                server.hurry();
                copying = eager = false;
            }
            // A server ignores these too.
            case Frontend.FLUSH, Frontend.SYNC -> {}
            case Frontend.TERMINATE -> close.accept(null);
            default -> throw WireException.malformed("unexpected message type " + message.type() + " during COPY");
        }
        return true;
    }

    private void sendAsItIs(Message message, Upstream server) {
        transactions.endReplay();
        accept(message, true);
        server.forward(message.bytes(), message.isWhole(), null);
    }

    private void accept(Message message, boolean isForwarded) {
        inbox.accept(message);
        forwardsRest = isForwarded;
        if (!inbox.hasReplay()) {
            prepared.endReplay();
        }
        if (message.type() == Frontend.FUNCTION_CALL) {
            inbox.endQueryNext();
        }
    }

    private void take(Message message) {
        char type = message.type();
        if (type == Frontend.TERMINATE) {
            close.accept(null);
        } else if (waitsAtGate(message)
                || ((type == Frontend.SYNC || type == Frontend.FLUSH) && transactions.awaitsBegin())) {
            inbox.giveBack(message);
        } else if (type == Frontend.SYNC) {
            accept(message, false);
            pause();
            eager = false;
            transactions.endRequest(message.endsQuery(), this::ready);
        } else if (replies.hasFailed() || "dcf".indexOf(type) >= 0) {
            accept(message, false);
        } else if (type == Frontend.FLUSH) {
            accept(message, false);
            flush();
        } else {
            serve(message, prepared.statementOf(message));
        }
    }

    private void flush() {
        Transaction transaction = transactions.current();
        if (transaction != null && transactions.hasOnlyPrepared()) {
            // asyncpg sends no Sync until the statement is used, which may be never.
            pause();
            transactions.rollBack(transaction, this::resumeEagerly);
            return;
        }
        if (transaction == null) {
            eager = true;
            return;
        }
        transaction.server.hurry();
        pause();
        eager = false;
        transactions.checkMidway(transaction, this::resumeEagerly);
    }

    private void resumeEagerly() {
        eager = true;
        resume();
    }

    /** What is too large to keep cannot be sent again, so it is not sent before the gate has been passed. */
    private boolean waitsAtGate(Message message) {
        Transaction transaction = transactions.current();
        if (transaction == null || transaction.stage != Stage.OPEN || !inbox.hasReplay() || inbox.fitsReplay(message)) {
            return false;
        }
        pause();
        // With something of the client's due, a cancel is passed on.
        transaction.server.inTurn(() -> {}, null);
        transaction.server.whenQuiet(() -> {
            transactions.endReplay();
            resume();
        });
        return true;
    }

    private void serve(Message message, Statement statement) {
        boolean runs = runs(message);
        boolean worksInFailedBlock = statement.kind().endsBlock()
                || statement.kind() == Kind.SCRIPT
                || (statement.kind().isControl() && message.type() == Frontend.DESCRIBE);
        boolean isOurs = statement.kind().isControl() || (runs && prepared.dropsUnsent(statement));
        Upstream server = seat.server();
        Transaction open = transactions.current();
        Entry entry = open == null ? seat.entry() : open.entry;
        if (message.type() == Frontend.CLOSE && open == null) {
            standIn.close(message, statement, server);
        } else if (!worksInFailedBlock
                && (transactions.block().hasFailed() || (isOurs && server != null && server.hasFailed()))) {
            accept(message, false);
            transactions.refuse(PortErrors.IN_FAILED_BLOCK);
        } else if (message.piece() != null && transactions.takesModes(statement)) {
            accept(message, false);
            prepared.note(message, statement, false);
        } else if (runs
                && statement.isAboutSavepoint()
                && !transactions.block().isOpen()
                && !(message.isOnlyPiece() && statement.kind() == Kind.SETUP)) {
            // The server would take it, in the block that the port has begun.
            accept(message, false);
            transactions.refuse(PortErrors.onlyInBlocks(statement.tag()));
        } else if (isOurs) {
            accept(message, false);
            standIn.answer(message, statement);
        } else if (server == null || entry == null) {
            inbox.giveBack(message);
            findStore();
        } else if (statement.kind() == Kind.SCRIPT) {
            accept(message, false);
            pause();
            SyntaxCheck.run(message.textAt(message.body()), server, open, mistake -> {
                mistake.ifPresent(transactions::refuse);
                resume();
            });
        } else if (transactions.awaitsLeaveToResend(server) || transactions.awaitsDefaultModes(server, entry)) {
            inbox.giveBack(message);
        } else {
            Transaction transaction = transactions.openFor(statement, message.isOnlyPiece(), server, entry);
            if (waitsAtGate(message)
                    || waitsForStatement(message, statement, transaction)
                    || waitsToBePlaced(message, statement, transaction)) {
                inbox.giveBack(message);
                return;
            }
            accept(message, true);
            if (runs || message.type() == Frontend.BIND) {
                transaction.work.noteBound();
                if (transaction.stage == Stage.OPEN && statement.kind().mayTouchRows()) {
                    transaction.standbys.askAhead(!statement.onlyCounts(), this::report);
                }
            }
            noteEffects(message, statement, transaction);
            transaction.namedRows.note(message, prepared);
            prepared.forward(message, statement, transaction);
            if (runs) {
                sent(message, statement, transaction);
            }
        }
    }

    private boolean waitsToBePlaced(Message message, Statement statement, Transaction transaction) {
        if (statement.kind() != Kind.OTHER
                || !(message.isOnlyPiece() || message.type() == Frontend.BIND)
                || !transactions.hasOnlyPrepared()) {
            return false;
        }
        boolean standardStrings = !"off".equals(transaction.server.parameters().get("standard_conforming_strings"));
        return Optional.ofNullable(prepared.textOf(message))
                .flatMap(sql -> CommitSearch.of(sql, standardStrings))
                .filter(search -> transactions.awaitsPlacing(search, transaction))
                .isPresent();
    }

    /** One that an earlier server prepared is not used until this one has shown that it is the same. */
    private boolean waitsForStatement(Message message, Statement statement, Transaction transaction) {
        KeptStatement lacked = prepared.lackedFor(message, statement);
        if (lacked == null) {
            return false;
        }
        pause();
        prepared.bring(lacked, transaction, hasChanged -> {
            resume();
            if (hasChanged) {
                report(PortErrors.RESULT_CHANGED);
                transaction.server.abort();
                transaction.server.hurry();
            }
        });
        return true;
    }

    private void endResult() {
        midResult = false;
        types.rows().endResult();
    }

    private void noteEffects(Message message, Statement statement, Transaction transaction) {
        boolean hasText = message.type() == Frontend.QUERY || message.type() == Frontend.BIND;
        if (hasText || message.type() == Frontend.FUNCTION_CALL) {
            CharSequence text = hasText ? prepared.textOf(message) : null;
            transaction.effects.note(statement, text, carried.isChangedBy(statement), inbox.hasReplay());
            if (text != null) {
                transaction.work.noteCursors(statement, text);
            }
        }
    }

    private static boolean runs(Message message) {
        char type = message.type();
        return type == Frontend.QUERY || type == Frontend.EXECUTE || type == Frontend.FUNCTION_CALL;
    }

    private void findStore() {
        pause();
        long began = System.nanoTime();
        seat.find(
                false,
                () -> {
                    metrics.recordWait(System.nanoTime() - began);
                    resume();
                },
                why -> {
                    transactions.refuse(why);
                    resume();
                });
    }

    private void sent(Message message, Statement statement, Transaction transaction) {
        Kind kind = statement.kind();
        Upstream server = transaction.server;
        transaction.work.note(statement, carried.clues(), carried.isChangedBy(statement));
        transaction.savepoints.noteSent(statement.savepoints());
        server.hasOwnSettings |= transaction.work.changesSession();
        server.readsCommitted &= !transaction.work.changesSession();
        if (kind.mayTouchRows()) {
            transaction.clearance.noteSource(
                    statement.onlyMovesCursors() && !transactions.block().isOpen());
            transaction.clearance.noteSent(kind == Kind.READ || transaction.stage == Stage.BARE);
        }
        if (transaction.stage == Stage.BARE) {
            transactions.endBare(transaction, this::resume);
        } else if (message.type() == Frontend.QUERY && (kind == Kind.COPY || inbox.hasMorePieces())) {
            // An error in a simple query skips nothing that was sent behind it.
            pause();
            server.whenQuiet(this::resume);
        } else if (kind == Kind.COPY) {
            pause();
            server.hurry();
            server.inTurn(this::resume, this::resume);
        }
    }

    void replied(Part reply) {
        Transaction transaction = transactions.current();
        switch (reply.type()) {
            case Backend.NOTICE -> {
                if (transaction != null && transaction.notes.take(Diagnostic.read(reply.body()))) {
                    return;
                }
                hasNotice = true;
            }
            case Backend.ROW_DESCRIPTION, Backend.PARAMETER_DESCRIPTION -> {
                types.toClient(reply.type(), reply.body());
            }
            case Backend.DATA_ROW, Backend.COPY_DATA, Backend.FUNCTION_RESULT -> {
                if (!midResult && transaction != null && transaction.work.hasRun()) {
                    transaction.work.noteRows();
                    transaction.clearance.noteResult();
                } else if (transaction != null && reply.isFirst()) {
                    noteLaterRow(transaction);
                }
                midResult = true;
            }
            case Backend.COMMAND_COMPLETE, Backend.PORTAL_SUSPENDED -> completed(reply, transaction);
            case Backend.COPY_IN -> copying = eager = true;
            default -> {}
        }
        Part shown = types.rows().toClient(reply);
        if (shown != null) {
            replies.add(shown);
        }
    }

    private void noteLaterRow(Transaction transaction) {
        if (transaction.server.namesStandbys && transaction.mayReadLaterCommits()) {
            replies.holdForChecks();
            transaction.clearance.noteLaterRow();
        }
    }

    private void completed(Part reply, @Nullable Transaction transaction) {
        String tag = reply.type() == Backend.COMMAND_COMPLETE ? Wire.readText(reply.body()) : "";
        if (transaction != null) {
            transaction.savepoints.noteCompleted(tag);
            if (transaction.entry.mode() != Entry.Mode.ALONE
                    && CHANGED_ROWS.matcher(tag).matches()) {
                transaction.work.noteChangedRows();
                writesWhatStays = writesWhatStays || transaction.entry.isLeftBehind();
            }
        }
        if (tag.equals("DISCARD ALL")) {
            carried.clues().noteAllDiscarded();
        }
        if (transaction != null && !midResult && transaction.work.hasRun()) {
            // That there is no row tells as much as a row does.
            if (tag.equals("SELECT 0") || tag.equals("FETCH 0") || tag.equals("COPY 0")) {
                transaction.work.noteRows();
                transaction.clearance.noteResult();
            } else {
                transaction.clearance.noteCount();
            }
        }
        endResult();
    }

    /** An error of the client's statement. */
    void failed(Diagnostic error) {
        copying = false;
        endResult();
        if (!transactions.takes(error)) {
            Transaction transaction = transactions.current();
            if (transaction != null) {
                transaction.savepoints.noteFailed();
            }
            if (transaction != null && transaction.work.hasRun()) {
                OtherCopies.noteError(transaction, replies, error);
                transaction.clearance.noteResult();
            }
            report(error);
        }
    }

    @Override
    public void report(Diagnostic error) {
        boolean asksForRetry = error.is(PortErrors.NOT_AUTHORITY) || error.is(SqlState.SERIALIZATION_FAILURE);
        if (asksForRetry) {
            seat.forgetEntry(false);
        }
        Transaction open = transactions.current();
        // Any other statement's error has the server skip the commit that was sent behind it.
        replies.fail(asksForRetry && open != null && open.stage == Stage.BARE ? open.inViewOfCommits(error) : error);
        // A server sends an error at once. If the request's end has come already, that will send it.
        eager = !paused;
    }

    void ready() {
        Upstream server = seat.server();
        replies.ready(transactions.status(), server == null ? replies.toldParameters() : server.parameters());
        transactions.noteRequestOver();
        earlyRows.endRequest();
        midRequest = midResult = eager = hasNotice = false;
        if (!transactions.block().isOpen()) {
            prepared.noteNoTransaction();
        }
        resume();
    }
}
