package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.Transaction.Stage;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Commits in a move's new store. The transaction is sealed and kept open, or prepared, while the old store takes its
 * records, and commits only once that has. If the holder lets go of it unfinished, the agent's resolver finishes it.
 */
final class Holder {
    private static final String FIRE_DEFERRED = "SET CONSTRAINTS ALL IMMEDIATE";
    private static final String CURRENT_USER = "SELECT current_user::pg_catalog.text";
    private static final String ROLE = "SELECT pg_catalog.current_setting('role')";
    private static final String SET_ROLE = "SELECT pg_catalog.set_config('role', $1, false)";
    private static final Duration HANG_UP_PATIENCE = Duration.ofSeconds(5);

    /** Its server would take the holder for dead just when the router turns from a silent agent to another. */
    private static final Duration KEEP_ALIVE_AFTER = Duration.ofSeconds(2);

    private final Loop loop;
    private final Transaction transaction;
    private final Upstream server;
    private final TransactionEnd ending;

    /** The session's role, while it has taken that of a transaction which it prepared. */
    private @Nullable String roleToRestore;

    Holder(Loop loop, Transaction transaction, TransactionEnd ending) {
        this.loop = loop;
        this.transaction = transaction;
        this.server = transaction.server;
        this.ending = ending;
    }

    void commit() {
        transaction.isHeld = true;
        // The port says this itself, so that the triggers run as the client's role.
        Answer fired = ending.withNotices(server.run(FIRE_DEFERRED));
        Answer seal = server.run(transaction.entry.sealSql(), transaction.entry.sealPass());
        ending.afterStatements(() -> {
            Diagnostic violation = fired.failure();
            Diagnostic refusal = seal.failure();
            if (violation != null) {
                ending.refuse(violation);
            } else if (refusal != null) {
                // Its context could show the pass.
                ending.refuse(refusal.withoutContext());
            } else {
                sealed(transaction.entry.sealed(seal.rows().getFirst()));
            }
        });
    }

    private void sealed(Entry.@Nullable Sealed sealed) {
        if (sealed == null) {
            transaction.isHeld = false;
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
        Answer prepared = server.run("PREPARE TRANSACTION '" + name + "'");
        Answer user = server.run(CURRENT_USER);
        Answer role = server.run(ROLE);
        server.whenQuiet(() -> {
            if (!prepared.succeeded()) {
                ending.refuse(Optional.ofNullable(prepared.failure())
                        .or(() -> Optional.ofNullable(preparer.failure()))
                        .orElse(PortErrors.STORE_LOST));
                return;
            }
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
        Future<?> keepAlive = loop.after(KEEP_ALIVE_AFTER, () -> {
            if (!landing.isDone() && !transaction.isGivenUp() && server.isConnected()) {
                server.keepAlive();
            }
        });
        var _ = landing.whenComplete((_, _) -> keepAlive.cancel(false));
        loop.await(
                landing,
                verdict -> finish(sealed, verdict),
                _ -> loop.await(sealed.decide(), verdict -> finish(sealed, verdict), this::letGo));
    }

    /** The session's end makes the transaction an orphan. That comes first, so that the client's next read waits for the resolver. */
    private void letGo(Throwable silence) {
        if (!transaction.isGivenUp()) {
            server.hangUp(new Upstream.Loss(PortErrors.of(silence), false), HANG_UP_PATIENCE);
        }
    }

    private void finish(Entry.Sealed sealed, Optional<SqlRefusal> refusal) {
        if (transaction.isGivenUp()) {
            return;
        }
        String name = sealed.prepareAs();
        String verb = refusal.isEmpty() ? TransactionEnd.COMMIT : TransactionEnd.ROLLBACK;
        Answer finished;
        if (name != null) {
            transaction.leftItsSettings = refusal.isPresent();
            finished = server.run(verb + " PREPARED '" + name + "'");
        } else if (refusal.isEmpty()) {
            finished = ending.withNotices(server.run(verb));
        } else {
            // It has a Sync of its own, so that the rollback runs even if it fails.
            server.run(sealed.unsealSql());
            server.whenQuiet(() -> {});
            finished = server.run(verb);
        }
        server.whenQuiet(() -> restoreRole(() -> {
            // The resolver may have been first with a prepared one, and goes by the same "no".
            boolean isDone = finished.succeeded() || (refusal.isPresent() && name != null);
            Diagnostic failure = finished.failure();
            if (!isDone || server.status() != Backend.IDLE) {
                ending.closeUnknown(failure == null ? "the new store did not finish it" : failure.message());
            } else if (refusal.isPresent()) {
                ending.report(PortErrors.of(refusal.get()));
                ending.ended(null);
            } else {
                committed(sealed);
            }
        }));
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
