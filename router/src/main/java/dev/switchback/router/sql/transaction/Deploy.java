package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.router.sql.Deploys;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a new store of each statement that may change its schema, before and after it runs. The store says whether that makes the
 * transaction a deploy, which the {@link Holder} then takes to the old store as a whole.
 */
public final class Deploy {
    private static final Pattern CONCURRENTLY =
            Pattern.compile("(?i)(?:create(?:\\s+unique)?|drop)\\s+index\\s+concurrently\\s");

    /** A server may limit the time for which a transaction is idle. */
    private static final Duration KEEP_ALIVE_AFTER = Duration.ofSeconds(1);

    private final Deploys store;
    private final Transaction transaction;
    private final Upstream server;
    private final Replies replies;
    private final Transactions.Host host;
    private final BooleanSupplier startsOver;
    private @Nullable Message announced;
    private @Nullable String concurrent;
    private boolean mayHaveBegun;

    /** @param startsOver takes the transaction back, to run again, and says whether it could */
    Deploy(
            Deploys store,
            Transaction transaction,
            Replies replies,
            Transactions.Host host,
            BooleanSupplier startsOver) {
        this.store = store;
        this.transaction = transaction;
        this.server = transaction.server;
        this.replies = replies;
        this.host = host;
        this.startsOver = startsOver;
    }

    /**
     * For the message that has such a statement's text or binds it. Says whether it must come again.
     *
     * @param isAlone the client has begun no block, and sent nothing else in this transaction
     */
    public boolean awaits(Message message, CharSequence sql, boolean isAlone) {
        if (message.equals(announced)) {
            return false;
        }
        announced = message;
        SqlLexer lexer = new SqlLexer(sql);
        String text =
                sql.subSequence(lexer.next() ? lexer.start() : 0, sql.length()).toString();
        boolean isConcurrent = CONCURRENTLY.matcher(text).lookingAt();
        concurrent = isConcurrent && isAlone ? text : null;
        if (isConcurrent) {
            // Unless it is alone, the server refuses it.
            return false;
        }
        host.pause();
        announce(text, true, host::resume);
        return true;
    }

    private void announce(String text, boolean mayStartOver, Runnable then) {
        Answer begun = server.run(store.beforeSql(), text, transaction.entry.sealPass())
                .onFailure(error -> {
                    if (!(mayStartOver && error.is(SqlState.SERIALIZATION_FAILURE) && startsOver.getAsBoolean())) {
                        fail(error);
                    }
                });
        // It may wait for locks. With something of the client's due, a cancel is passed on.
        server.inTurn(() -> {}, null);
        server.whenQuiet(() -> {
            mayHaveBegun |= begun.succeeded() && !begun.isFalse();
            then.run();
        });
    }

    /** Once the statement has been sent. */
    public void follow() {
        if (mayHaveBegun) {
            server.run(store.afterSql(), transaction.entry.sealPass()).onFailure(this::fail);
        }
    }

    /** For the message that runs a statement. If this says yes, it has answered that in the server's place. */
    public boolean runsInstead() {
        String text = concurrent;
        if (text == null) {
            return false;
        }
        concurrent = null;
        host.pause();
        Answer plan = server.run(store.planIndexSql(), text, transaction.entry.sealPass())
                .onFailure(this::fail);
        unlessFailed(() -> {
            if (plan.rows().isEmpty()) {
                runInABlock(text, "");
                return;
            }
            var building = store.buildIndex(plan.rows().getFirst());
            keepAliveDuring(building);
            transaction.loop.await(
                    building,
                    refusal -> transaction.unlessGivenUp(() -> refusal.ifPresentOrElse(
                            why -> refuse(PortErrors.of(why)), () -> runInABlock(text, plan.text()))),
                    failure -> transaction.unlessGivenUp(() -> refuse(PortErrors.of(failure))));
        });
        return true;
    }

    private void runInABlock(String asked, String built) {
        Answer rest = server.run(store.inABlockSql(), asked, built).onFailure(this::fail);
        unlessFailed(() -> announce(
                rest.text(),
                false,
                () -> unlessFailed(() -> {
                    server.run(rest.text()).onNotice(replies::notice).onFailure(this::fail);
                    follow();
                    unlessFailed(() -> {
                        replies.complete(
                                asked.toLowerCase(Locale.ROOT).startsWith("drop") ? "DROP INDEX" : "CREATE INDEX");
                        host.resume();
                    });
                })));
    }

    private void unlessFailed(Runnable then) {
        server.whenQuiet(() -> (replies.hasFailed() ? (Runnable) host::resume : then).run());
    }

    private void keepAliveDuring(CompletableFuture<?> work) {
        var _ = transaction.loop.after(KEEP_ALIVE_AFTER, () -> {
            if (!work.isDone() && !transaction.isGivenUp() && server.isConnected()) {
                server.keepAlive();
                keepAliveDuring(work);
            }
        });
    }

    private void refuse(Diagnostic why) {
        fail(why);
        host.resume();
    }

    /** Its context could show the pass. */
    private void fail(Diagnostic error) {
        if (!replies.hasFailed()) {
            host.report(error.withoutContext());
        }
    }

    boolean mayHaveBegun() {
        return mayHaveBegun;
    }

    void noteTakenBack() {
        mayHaveBegun = false;
    }

    Deploys store() {
        return store;
    }
}
