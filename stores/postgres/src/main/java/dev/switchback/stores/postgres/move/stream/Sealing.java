package dev.switchback.stores.postgres.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.blueprint.CommitCode;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Heartbeat;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds an agent's own writes in the new store open, seals them by move_seal.sql, and has the committer end them. */
public final class Sealing implements CommitMode {
    /** Long enough for the statement to arrive. The server goes on with it when the connection has closed. */
    private static final Duration TO_LEAVE = Duration.ofMillis(500);

    private final Committer committer;
    private final int link;
    private final boolean sharesServer;
    private final String keepLocks;
    private final String begin;
    private final String seal;
    private final String unseal;
    private final String noOrphan;

    /** @param sharesServer the link's new shard has other links too */
    public Sealing(Names names, int link, boolean sharesServer, Committer committer) {
        this.sharesServer = sharesServer;
        this.committer = committer;
        SqlTemplate template = CommitCode.addTo(names.template(), names);
        // As a parameter, so that a server's links share their prepared statements.
        this.link = link;
        begin = template.render("move/move_seal#begin_held");
        seal = template.render("move/move_seal#seal_held");
        unseal = template.fill("SELECT ${code}.unseal(); ROLLBACK");
        keepLocks = template.fill("SELECT ${code}.keep_locks()");
        noOrphan = template.fill("SELECT ${code}.require_no_orphan(?)");
    }

    @Override
    public <T> T answering(Session session, Supplier<T> call) {
        session.require(noOrphan, link);
        // Nothing is sealed under an earlier release's functions, or once the move's have gone.
        return Errors.unlessUndefined(true, call, call);
    }

    @Override
    public <T> T of(Session session, Supplier<T> query) {
        List<Transaction> sealed = new ArrayList<>(1);
        session.enclose(new Session.Envelope(
                begin, List.of(link), seal, row -> row.getObject("xid") != null && sealed.add(read(session, row))));
        T answer = Errors.unlessUndefined(true, query, () -> {
            throw StoreException.notReady("the new store has yet to be given this release's functions");
        });
        if (sealed.isEmpty()) {
            session.commit("");
        } else {
            Transaction transaction = sealed.getFirst();
            if (transaction.preparedAs() != null) {
                // Another takes its place, or a pooler would give the session to someone who waits for this one's rows.
                session.execute("SET LOCAL client_min_messages = warning; PREPARE TRANSACTION "
                        + Sql.literal(transaction.preparedAs()) + "; BEGIN");
            }
            try {
                committer.commit(transaction);
            } catch (StoreException e) {
                if (e.kind() == StoreException.Kind.LOST && transaction.preparedAs() != null) {
                    leaveToResolver(session, e);
                }
                throw e;
            }
        }
        return answer;
    }

    /** A prepared transaction is an orphan once its holder's session has ended. */
    private static void leaveToResolver(Session session, StoreException why) {
        try {
            session.execute("SELECT pg_terminate_backend(pg_backend_pid())");
        } catch (StoreException ended) {
            why.addSuppressed(ended);
        }
    }

    private Transaction read(Session session, ResultSet row) throws SQLException {
        List<Epoch> stamps = Stream.of(row.getString("stamps").split(","))
                .map(stamp -> new Epoch(Long.parseLong(stamp)))
                .toList();
        return new Transaction(
                session,
                new Sealed(
                        new Seal(new Epoch(row.getLong("run")), row.getLong("xid"), stamps),
                        List.of(Base64.getEncoder().encodeToString(row.getBytes("parcel")))),
                row.getString("prepare_as"),
                this);
    }

    private record Transaction(
            Session session, Sealed sealed, @Nullable String preparedAs, Sealing sealing) implements Held {
        /** The resolver takes a prepared transaction over once its holder has been silent for a second. A held one that its server ends would hold up the other links. */
        @Override
        public Verdict awaiting(Supplier<Verdict> landing) {
            return preparedAs == null && !sealing.sharesServer ? landing.get() : Heartbeat.behind(session, landing);
        }

        @Override
        public void leaveInDoubt() {
            if (preparedAs == null && sealing.sharesServer) {
                session.leaveRunning(sealing.keepLocks, TO_LEAVE);
            }
        }

        @Override
        public void commit() {
            if (preparedAs == null) {
                session.endWith("COMMIT");
            } else {
                session.endWith(PreparedTransaction.finishing(preparedAs, true));
            }
        }

        @Override
        public void rollBack() {
            if (preparedAs == null) {
                session.endWith(sealing.unseal);
            } else {
                session.endWith(PreparedTransaction.finishing(preparedAs, false));
            }
        }
    }
}
