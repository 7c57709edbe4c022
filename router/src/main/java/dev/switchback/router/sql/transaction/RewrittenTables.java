package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.transaction.Transaction.Isolation;
import dev.switchback.router.sql.transaction.Work.Effect;
import dev.switchback.router.sql.transaction.Work.Unchecked;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** A table that is rewritten looks empty to an older snapshot. This keeps a block from being shown an adopted one so. */
record RewrittenTables(
        Transaction transaction, Replies replies, Runnable then, Runnable skipped, Consumer<Diagnostic> refused) {
    private static final String FIND_THEM = SqlFile.named("rewritten_tables.sql");
    private static final String HAS_USED = SqlFile.named("has_used_table.sql");
    private static final Diagnostic REWRITTEN = PortErrors.of(
            SqlState.SERIALIZATION_FAILURE,
            "a table was rewritten after this transaction took its snapshot, and may look empty to it; try it again");

    /** At the same moments as {@link OtherCopies#check}, but for a commit, where the store checks it. */
    void check() {
        Upstream server = transaction.server;
        if (!transaction.work.hasSnapshot()
                || !transaction.work.unchecked.contains(Unchecked.REWRITES)
                || transaction.isolation == Isolation.READS_COMMITTED) {
            then.run();
        } else if (transaction.isolation == Isolation.UNASKED) {
            // Asked by itself, so that most blocks need not plan the other question.
            Answer level = server.run("SHOW transaction_isolation");
            once(List.of(level), () -> {
                transaction.isolation =
                        level.text().endsWith("committed") ? Isolation.READS_COMMITTED : Isolation.KEEPS_SNAPSHOT;
                check();
            });
        } else {
            transaction.work.unchecked.remove(Unchecked.REWRITES);
            askCatalogs(this::judge, FIND_THEM);
        }
    }

    private void judge(Answer rewritten) {
        if (rewritten.text().isEmpty()) {
            then.run();
        } else {
            askCatalogs(
                    this::goOnUnless,
                    HAS_USED,
                    rewritten.text(),
                    String.valueOf(transaction.work.mayHave(Effect.MORE_THAN_QUERIES)));
        }
    }

    private void goOnUnless(Answer hasUsed) {
        if (hasUsed.isFalse()) {
            then.run();
        } else {
            refused.accept(REWRITTEN);
        }
    }

    /** A long report must not keep them locked. */
    private void askCatalogs(Consumer<Answer> answered, String sql, String... values) {
        Upstream server = transaction.server;
        Answer saved = server.run("SAVEPOINT switchback");
        Answer answer = server.run(sql, values);
        Answer undone = server.run("ROLLBACK TO switchback");
        once(List.of(saved, answer, undone, server.run("RELEASE switchback")), () -> answered.accept(answer));
    }

    private void once(List<Answer> answers, Runnable answered) {
        transaction.server.whenQuiet(() -> {
            if (replies.hasFailed()) {
                skipped.run();
            } else if (answers.getLast().succeeded()) {
                answered.run();
            } else {
                answers.stream()
                        .map(Answer::failure)
                        .filter(Objects::nonNull)
                        .filter(failure -> !failure.is(SqlState.IN_FAILED_SQL_TRANSACTION))
                        .findFirst()
                        .ifPresentOrElse(refused, then);
            }
        });
    }
}
