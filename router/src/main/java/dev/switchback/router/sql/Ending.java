package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Transaction.Stage;
import dev.switchback.router.sql.Upstream.Slot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits or rolls back one transaction, and waits for all that must come before its client hears of that. */
final class Ending {
    static final String COMMIT = "COMMIT";
    static final String ROLLBACK = "ROLLBACK";

    /** A wait for reads to settle gives way to a readmit, which an ended transaction no longer holds up. */
    private static final int TRIES_AFTER_END = 3;

    interface Host {
        /** @param tag null if there was an error */
        void ended(@Nullable String tag);

        /** An earlier error of the request had it skipped, so the transaction is still open. */
        void skipped();

        /** An error has come, which may say that the store must be entered again. */
        void failed(Diagnostic error);

        /** Says whether the transaction has been taken back, to run again where the authority now is. */
        boolean startsOver();

        void close(Diagnostic why);
    }

    private final Loop loop;
    private final Transaction transaction;
    private final Upstream server;
    private final Replies replies;
    private final Host host;
    private final boolean inBlock;
    private final boolean completesQuery;

    /**
     * @param inBlock the client began the transaction itself
     * @param completesQuery the last statement of a simple query is not complete unless this commits
     */
    Ending(Loop loop, Transaction transaction, Replies replies, Host host, boolean inBlock, boolean completesQuery) {
        this.loop = loop;
        this.transaction = transaction;
        this.server = transaction.server;
        this.replies = replies;
        this.host = host;
        this.inBlock = inBlock;
        this.completesQuery = completesQuery;
    }

    void commit() {
        if (transaction.mode() == Entry.Mode.NEW) {
            new Holder(loop, transaction, this).commit();
            return;
        }
        boolean expectsNotes = transaction.mode() == Entry.Mode.OLD && transaction.mayHaveWritten;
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
                        transaction.entry.mayCommit(List.copyOf(transaction.notes)),
                        _ -> unlessGivenUp(this::sendCommit),
                        failure -> unlessGivenUp(() -> refuse(Errors.of(failure))));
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

    private void unlessGivenUp(Runnable then) {
        if (!transaction.isGivenUp()) {
            then.run();
        }
    }

    /** For a transaction that needs no word of the other store's first. */
    void sendCommit() {
        String before = transaction.entry.beforeCommitSql(inBlock);
        if (before == null) {
            end(COMMIT, new Answer());
        } else {
            end(COMMIT, server.run(Slot.BEFORE_COMMIT, before));
        }
    }

    void rollBack() {
        end(ROLLBACK, new Answer());
    }

    private void end(String verb, Answer readied) {
        transaction.stage = verb.equals(COMMIT) ? Stage.COMMITTING : Stage.OPEN;
        Answer ended = withNotices(server.run(verb.equals(COMMIT) ? Slot.COMMIT : Slot.OTHER, verb));
        Answer unsettled = transaction.notes.isEmpty() || verb.equals(ROLLBACK) ? askIfUnsettled() : null;
        server.whenQuiet(() -> {
            if (server.status() != Backend.IDLE) {
                transaction.stage = Stage.OPEN;
                if ((readied.failure() == null ? ended : readied).failure() instanceof Diagnostic failure) {
                    refuse(failure);
                } else {
                    host.skipped();
                }
                return;
            }
            if (ended.failure() instanceof Diagnostic failure) {
                transaction.clearance.noteResult();
                report(failure);
            } else if (unsettled != null && unsettled.isFalse()) {
                transaction.clearance.noteAllCleared();
            }
            ended(ended.tag());
        });
    }

    private @Nullable Answer askIfUnsettled() {
        return transaction.mode() == Entry.Mode.OLD && transaction.hasRun
                ? server.run(Slot.UNSETTLED, transaction.entry.unsettledSql())
                : null;
    }

    /** For the port's statements that fire the client's deferred triggers. */
    Answer withNotices(Answer answer) {
        return answer.onNotice(notice -> {
            if (transaction.take(notice)) {
                return;
            }
            if (completesQuery) {
                replies.noticeBeforeCompletion(notice);
            } else {
                replies.notice(notice);
            }
        });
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
        if (!host.startsOver()) {
            withdraw(why);
            rollBack();
        }
    }

    private void withdraw(Diagnostic why) {
        replies.withdrawResults();
        transaction.clearance.noteWithdrawn();
        report(why);
    }

    void report(Diagnostic error) {
        if (completesQuery) {
            replies.withdrawCompletion();
        }
        host.failed(error);
    }

    void closeUnknown(String why) {
        host.close(Errors.unknownOutcome(why));
    }

    /** The server is done with the transaction. */
    void ended(@Nullable String tag) {
        boolean committed = COMMIT.equals(tag);
        transaction.stage = Stage.ENDED;
        transaction.clearance.requireAll();
        if (committed && transaction.standbysMayLackIt) {
            report(Errors.unknownOutcome("its wait for a synchronous standby was cancelled"));
        }
        if (!committed || transaction.notes.isEmpty()) {
            awaitClearance(tag, TRIES_AFTER_END);
            return;
        }
        loop.await(
                transaction.entry.settle(List.copyOf(transaction.notes)),
                _ -> {
                    if (transaction.mode() == Entry.Mode.OLD) {
                        transaction.clearance.noteAllCleared();
                    }
                    awaitClearance(tag, TRIES_AFTER_END);
                },
                failure -> {
                    withdraw(Errors.unknownOutcome(Errors.of(failure).message()));
                    finish(null);
                });
    }

    private void awaitClearance(@Nullable String tag, int triesLeft) {
        transaction.clearance.await(() -> finish(tag), refusal -> {
            if (triesLeft > 1 && transaction.mode() == Entry.Mode.OLD && refusal.is(SqlState.SERIALIZATION_FAILURE)) {
                awaitClearance(tag, triesLeft - 1);
            } else if (COMMIT.equals(tag)) {
                // It may have written tables that do not move, so it must not be tried again blindly.
                withdraw(Errors.unknownOutcome(refusal.message()));
                finish(null);
            } else if (ROLLBACK.equals(tag) && !replies.holdsResult()) {
                // Only counts of rows were left to clear, and nothing has come of those.
                transaction.clearance.noteWithdrawn();
                finish(tag);
            } else {
                withdraw(refusal);
                finish(null);
            }
        });
    }

    private void finish(@Nullable String tag) {
        unlessGivenUp(() -> host.ended(replies.hasFailed() ? null : tag));
    }
}
