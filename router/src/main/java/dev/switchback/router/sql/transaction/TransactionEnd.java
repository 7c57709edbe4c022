package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.Neighbourhood.Evidence;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.transaction.Transaction.Stage;
import dev.switchback.router.sql.transaction.Work.Effect;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.StandbyConfirmer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits or rolls back one transaction, and waits for all that must come before its client hears of that. */
public final class TransactionEnd {
    public static final String COMMIT = "COMMIT";
    public static final String ROLLBACK = "ROLLBACK";

    private static final String SHUTS_READERS_OUT = SqlFile.named("shuts_readers_out.sql");

    interface Host {
        /** The tag is null if there was an error. One that was prepared and then rolled back has left its settings in the session. */
        void ended(@Nullable String tag, boolean leftItsSettings);

        /** An earlier error of the request had it skipped, so the transaction is still open. */
        void skipped();

        /** An error has come, which may say that the store must be entered again. */
        void failed(Diagnostic error);

        /** Says whether the transaction has been taken back, to run again where the authority now is. */
        boolean startsOver();

        /** Says whether it has been taken back, to run again for an {@link UnsettledReadCheck}. */
        boolean startsOverWatched();

        void close(Diagnostic why);
    }

    private final Loop loop;
    private final Transaction transaction;
    private final Upstream server;
    private final Replies replies;
    private final Host host;
    private final boolean inBlock;
    private final boolean completesQuery;
    private @Nullable Answer wrote;
    private @Nullable Answer writer;
    private @Nullable Answer defaultLevel;
    private @Nullable Diagnostic lastWords;
    private boolean mayHaveHadEffect;
    private boolean leftItsSettings;

    /**
     * @param inBlock the client began the transaction itself
     * @param completesQuery the last statement of a simple query is not complete unless this commits
     */
    TransactionEnd(
            Loop loop, Transaction transaction, Replies replies, Host host, boolean inBlock, boolean completesQuery) {
        this.loop = loop;
        this.transaction = transaction;
        this.server = transaction.server;
        this.replies = replies;
        this.host = host;
        this.inBlock = inBlock;
        this.completesQuery = completesQuery;
    }

    void commit() {
        OtherCopies.check(transaction, replies, this::commitByMode, host::skipped, this::refuseUncleared);
    }

    /** The client's own ROLLBACK, which may follow a read in its request. */
    void rollBackAsAsked() {
        RewrittenTables rewritten =
                new RewrittenTables(transaction, replies, this::rollBack, host::skipped, this::refuseUncleared);
        OtherCopies.check(transaction, replies, rewritten::check, host::skipped, this::refuseUncleared);
    }

    private void commitByMode() {
        if (transaction.mode() == Entry.Mode.NEW) {
            new Holder(loop, transaction, this).commit();
            return;
        }
        if (transaction.mode() != Entry.Mode.OLD || !transaction.work.hasRun() || transaction.isWatched()) {
            commitIfLinksAllow();
        } else if (inBlock || transaction.work.mayHave(Effect.WRITE)) {
            afterStatements(this::clearUnlessItSettles);
        } else if (transaction.work.mayHave(Effect.CALL) || transaction.work.changesSession() || server.hidesCalls) {
            clearBeforeCommit();
        } else {
            commitIfLinksAllow();
        }
    }

    /** A commit that changed no row may still notify or keep a setting, so a refusal after it could not say "no effect". */
    private void clearUnlessItSettles() {
        transaction.clearance.requireAll();
        if (transaction.notes.isEmpty() && !transaction.clearance.isInBothStores()) {
            clearBeforeCommit();
        } else {
            commitIfLinksAllow();
        }
    }

    private void clearBeforeCommit() {
        Answer unsettled = server.run(transaction.entry.unsettledSql());
        Answer met = UnsettledReadCheck.beforeCommit(transaction);
        afterStatements(() -> {
            Diagnostic failure = unsettled.failure() == null ? met.failure() : unsettled.failure();
            if (failure != null) {
                refuse(failure);
                return;
            }
            if (unsettled.isFalse() || met.isFalse(1)) {
                transaction.clearance.noteAllCleared();
            }
            if (transaction.notes.isEmpty()) {
                transaction.clearance.requireAll();
                commitOnceCleared(!met.isFalse());
            } else {
                commitIfLinksAllow();
            }
        });
    }

    /** An agent reads the writes that it settles from their tables. So one that shuts readers out commits first, and waits afterwards. */
    private void commitOnceCleared(boolean hasId) {
        Runnable await = () -> transaction.clearance.await(this::sendCommit, this::checkReadsBeforeCommit);
        if (!hasId || transaction.clearance.isInBothStores()) {
            await.run();
            return;
        }
        Answer shutsOut = server.run(SHUTS_READERS_OUT);
        server.whenQuiet(() -> {
            Diagnostic failure = shutsOut.failure();
            if (failure != null) {
                refuse(failure);
            } else if (shutsOut.isFalse()) {
                await.run();
            } else {
                sendCommit();
            }
        });
    }

    private void checkReadsBeforeCommit(Diagnostic refusal) {
        if (!refusal.equals(PortErrors.ONE_COPY)) {
            refuseUncleared(refusal);
            return;
        }
        // A question that was cancelled has failed the transaction, and its COMMIT would give no error.
        Runnable commit = () -> {
            if (server.status() == Backend.FAILED) {
                refuseUncleared(refusal);
            } else {
                sendCommit();
            }
        };
        UnsettledReadCheck.ofTables(
                transaction,
                () -> {
                    if (transaction.clearance.isInBothStores()) {
                        commit.run();
                        return;
                    }
                    Runnable insist = () -> transaction.clearance.insist(commit, this::refuseUncleared);
                    if (inBlock) {
                        insist.run();
                    } else {
                        UnsettledReadCheck.askIfRepeatable(
                                transaction, repeatable -> (repeatable ? commit : insist).run());
                    }
                },
                _ -> refuseUncleared(refusal));
    }

    private void commitIfLinksAllow() {
        boolean expectsNotes = transaction.mode() == Entry.Mode.OLD && transaction.work.mayHave(Effect.WRITE);
        if (!expectsNotes && transaction.notes.isEmpty()) {
            // Nothing has to come between the statements and their commit, so it goes in the same packet.
            sendCommit();
            return;
        }
        afterStatements(() -> {
            if (transaction.notes.isEmpty() || server.status() == Backend.FAILED) {
                sendCommit();
            } else {
                loop.await(
                        transaction.entry.mayCommit(transaction.notes.ofWrites()),
                        _ -> transaction.unlessGivenUp(this::sendCommit),
                        failure -> transaction.unlessGivenUp(() -> refuse(PortErrors.of(failure))));
            }
        });
    }

    /** Once the server is quiet, unless one of the client's statements has failed. */
    void afterStatements(Runnable then) {
        server.whenQuiet(() -> {
            if (replies.hasFailed()) {
                host.skipped();
            } else {
                then.run();
            }
        });
    }

    /** For a transaction that needs no word of the other store's first. */
    void sendCommit() {
        List<Answer> steps = new ArrayList<>(3);
        // A block's statements have been answered by now.
        boolean isSettled = inBlock && !server.owesReply() && transaction.clearance.isAllInBothStores();
        boolean mayHaveRead = transaction.notes.isEmpty() && transaction.work.hasRun() && !isSettled;
        if (transaction.mode() == Entry.Mode.OLD && mayHaveRead) {
            wrote = UnsettledReadCheck.beforeCommit(transaction);
            steps.add(wrote);
        }
        boolean mayHaveOwnLevel = server.hasOwnSettings && !server.readsCommitted;
        String before = transaction.entry.beforeCommitSql(
                inBlock
                        || mayHaveOwnLevel
                        || server.namesStandbys
                        || transaction.work.mayHave(Effect.MORE_THAN_QUERIES),
                transaction.work.mayHave(Effect.NOTIFICATION));
        if (before != null) {
            writer = server.run(before);
            steps.add(writer);
        }
        if (!inBlock && mayHaveOwnLevel && !transaction.work.changesSession()) {
            defaultLevel = server.run("SHOW default_transaction_isolation");
            steps.add(defaultLevel);
        }
        end(COMMIT, steps, mayHaveRead && !UnsettledReadCheck.isAskedBeforeCommit(transaction));
    }

    void rollBack() {
        end(ROLLBACK, new ArrayList<>(1), true);
    }

    private void end(String verb, List<Answer> steps, boolean asksAfterwards) {
        transaction.stage = verb.equals(COMMIT) ? Stage.COMMITTING : Stage.OPEN;
        Answer ended = withNotices(verb.equals(COMMIT) ? runCommit() : server.run(verb));
        steps.add(ended);
        if (verb.equals(ROLLBACK)) {
            transaction.standbys.askAfterwards();
        }
        boolean readsAtCommit = verb.equals(COMMIT)
                && transaction.mode() == Entry.Mode.OLD
                && transaction.work.mayHave(Effect.READ_AT_COMMIT);
        Answer unsettled = asksAfterwards || readsAtCommit ? askIfUnsettled() : null;
        server.whenQuiet(() -> {
            if (server.status() != Backend.IDLE) {
                transaction.stage = Stage.OPEN;
                // A ROLLBACK that fails would only fail again.
                steps.stream()
                        .map(Answer::failure)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .ifPresentOrElse(verb.equals(COMMIT) ? this::refuse : host::close, host::skipped);
                return;
            }
            server.readsCommitted |= defaultLevel != null && defaultLevel.text().endsWith("committed");
            Diagnostic failure = ended.failure();
            if (failure != null) {
                transaction.clearance.noteResult();
                report(failure);
            } else if (readsAtCommit && (unsettled == null || !unsettled.isFalse())) {
                transaction.clearance.noteResult();
            } else if ((unsettled != null && unsettled.isFalse())
                    || (verb.equals(COMMIT) && transaction.notes.isEmpty() && wrote != null && wrote.isFalse(1))) {
                transaction.clearance.noteAllCleared();
            }
            if (transaction.notes.standbysMayLackIt()
                    && writer != null
                    && !writer.text().isEmpty()) {
                // Everyone sees the commit already, and only this session has heard that a failover may lose it.
                server.run(transaction.entry.doubtSql(Long.parseLong(writer.text())));
            }
            server.whenQuiet(() -> ended(ended.tag()));
        });
    }

    /** Standbys may have been named since the request began. See {@link Entry.Standbys#checkingType}. */
    private Answer runCommit() {
        int type = transaction.entry.standbys().checkingType();
        return writer == null && type != 0 && transaction.work.hasRun()
                ? server.runCheckedBy(type, COMMIT)
                : server.run(COMMIT);
    }

    private @Nullable Answer askIfUnsettled() {
        return transaction.mode() == Entry.Mode.OLD && transaction.work.hasRun()
                ? server.run(transaction.entry.unsettledSql())
                : null;
    }

    /** For the port's statements that fire the client's deferred triggers. */
    Answer withNotices(Answer answer) {
        return answer.onNotice(this::notice);
    }

    void notice(Diagnostic notice) {
        if (transaction.notes.take(notice)) {
            return;
        }
        if (completesQuery) {
            replies.noticeBeforeCompletion(notice);
        } else {
            replies.notice(notice);
        }
    }

    /** Rolls back instead of committing. The server is quiet. */
    void refuse(Diagnostic why) {
        // The COMMIT of a block that has failed is a ROLLBACK, and no error.
        if (!why.is(SqlState.IN_FAILED_SQL_TRANSACTION)) {
            transaction.clearance.noteResult();
            report(why);
        }
        if (server.status() == Backend.IDLE) {
            ended(null);
        } else {
            rollBack();
        }
    }

    /** Rolls back, since the client may not see what it read. The server is quiet. */
    void refuseUncleared(Diagnostic why) {
        Consumer<Diagnostic> withdrawn = refusal -> withdrawUndone(refusal, this::rollBack);
        new Uncleared(transaction, replies, host::startsOver, this::sendCommit, withdrawn).meet(why);
    }

    /** The refusal says that the request had no effect. */
    private void withdrawUndone(Diagnostic refusal, Runnable then) {
        if (transaction.effects.areLikely()) {
            host.close(PortErrors.notUndone(refusal));
        } else {
            withdraw(refusal);
            then.run();
        }
    }

    private void withdraw(Diagnostic why) {
        boolean hasCommitted = !transaction.stage.isUncommitted() && transaction.stage != Stage.ROLLED_BACK;
        server.hasUnclearedCommit |= hasCommitted;
        if (hasCommitted && transaction.work.mayHave(Effect.HELD_CURSOR)) {
            // A FETCH uses no table, so nothing could tell later that its rows may not be shown.
            lastWords = why.is(SqlState.SERIALIZATION_FAILURE) ? PortErrors.notUndone(why) : why;
        }
        replies.withdrawResults();
        transaction.work.noteWithdrawn();
        transaction.clearance.noteWithdrawn();
        if (lastWords == null) {
            report(why);
        }
    }

    void report(Diagnostic error) {
        if (completesQuery) {
            replies.withdrawCompletion();
        }
        host.failed(error);
    }

    void noteSettingsLeft() {
        leftItsSettings = true;
    }

    void closeUnknown(String why) {
        host.close(PortErrors.unknownOutcome(why));
    }

    /**
     * Whatever its error, a statement that ran in no block may have committed part of its work, and its session may not have heard that the
     * wait for a standby was cancelled. So one more commit follows, whose wait covers those. The server is quiet.
     */
    void followBlockless(Blockless leave) {
        Answer before = leave.before();
        List<Answer> steps = new ArrayList<>(4);
        steps.add(server.run("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE"));
        String confirms = transaction.notes.standbysMayLackIt() ? null : transaction.entry.beforeCommitSql(true, false);
        if (confirms != null) {
            if (leave.isProcedure()) {
                steps.add(server.run(StandbyConfirmer.WAITS_FOR_STANDBYS));
            }
            steps.add(server.run(confirms));
        }
        String askNeighbours =
                leave.isProcedure() ? transaction.entry.neighbours().readSql() : null;
        Answer neighbours = askNeighbours == null ? null : server.run(askNeighbours);
        if (neighbours != null) {
            steps.add(neighbours);
        }
        Entry.AroundProcedure around = transaction.entry.aroundProcedure();
        if (around != null && before != null) {
            steps.add(server.run(around.after(), before.text()).onNotice(transaction.notes::take));
        }
        steps.add(server.run(COMMIT).onNotice(transaction.notes::take));
        server.whenQuiet(() -> {
            steps.stream()
                    .map(Answer::failure)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresent(failure -> withdraw(PortErrors.unknownOutcome(failure.message())));
            if (server.status() != Backend.IDLE) {
                server.run(ROLLBACK);
            }
            server.whenQuiet(() -> {
                if (neighbours == null || !neighbours.succeeded()) {
                    ended(COMMIT);
                    return;
                }
                OtherCopies.vouch(transaction, neighbours, Evidence.NONE, () -> ended(COMMIT), _ -> {
                    withdraw(OtherCopies.COMMITTED_UNCHECKED);
                    ended(COMMIT);
                });
            });
        });
    }

    /** The server is done with the transaction. */
    void ended(@Nullable String tag) {
        boolean committed = COMMIT.equals(tag);
        transaction.stage = committed ? Stage.COMMITTED : Stage.ROLLED_BACK;
        transaction.clearance.requireAll();
        if (committed && transaction.notes.standbysMayLackIt()) {
            withdraw(PortErrors.unknownOutcome("its wait for a synchronous standby was cancelled"));
        } else if (committed) {
            transaction.clearance.noteConfirmed();
        }
        if (!committed || transaction.notes.isEmpty()) {
            awaitClearance(tag);
            return;
        }
        loop.await(
                transaction.entry.settle(transaction.notes.ofWrites(), transaction.clearance.holdsNoRow()),
                _ -> {
                    if (transaction.mode() == Entry.Mode.OLD) {
                        transaction.clearance.noteAllCleared();
                    }
                    awaitClearance(tag);
                },
                failure -> {
                    withdraw(PortErrors.unknownOutcome(PortErrors.of(failure).message()));
                    finish(null);
                });
    }

    private void awaitClearance(@Nullable String tag) {
        transaction.clearance.await(() -> finish(tag), refusal -> {
            if (refusal.equals(PortErrors.ONE_COPY)) {
                checkReads(tag);
            } else {
                refuseResults(tag, refusal);
            }
        });
    }

    private void checkReads(@Nullable String tag) {
        Stage ending = transaction.stage;
        Runnable insist = () -> {
            transaction.stage = ending;
            transaction.clearance.insist(() -> finish(tag), refusal -> refuseResults(tag, refusal));
        };
        if (inBlock || !COMMIT.equals(tag) || !wroteNothing() || !server.isConnected()) {
            insist.run();
        } else if (transaction.isWatched()) {
            // So that the server's loss is met as in an open transaction.
            transaction.stage = Stage.OPEN;
            UnsettledReadCheck.ofRows(transaction, insist);
        } else {
            // So that the server's loss neither goes unnoticed nor has it sent again.
            transaction.stage = Stage.COMMITTING;
            UnsettledReadCheck.askIfRepeatable(transaction, repeatable -> {
                mayHaveHadEffect = !repeatable;
                server.hidesCalls |= !repeatable;
                if (!repeatable || !host.startsOverWatched()) {
                    insist.run();
                }
            });
        }
    }

    private boolean wroteNothing() {
        return wrote != null && wrote.isFalse();
    }

    private void refuseResults(@Nullable String tag, Diagnostic refusal) {
        if (COMMIT.equals(tag) && (mayHaveHadEffect || !wroteNothing())) {
            // It may have written tables that do not move, or notified, so it must not be tried again blindly.
            withdraw(PortErrors.unknownOutcome(refusal.message()));
            finish(null);
        } else if (ROLLBACK.equals(tag) && !replies.holdsResult()) {
            // Only counts of rows were left to clear, and nothing has come of those.
            transaction.clearance.noteWithdrawn();
            finish(tag);
        } else {
            withdrawUndone(refusal, () -> finish(null));
        }
    }

    private void finish(@Nullable String tag) {
        Diagnostic why = lastWords;
        if (why != null) {
            transaction.unlessGivenUp(() -> host.close(why));
            return;
        }
        transaction.unlessGivenUp(() -> host.ended(replies.hasFailed() ? null : tag, leftItsSettings));
    }
}
