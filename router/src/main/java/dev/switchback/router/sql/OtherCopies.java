package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import java.util.function.Consumer;

/** A session's gate is its own dataset's. This keeps it from being shown another's tables in a store that does not serve them. */
final class OtherCopies {
    private static final Diagnostic DETACHED = PortErrors.of(
            PortErrors.NOT_AUTHORITY,
            "the transaction has used another dataset's tables, and this store may no longer be their authority;"
                    + " use them on a connection to that dataset");

    private OtherCopies() {}

    /**
     * Before a request's replies are shown, and while its transaction still holds the locks that tell what it has used.
     *
     * @param skipped one of the client's statements has failed. The server is quiet then, as it is for {@code refused}.
     */
    static void check(
            Transaction transaction, Replies replies, Runnable then, Runnable skipped, Consumer<Diagnostic> refused) {
        String sql = transaction.hasUncheckedReads ? transaction.entry.copiesReadSql() : null;
        transaction.hasUncheckedReads = false;
        if (sql == null) {
            then.run();
            return;
        }
        Answer read = transaction.server.run(sql);
        transaction.server.whenQuiet(() -> {
            Diagnostic failure = read.failure();
            if (replies.hasFailed()) {
                skipped.run();
            } else if (read.succeeded()) {
                transaction.loop.await(
                        transaction.entry.vouchForCopies(read.text()),
                        vouched -> transaction.unlessGivenUp(vouched ? then : () -> refused.accept(DETACHED)),
                        _ -> transaction.unlessGivenUp(() -> refused.accept(DETACHED)));
            } else if (failure == null || failure.is(SqlState.IN_FAILED_SQL_TRANSACTION)) {
                then.run();
            } else {
                refused.accept(failure.withoutContext());
            }
        });
    }
}
