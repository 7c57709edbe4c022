package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Neighbourhood.Evidence;
import dev.switchback.router.sql.handoff.ServerSeat;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.transaction.Work.Unchecked;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks rows that must leave before {@link OtherCopies} can ask their session, as those of a large result. A second connection
 * asks which tables the first has locked. It lasts for one request.
 */
public final class EarlyRows implements Upstream.Listener {
    private static final String NAME_SENDER = "SELECT pg_catalog.set_config('switchback.sender', $1, true)";
    private static final String KEEPS_ITS_LOCKS = SqlFile.named("keeps_its_locks.sql");
    private static final Diagnostic UNCHECKED = PortErrors.of(
            SqlState.SERIALIZATION_FAILURE,
            "another dataset is moving to or from this database, and the second connection that checks a large result failed;"
                    + " try it again, or leave the role room for one more connection");

    private final ServerSeat seat;
    private final Replies replies;
    private @Nullable Upstream second;
    private @Nullable Question question;

    /** It covers what the session's server had sent when it was asked. */
    private static final class Question {
        final Transaction transaction;
        final long reads;
        boolean isCleared;

        @Nullable
        Diagnostic refusal;

        Question(Transaction transaction) {
            this.transaction = transaction;
            this.reads = transaction.server.reads();
        }
    }

    public EarlyRows(ServerSeat seat, Replies replies) {
        this.replies = replies;
        this.seat = seat;
    }

    /** Whether what is held may be sent. If not it asks, and this is worth calling again after the session's next event. */
    public boolean mayLeave(Transaction transaction, Consumer<Diagnostic> refused) {
        String sql = transaction.work.unchecked.contains(Unchecked.ROWS_OF_NEIGHBOURS)
                ? transaction.entry.neighbours().readSql()
                : null;
        if (sql == null) {
            return true;
        }
        Question asked = question;
        if (asked != null && asked.transaction == transaction) {
            if (asked.refusal != null) {
                refused.accept(asked.refusal);
                return false;
            }
            if (!asked.isCleared || asked.reads == transaction.server.reads()) {
                return asked.isCleared;
            }
        }
        ask(new Question(transaction), sql);
        return false;
    }

    private void ask(Question asked, String sql) {
        question = asked;
        if (second != null) {
            askAt(second, asked, sql);
            return;
        }
        seat.connectAgain(
                this,
                server -> {
                    if (question == asked) {
                        second = server;
                        askAt(server, asked, sql);
                    } else {
                        server.drop();
                    }
                },
                _ -> refuse(asked, UNCHECKED));
    }

    private void askAt(Upstream server, Question asked, String sql) {
        server.run("BEGIN ISOLATION LEVEL READ COMMITTED");
        server.run(NAME_SENDER, seat.process());
        Answer read = server.run(sql);
        Answer keepsLocks = server.run(KEEPS_ITS_LOCKS, seat.process());
        server.whenQuiet(() -> {
            Diagnostic failure = read.failure();
            if (keepsLocks.succeeded() && !keepsLocks.isFalse()) {
                OtherCopies.vouch(
                        asked.transaction,
                        read,
                        Evidence.LOCKS,
                        () -> asked.isCleared = true,
                        why -> refuse(asked, why));
            } else {
                refuse(asked, failure == null ? UNCHECKED : failure.withoutContext());
            }
        });
        server.run(TransactionEnd.ROLLBACK);
        server.whenQuiet(() -> {});
        server.flush();
    }

    /** Most results then still fit, and their session gives the answer itself. If it has failed, its error has them withheld. */
    private void refuse(Question asked, Diagnostic why) {
        if (question == asked && replies.holdMore()) {
            question = null;
        } else {
            asked.refusal = why;
        }
    }

    public void endRequest() {
        question = null;
        if (second != null) {
            second.drop();
            second = null;
        }
    }

    @Override
    public void replied(Part reply) {}

    @Override
    public void failed(Diagnostic error) {}

    @Override
    public void lost(Upstream server, Upstream.Loss loss) {
        second = null;
        if (question != null && !question.isCleared) {
            refuse(question, UNCHECKED);
        }
    }
}
