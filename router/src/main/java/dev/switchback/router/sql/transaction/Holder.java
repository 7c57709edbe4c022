package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.SqlRefusal;
import dev.switchback.router.sql.transaction.Transaction.Stage;
import dev.switchback.router.sql.transaction.Work.Effect;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Upstream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Commits in a move's new store. The transaction is sealed and kept open, or prepared, while the old store takes its
 * records, and commits only once that has. If the holder lets go of it unfinished, the agent's resolver finishes it.
 */
final class Holder {

    private static final String CURRENT_USER = "SELECT current_user::pg_catalog.text";
    private static final String ROLE = "SELECT pg_catalog.current_setting('role')";
    private static final String SET_ROLE = "SELECT pg_catalog.set_config('role', $1, false)";
    private static final String TRANSACTION_ID = "SELECT pg_catalog.pg_current_xact_id()::pg_catalog.text";

    private static final String FATE = "SELECT pg_catalog.pg_xact_status($1::pg_catalog.text::pg_catalog.xid8)";
    private static final int FATE_LOOKS = 40;
    private static final Duration BETWEEN_FATE_LOOKS = Duration.ofMillis(50);
    private static final Duration HANG_UP_PATIENCE = Duration.ofSeconds(5);

    /** Its server would take the holder for dead just when the router turns from a silent agent to another. */
    private static final Duration KEEP_ALIVE_AFTER = Duration.ofSeconds(2);

    /** The resolver takes a prepared transaction over once its holder has been silent for a second. */
    private static final Duration KEEP_PREPARED_AFTER = Duration.ofMillis(250);

    private final Loop loop;
    private final Transaction transaction;
    private final Upstream server;
    private final TransactionEnd ending;

    /** The session's role, while it has taken that of a transaction which it prepared. */
    private @Nullable String roleToRestore;

    private String preparedId = "";

    Holder(Loop loop, Transaction transaction, TransactionEnd ending) {
        this.loop = loop;
        this.transaction = transaction;
        this.server = transaction.server;
        this.ending = ending;
    }

    void commit() {
        transaction.stage = Stage.SEALING;
        seal(new DeferredTriggers(server, transaction.entry.firesInTurns(), ending::notice));
    }

    private void seal(DeferredTriggers deferred) {
        deferred.fire();
        Answer seal = askForSeal();
        ending.afterStatements(() -> {
            Diagnostic violation = deferred.failure();
            if (deferred.wasTooEarly()) {
                seal(deferred);
            } else if (violation != null) {
                ending.refuse(violation);
            } else {
                answered(seal);
            }
        });
    }

    private Answer askForSeal() {
        return server.run(
                transaction.entry.sealSql(transaction.work.mayHave(Effect.NOTIFICATION)), transaction.entry.sealPass());
    }

    private void answered(Answer seal) {
        Diagnostic refusal = seal.failure();
        if (refusal != null) {
            // Its context could show the pass.
            ending.refuse(refusal.withoutContext());
            return;
        }
        sealed(transaction.entry.sealed(seal.rows().getFirst()));
    }

    private void sealed(Entry.@Nullable Sealed sealed) {
        if (sealed == null) {
            transaction.stage = Stage.OPEN;
            transaction.clearance.requireAll();
            transaction.clearance.await(ending::sendCommit, ending::refuseUncleared);
            return;
        }
        // A cancel that hit the commit would leave a landed transaction to the resolver.
        server.afterCancels(() -> {
            if (transaction.isGivenUp()) {
                return;
            }
            String name = sealed.prepareAs();
            if (name == null) {
                land(sealed);
            } else {
                prepare(sealed, name);
            }
        });
    }

    /** Only the role that prepared a transaction may finish it, and {@code SET LOCAL ROLE} ends with the PREPARE. */
    private void prepare(Entry.Sealed sealed, String name) {
        Answer preparer = server.run(CURRENT_USER);
        Answer id = server.run(TRANSACTION_ID);
        Answer prepared = server.run("PREPARE TRANSACTION '" + name + "'");
        Answer user = server.run(CURRENT_USER);
        Answer role = server.run(ROLE);
        server.whenQuiet(() -> {
            if (!prepared.succeeded()) {
                ending.refuse(Optional.ofNullable(prepared.failure())
                        .or(() -> Optional.ofNullable(preparer.failure()))
                        .or(() -> Optional.ofNullable(id.failure()))
                        .orElse(PortErrors.STORE_LOST));
                return;
            }
            preparedId = id.text();
            if (!preparer.text().equals(user.text())) {
                roleToRestore = role.text();
                server.run(SET_ROLE, preparer.text());
                server.whenQuiet(() -> {});
            }
            land(sealed);
        });
    }

    private void land(Entry.Sealed sealed) {
        transaction.stage = Stage.LANDING;
        CompletableFuture<Optional<SqlRefusal>> landing = sealed.land();
        keepAliveDuring(landing, sealed.prepareAs() == null ? KEEP_ALIVE_AFTER : KEEP_PREPARED_AFTER);
        loop.await(
                landing,
                verdict -> finish(sealed, verdict, false),
                _ -> loop.await(
                        sealed.decide(), verdict -> finish(sealed, verdict, true), silence -> letGo(sealed, silence)));
    }

    private void keepAliveDuring(CompletableFuture<?> landing, Duration interval) {
        Future<?> next = loop.after(interval, () -> {
            if (!landing.isDone() && !transaction.isGivenUp() && server.isConnected()) {
                server.keepAlive();
                keepAliveDuring(landing, interval);
            }
        });
        var _ = landing.whenComplete((_, _) -> next.cancel(false));
    }

    /** The session's last statement or its end makes the transaction an orphan. That comes first, so that the client's next read waits for the resolver. */
    private void letGo(Entry.Sealed sealed, Throwable silence) {
        if (!transaction.isGivenUp()) {
            if (sealed.prepareAs() == null) {
                sealed.leavingSql().forEach(server::run);
            }
            server.hangUp(new Upstream.Loss(PortErrors.of(silence), false), HANG_UP_PATIENCE);
        }
    }

    /**
     * The old store forgets a yes once the new one has the transaction. So a no that follows silence proves nothing
     * unless the transaction was still in hand, or the new store says that it was rolled back.
     */
    private void finish(Entry.Sealed sealed, Optional<SqlRefusal> refusal, boolean followsSilence) {
        if (transaction.isGivenUp()) {
            return;
        }
        String name = sealed.prepareAs();
        String verb = refusal.isEmpty() ? TransactionEnd.COMMIT : TransactionEnd.ROLLBACK;
        Answer finished;
        List<Answer> proofs = new ArrayList<>(2);
        if (name != null) {
            refusal.ifPresent(_ -> ending.noteSettingsLeft());
            finished = server.run(verb + " PREPARED '" + name + "'");
        } else if (refusal.isEmpty()) {
            finished = ending.withNotices(server.run(verb));
        } else {
            // It has a Sync of its own, so that the rollback runs even if it fails.
            Answer unsealed = server.run(sealed.unsealSql());
            if (followsSilence) {
                proofs.add(unsealed);
            }
            server.whenQuiet(() -> {});
            finished = server.run(verb);
        }
        proofs.add(finished);
        Runnable tell = () -> refusal.ifPresentOrElse(this::refused, () -> committed(sealed));
        server.whenQuiet(() -> restoreRole(() -> {
            Diagnostic failure = finished.failure();
            // The COMMIT of a transaction that has failed succeeds as a ROLLBACK.
            boolean isDone = proofs.stream().allMatch(Answer::succeeded)
                    && String.valueOf(finished.tag()).startsWith(verb);
            boolean isIdle = server.status() == Backend.IDLE;
            if (isIdle && isDone) {
                tell.run();
            } else if (isIdle && name != null) {
                confirmFate(refusal.isEmpty() ? "committed" : "aborted", FATE_LOOKS, tell);
            } else {
                ending.closeUnknown(failure == null ? "the new store did not finish it" : failure.message());
            }
        }));
    }

    /** The resolver was first, and may still be at it. The session is the one that prepared, so the id means the same. */
    private void confirmFate(String decided, int looksLeft, Runnable then) {
        Answer fate = server.run(FATE, preparedId);
        server.whenQuiet(() -> {
            if (fate.text().equals(decided)) {
                then.run();
            } else if (fate.text().equals("in progress") && looksLeft > 0) {
                var _ = loop.after(BETWEEN_FATE_LOOKS, () -> {
                    if (!transaction.isGivenUp() && server.isConnected()) {
                        confirmFate(decided, looksLeft - 1, then);
                    }
                });
            } else {
                ending.closeUnknown("an agent has finished it meanwhile");
            }
        });
    }

    private void refused(SqlRefusal refusal) {
        ending.report(PortErrors.of(refusal));
        ending.ended(null);
    }

    private void restoreRole(Runnable then) {
        if (roleToRestore == null) {
            then.run();
            return;
        }
        Answer restored = server.run(SET_ROLE, roleToRestore);
        server.whenQuiet(() -> {
            if (restored.succeeded()) {
                then.run();
            } else {
                ending.closeUnknown("the session's role could not be restored");
            }
        });
    }

    private void committed(Entry.Sealed sealed) {
        // A landing says all that a vouch would.
        transaction.clearance.noteAllCleared();
        String doubt = sealed.doubt();
        if (doubt != null) {
            ending.report(PortErrors.unknownOutcome(doubt));
        }
        ending.ended(TransactionEnd.COMMIT);
    }
}
