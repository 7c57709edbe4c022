package dev.switchback.client;

import dev.switchback.protocol.data.SqlTicket;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One transaction on one server, from its begin statement until it is settled. */
final class Transaction {
    private static final String IDENTIFY = "SELECT pg_catalog.pg_current_xact_id_if_assigned()::text";

    private static final String SERVER_RUN =
            "pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time())::numeric::text";

    private static final String HAS_STANDBYS = "pg_catalog.current_setting('synchronous_standby_names') <> ''";

    // Only a warning tells that the commit's wait for a synchronous standby was cancelled.
    private static final String AND_COMMIT = ", CASE WHEN pg_catalog.current_setting('client_min_messages') = 'error'"
            + " THEN pg_catalog.set_config('client_min_messages', 'warning', true) END; COMMIT";

    // A reader may have seen a commit that the synchronous standbys lack, and its own does not wait for them. The
    // function that does is not called here: an earlier release has none.
    private static final String BEFORE_COMMIT = IDENTIFY
            + ", CASE WHEN " + HAS_STANDBYS + " AND NOT pg_catalog.pg_is_in_recovery()"
            + " AND pg_catalog.to_regprocedure(?) IS NOT NULL THEN " + SERVER_RUN + " END"
            + ", pg_catalog.current_setting('synchronous_commit'), pg_catalog.current_setting('" + SqlTicket.REACHED
            + "', true)";

    // An id is no proof that it has logged anything, and a commit waits only if it has. This saves a writer a second
    // wait.
    private static final String AND_LOG = ", CASE WHEN " + HAS_STANDBYS
            + " AND pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL THEN %s::text END";

    // The undoing that it waits for may itself wait for a row that this transaction has locked.
    private static final Duration READS_WAIT = Duration.ofSeconds(1);

    // The server gives up after 2 s, but by its wall clock. If that is set back, it sleeps on, and holds the fence.
    private static final int READS_STAND_LIMIT_SECONDS = 3;
    private static final String CANCELLED = "57014";
    private static final String NO_SUCH_FUNCTION = "42883";

    private final Stores stores;
    private final Session session;
    private final @Nullable String placementValue;
    private final @Nullable SqlTicket ticket;
    private final @Nullable Watch watch;
    private boolean queried;
    private boolean awaitingReads;
    private boolean commitSent;
    private @Nullable SQLException endedBy;

    /** {@code run} is that of the server, if what the transaction has read still awaits the standbys. */
    private record Committed(
            long id,
            @Nullable String run,
            String synchronousCommit,
            @Nullable String reached) {}

    Transaction(Stores stores, @Nullable String placementValue, Search.Found found) {
        SqlTicket given = found.ticket();
        this.stores = stores;
        this.placementValue = placementValue;
        this.session = found.session();
        this.ticket = given;
        // It holds the fence, so only a detach can take the authority from its store, which may then never answer.
        this.watch = given == null
                ? null
                : new Watch(session, stores.routes(), () -> {
                    Scope scope = stores.scope(placementValue);
                    return scope != null && scope.supersedes(given);
                });
    }

    /** Before the application's SQL runs. */
    void admit(Effects effects) throws SQLException {
        if (effects.has(Effects.Kind.HIDES_CONTROL)) {
            Guard.CONTROL_BEHIND_A_BACKSLASH.check(session.connection());
        }
        if (effects.has(Effects.Kind.LOCKS_FIRST) && !queried) {
            Guard.LOCK_BEFORE_SNAPSHOT.check(session.connection());
        }
        queried |= effects.has(Effects.Kind.QUERIES);
        session.markUsed();
    }

    /** What the application is told of a failure before the commit. */
    SQLException explain(SQLException failure) {
        if (session.isBroken()) {
            boolean isFirst = endedBy == null;
            endedBy = endedBy != null
                    ? endedBy
                    : session.isLostIn(failure)
                            ? SqlFailures.runAgain(
                                    "the connection to " + session.server().store() + " was lost", failure)
                            : failure;
            return isFirst || SqlFailures.is(endedBy, "40001") ? endedBy : SqlFailures.aborted(endedBy);
        }
        return SqlFailures.is(failure, SqlTicket.NOT_AUTHORITY) && !(failure instanceof NotAuthorityException)
                ? new NotAuthorityException(String.valueOf(failure.getMessage()), failure)
                : failure;
    }

    /** The transaction is over afterwards, however this ends. */
    void commit() throws SQLException {
        long id;
        try {
            checkBeforeCommit();
            commitSent = true;
            Committed committed = commitOnServer();
            awaitOtherMoves(committed);
            id = committed.id();
        } catch (SQLException failed) {
            rollBack();
            throw awaitingReads && ticket != null && SqlFailures.is(failed, "40001")
                    ? stores.settler().withReason(ticket, failed)
                    : failed;
        } finally {
            rollBack();
        }
        settle(id);
    }

    boolean mayHaveCommitted() {
        return commitSent;
    }

    void rollBack() {
        session.rollBack();
        if (watch != null) {
            watch.close();
        }
    }

    /** For a failed statement in auto-commit mode. Its error, such as a duplicate key, may tell of an unsettled write. */
    SQLException failWith(SQLException failure) {
        SQLException explained = explain(failure);
        rollBack();
        if (!SqlFailures.is(explained, "40", SqlTicket.NOT_AUTHORITY)) {
            try {
                settle(0);
            } catch (SQLException unsettled) {
                return unsettled;
            }
        }
        return explained;
    }

    private void checkBeforeCommit() throws SQLException {
        try {
            if (session.isBroken()) {
                throw SqlFailures.noStore("it was closed", null);
            }
            if (ticket != null && stores.settler().isFailing(ticket) && hasWritten()) {
                stores.settler().requireWorking(ticket);
            }
            awaitingReads = ticket != null && ticket.undoable();
            if (ticket != null && awaitingReads && !readsStand(ticket)) {
                requireReadsSettled();
            }
            awaitingReads = false;
        } catch (SQLException failed) {
            throw explain(failed);
        }
    }

    /** What it has read may be another's write that is about to be undone, and only now can it still be refused for that. */
    private boolean readsStand(SqlTicket begun) throws SQLException {
        try (PreparedStatement statement =
                session.connection().prepareStatement(SqlTicket.readsStandStatement(stores.dataset()))) {
            statement.setString(1, placementValue);
            statement.setLong(2, begun.mark());
            statement.setQueryTimeout(READS_STAND_LIMIT_SECONDS);
            try (ResultSet row = statement.executeQuery()) {
                return row.next() && row.getBoolean(1);
            }
        } catch (SQLException failed) {
            throw SqlFailures.is(failed, CANCELLED) ? readsUnsettled(failed) : failed;
        }
    }

    private void requireReadsSettled() throws SQLException {
        CompletableFuture<Optional<SQLException>> failure = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        settle(0);
                        return Optional.empty();
                    } catch (SQLException unsettled) {
                        return Optional.of(unsettled);
                    }
                },
                Background.CALLS);
        if (!Background.await(failure, READS_WAIT)) {
            throw readsUnsettled(null);
        }
        if (failure.join().isPresent()) {
            throw failure.join().orElseThrow();
        }
    }

    private static SQLException readsUnsettled(@Nullable SQLException cause) {
        return SqlFailures.runAgain("what it may have read has not yet reached both stores", cause);
    }

    /** One round trip. Unlike a bare COMMIT, it fails in a transaction that an earlier error has aborted. */
    private Committed commitOnServer() throws SQLException {
        Committed committed = null;
        try {
            committed = sendCommit();
            if (committed.run() != null) {
                awaitStandbys(committed);
            }
            return committed;
        } catch (SQLException failed) {
            // The server can go down, or be shut down, between saving the commit and answering.
            if (committed != null
                    || failed instanceof SQLWarning
                    || session.isLostIn(failed)
                    || failed.getSQLState() == null
                    || SqlFailures.is(failed, "08", "53", "57P", "58", "XX")) {
                throw SqlFailures.unknown(
                        failed instanceof SQLWarning
                                ? "its wait for a synchronous standby was cancelled, so a failover may lose it"
                                : "the commit was not answered by "
                                        + session.server().store(),
                        failed);
            }
            throw explain(failed);
        }
    }

    /** Their couriers carry such writes unasked, as they do those of SQL that is not wrapped. */
    private void awaitOtherMoves(Committed committed) throws SQLException {
        String reached = committed.reached();
        if (reached == null || reached.isEmpty()) {
            return;
        }
        try (PreparedStatement statement = session.connection()
                .prepareStatement(SqlTicket.awaitCarriedStatement(reached, committed.id()) + "; COMMIT")) {
            statement.setFetchSize(0);
            statement.execute();
        } catch (SQLException failed) {
            throw SqlFailures.unknown(
                    "it wrote another dataset, which is moving, and both of whose stores may not have that", failed);
        }
    }

    private boolean hasWritten() throws SQLException {
        try (PreparedStatement statement = session.connection().prepareStatement(IDENTIFY);
                ResultSet row = statement.executeQuery()) {
            return row.next() && row.getLong(1) != 0;
        }
    }

    private Committed sendCommit() throws SQLException {
        String call = SqlTicket.awaitStandbysCall(stores.dataset());
        boolean logs = session.server().awaitsStandbys();
        try (PreparedStatement statement = session.connection()
                .prepareStatement(BEFORE_COMMIT + (logs ? AND_LOG.formatted(call) : "") + AND_COMMIT)) {
            statement.setFetchSize(0);
            statement.setString(1, call);
            try {
                statement.execute();
            } catch (SQLException failed) {
                if (logs && SqlFailures.is(failed, NO_SUCH_FUNCTION)) {
                    session.server().noteStandbys(false);
                    throw SqlFailures.runAgain("the store's functions have changed", failed);
                }
                throw failed;
            }
            Committed committed;
            try (ResultSet row = statement.getResultSet()) {
                row.next();
                long id = row.getLong(1);
                String run = row.getString(2);
                session.server().noteStandbys(run != null);
                committed = new Committed(id, logs && id != 0 ? null : run, row.getString(3), row.getString(4));
            }
            try {
                ServerMessages.throwIfStandbysMayLack(statement);
            } catch (SQLWarning cancelled) {
                if (committed.id() != 0) {
                    tellReaders(committed.id(), cancelled);
                }
                throw cancelled;
            }
            return committed;
        }
    }

    /** A commit that has waited confirms all earlier ones of its server, and a pooler may lead to another by now. */
    private void awaitStandbys(Committed reader) throws SQLException {
        try (PreparedStatement statement = session.connection()
                .prepareStatement(
                        "SELECT " + SERVER_RUN + " = ?, pg_catalog.set_config('synchronous_commit', ?, true), "
                                + SqlTicket.awaitStandbysCall(stores.dataset()) + AND_COMMIT)) {
            statement.setFetchSize(0);
            statement.setString(1, reader.run());
            statement.setString(2, reader.synchronousCommit());
            statement.execute();
            try (ResultSet row = statement.getResultSet()) {
                if (!row.next() || !row.getBoolean(1)) {
                    throw new SQLException("the server has been replaced");
                }
            }
            ServerMessages.throwIfStandbysMayLack(statement);
        }
    }

    /** Everyone sees the commit already, and only this session has heard that a failover may lose it. */
    private void tellReaders(long id, SQLWarning cancelled) {
        try (PreparedStatement statement =
                session.connection().prepareStatement(SqlTicket.doubtStatement(stores.dataset(), id) + "; COMMIT")) {
            statement.setFetchSize(0);
            statement.execute();
        } catch (SQLException failed) {
            cancelled.addSuppressed(failed);
        }
    }

    private void settle(long id) throws SQLException {
        if (ticket == null || (id == 0 && ticket.onlyForWriters())) {
            return;
        }
        try {
            stores.settler().settle(ticket, id);
        } catch (SQLException unsettled) {
            // The store may have been detached, and the next transaction must not go there too.
            stores.routes().awaitRefresh();
            throw unsettled;
        }
    }
}
