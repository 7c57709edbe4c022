package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides what becomes of an open transaction whose results may not be shown. It runs again only on proof that it has no
 * {@link LastingEffects}. With any, its replies are kept and the old store is asked again.
 *
 * @param startsOver says whether it has been taken back, to run again where the authority now is
 */
record Uncleared(
        Transaction transaction,
        Replies replies,
        BooleanSupplier startsOver,
        Runnable cleared,
        Consumer<Diagnostic> withdrawn) {
    /** Meanwhile it holds the gate, which a readmit waits for. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration BETWEEN_ASKING = Duration.ofMillis(200);

    void meet(Diagnostic refusal) {
        Upstream server = transaction.server;
        LastingEffects effects = transaction.effects;
        if (!effects.hasRun()) {
            goOn(refusal, true);
        } else if (effects.areLikely() || replies.hasFailed() || replies.isFull()) {
            goOn(refusal, false);
        } else {
            Answer any = effects.askInside(server);
            server.whenQuiet(() -> goOn(refusal, any.isFalse() && server.status() != Backend.FAILED));
        }
    }

    private void goOn(Diagnostic refusal, boolean isRepeatable) {
        if (!refusal.equals(PortErrors.NOT_VOUCHED)) {
            withdrawn.accept(refusal);
        } else if (transaction.effects.areLikely() && !replies.isFull()) {
            askAgain(System.nanoTime() + PATIENCE.toNanos());
        } else if (!isRepeatable || !startsOver.getAsBoolean()) {
            withdrawn.accept(refusal);
        }
    }

    private void askAgain(long untilNanos) {
        Runnable ask = () -> transaction.clearance.askAgain(cleared, refusal -> {
            if (refusal.equals(PortErrors.NOT_VOUCHED) && System.nanoTime() - untilNanos < 0) {
                askAgain(untilNanos);
            } else {
                withdrawn.accept(refusal);
            }
        });
        var _ = transaction.loop.after(BETWEEN_ASKING, () -> transaction.unlessGivenUp(ask));
    }
}
