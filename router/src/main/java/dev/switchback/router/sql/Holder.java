package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.Transaction.Stage;
import dev.switchback.router.sql.Upstream.Slot;
import java.util.Optional;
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

    private final Loop loop;
    private final Transaction transaction;
    private final Upstream server;
    private final Ending ending;

    /** The session's role, while it has taken that of a transaction which it prepared. */
    private @Nullable String roleToRestore;

    Holder(Loop loop, Transaction transaction, Ending ending) {
        this.loop = loop;
        this.transaction = transaction;
        this.server = transaction.server;
        this.ending = ending;
    }

    void commit() {
        transaction.isHeld = true;
        // The port says this itself, so that the triggers run as the client's role.
        Answer fired = ending.withNotices(server.run(Slot.CONSTRAINTS, FIRE_DEFERRED));
        Answer seal = server.run(Slot.SEAL, transaction.entry.sealSql(), transaction.entry.sealPass());
        ending.afterStatements(() -> {
            if (fired.failure() instanceof Diagnostic failure) {
                ending.refuse(failure);
            } else if (seal.failure() instanceof Diagnostic failure) {
                // Its context could show the pass.
                ending.refuse(failure.withoutContext());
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
        // A vouch that is under way may say that the transaction belongs in the other store, where it can still run
        // again.
        transaction.clearance.await(
                () -> server.afterCancels(() -> {
                    if (transaction.isGivenUp()) {
                        return;
                    }
                    if (sealed.prepareAs() instanceof String name) {
                        prepare(sealed, name);
                    } else {
                        land(sealed);
                    }
                }),
                refusal -> unseal(sealed, () -> ending.refuseUncleared(refusal)));
    }

    private void unseal(Entry.Sealed sealed, Runnable then) {
        server.run(sealed.unsealSql());
        server.whenQuiet(then);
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
                        .orElse(Errors.STORE_LOST));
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
        loop.await(
                sealed.land(),
                verdict -> finish(sealed, verdict),
                _ -> loop.await(sealed.decide(), verdict -> finish(sealed, verdict), this::letGo));
    }

    /** Closing the connection rolls a held transaction back and leaves its slot, as the resolver expects. */
    private void letGo(Throwable silence) {
        ending.closeUnknown(Errors.of(silence).message());
    }

    private void finish(Entry.Sealed sealed, Optional<SqlRefusal> refusal) {
        if (transaction.isGivenUp()) {
            return;
        }
        String verb = refusal.isEmpty() ? Ending.COMMIT : Ending.ROLLBACK;
        Answer finished;
        if (sealed.prepareAs() instanceof String name) {
            finished = server.run(verb + " PREPARED '" + name + "'");
        } else if (refusal.isEmpty()) {
            finished = ending.withNotices(server.run(Slot.COMMIT, verb));
        } else {
            unseal(sealed, () -> {});
            finished = server.run(verb);
        }
        server.whenQuiet(() -> restoreRole(() -> {
            boolean resolverWasFirst = refusal.isPresent() && sealed.prepareAs() != null;
            if ((!finished.succeeded() && !resolverWasFirst) || server.status() != Backend.IDLE) {
                ending.closeUnknown(
                        finished.failure() instanceof Diagnostic failure
                                ? failure.message()
                                : "the new store did not finish it");
            } else if (refusal.isPresent()) {
                refused(Errors.of(refusal.get()));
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
        server.whenQuiet(restored.succeeded() ? then : () -> ending.closeUnknown("its role could not be restored"));
    }

    private void refused(Diagnostic why) {
        // The old store's own "no" needs no vouch.
        transaction.clearance.noteAllCleared();
        ending.report(why);
        ending.ended(null);
    }

    private void committed(Entry.Sealed sealed) {
        transaction.clearance.noteAllCleared();
        if (sealed.doubt() instanceof String doubt) {
            ending.report(Errors.unknownOutcome(doubt));
        }
        ending.ended(Ending.COMMIT);
    }
}
