package dev.switchback.client;

import dev.switchback.protocol.Backoff;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The application's connection. It outlives the sessions under it, and takes its settings from one to the next. */
final class LogicalConnection extends Facade {
    private final Stores stores;
    private final @Nullable String placementValue;
    private final Settings settings = new Settings();
    private final Set<LogicalStatement> statements = new HashSet<>();
    private volatile @Nullable Session session;
    private volatile boolean aborted;
    private @Nullable Transaction transaction;
    /** The driver would have begun a transaction with it. One of ours holds the fence, so it waits for a statement. */
    private @Nullable Call firstSchema;

    private boolean autoCommit = true;
    private boolean closed;

    /** One statement's execution. */
    interface Execution {
        @Nullable
        Object run(Session session) throws SQLException;
    }

    private LogicalConnection(Stores stores, @Nullable String placementValue) {
        this.stores = stores;
        this.placementValue = placementValue;
    }

    static Connection open(Stores stores, @Nullable String placementValue) {
        return new LogicalConnection(stores, placementValue).as(Connection.class);
    }

    @Override
    @Nullable
    Object handle(Call call) throws SQLException {
        switch (call.name()) {
            case "isClosed" -> {
                return closed || aborted;
            }
            // A session that has died is replaced at the next transaction.
            case "isValid" -> {
                return !closed && !aborted;
            }
            case "close" -> close();
            case "abort" -> abort();
            default -> {
                requireOpen();
                return handleWhileOpen(call);
            }
        }
        return null;
    }

    private @Nullable Object handleWhileOpen(Call call) throws SQLException {
        switch (call.name()) {
            case "getAutoCommit" -> {
                return autoCommit;
            }
            case "setAutoCommit" -> setAutoCommit(call.argument(0, Boolean.class));
            case "commit" -> {
                requireManualCommit(call);
                commit();
            }
            case "rollback", "releaseSavepoint" -> {
                requireManualCommit(call);
                if (call.arguments().isEmpty()) {
                    rollBack();
                } else {
                    execute(on -> call.on(on.connection()));
                }
            }
            // The begin statement comes first, so that no rollback to a savepoint can let go of the fence.
            case "setSavepoint", "unwrap" -> {
                requireManualCommit(call);
                return execute(on -> call.on(on.connection()));
            }
            case "createStatement", "prepareStatement", "prepareCall" -> {
                LogicalStatement statement = new LogicalStatement(this, call);
                statements.add(statement);
                return statement.as(call.method().getReturnType());
            }
            case "setReadOnly",
                    "setTransactionIsolation",
                    "setSchema",
                    "setCatalog",
                    "setHoldability",
                    "setTypeMap",
                    "setNetworkTimeout",
                    "setClientInfo" -> set(call);
            // Pools call these around every loan, which must not cost a connection to a store.
            case "beginRequest", "endRequest" -> {}
            case "clearWarnings", "getWarnings" -> {
                Session current = session;
                return current == null || current.isBroken() ? null : call.on(current.connection());
            }
            default -> {
                return Dependent.wrap(
                        firstSchema == null ? passOn(call) : execute(on -> call.on(on.connection())), this, null);
            }
        }
        return null;
    }

    boolean isAutoCommit() {
        return autoCommit;
    }

    @Nullable
    Object execute(Execution execution) throws SQLException {
        return execute(null, SqlText.Effects.NONE, execution);
    }

    /** Runs it in the open transaction, or in a new one at that isolation; in auto-commit mode, that is settled before this returns. */
    @Nullable
    Object execute(@Nullable String isolation, SqlText.Effects effects, Execution execution) throws SQLException {
        requireOpen();
        if (transaction == null) {
            transaction = new Transaction(stores, placementValue, search(true, isolation));
        }
        Transaction running = transaction;
        try {
            Object result;
            try {
                Session current = Objects.requireNonNull(session);
                if (firstSchema != null) {
                    settings.make(firstSchema, current);
                    firstSchema = null;
                }
                settings.expect(effects);
                result = execution.run(current);
            } catch (SQLException failed) {
                if (!autoCommit) {
                    throw running.explain(failed);
                }
                transaction = null;
                throw running.failWith(failed);
            }
            if (autoCommit) {
                commit();
            }
            return result;
        } finally {
            if (autoCommit) {
                rollBack();
            }
        }
    }

    /** Large objects are read and written by calls other than executions, and the driver begins a transaction for them. */
    @Nullable
    Object orInTransaction(SQLException failure, Execution again) throws SQLException {
        if (autoCommit || transaction != null || !SqlFailures.is(failure, "25P01")) {
            throw explain(failure);
        }
        return execute(again);
    }

    /** A session for what needs no transaction, such as preparing a statement. */
    Session anySession() throws SQLException {
        Session current = session;
        return current != null && !current.isBroken() ? current : configuredSession();
    }

    private SQLException explain(SQLException failure) {
        return transaction == null ? failure : transaction.explain(failure);
    }

    void forget(LogicalStatement statement) {
        statements.remove(statement);
    }

    /** Even a getter may ask the server, which may hang. */
    private @Nullable Object passOn(Call call) throws SQLException {
        Session current = configuredSession();
        if (transaction != null) {
            return call.on(current.connection());
        }
        try (Watch unused = watch(current)) {
            return call.on(current.connection());
        }
    }

    private Watch watch(Session idle) {
        return new Watch(idle, stores.routes(), () -> stores.pointAwayFrom(idle.server(), placementValue));
    }

    private Session configuredSession() throws SQLException {
        return transaction != null
                ? Objects.requireNonNull(session)
                : search(false, null).session();
    }

    private Search.Found search(boolean begin, @Nullable String isolation) throws SQLException {
        Session previous = session;
        Search.Found found = new Search(stores, placementValue, settings, begin, isolation).run(previous);
        session = found.session();
        if (previous != null && previous != found.session()) {
            boolean isReady = !inheritFrom(previous, found.session());
            previous.retire();
            if (settings.areAnchored()) {
                found.session().rollBack();
                close();
                throw SqlFailures.misuse(
                        "the connection is closed: it had to leave "
                                + previous.server().store()
                                + ", and its session locks, LISTEN or latest settings could not follow",
                        "08003");
            }
            if (!isReady) {
                found.session().rollBack();
                return search(begin, isolation);
            }
        }
        return found;
    }

    /** Gives whether the next session must begin again. The one that is left may hang, so it is asked only if there is a reason. */
    private boolean inheritFrom(Session left, Session next) {
        FunctionSettings ofFunctions;
        try (Watch unused = watch(next)) {
            ofFunctions = FunctionSettings.of(next);
        } catch (SQLException unreadable) {
            return true;
        }
        if (ofFunctions.names().isEmpty()) {
            return false;
        }
        try (Watch unused = new Watch(left, stores.routes(), new Backoff(stores.patience())::isOver)) {
            settings.inherit(ofFunctions, left);
        }
        return true;
    }

    /** Between transactions it is only noted, because the next one may not run on this session. */
    private void set(Call call) throws SQLException {
        Settings.check(call);
        if (transaction != null) {
            execute(on -> {
                settings.make(call, on);
                return null;
            });
        } else if (!autoCommit && call.name().equals("setSchema")) {
            firstSchema = call;
        } else {
            settings.note(call);
        }
    }

    private void setAutoCommit(boolean on) throws SQLException {
        if (on) {
            commit();
        }
        autoCommit = on;
    }

    private void commit() throws SQLException {
        Transaction ending = transaction;
        transaction = null;
        if (firstSchema != null) {
            settings.note(firstSchema);
            firstSchema = null;
        }
        if (ending != null) {
            try {
                ending.commit();
            } finally {
                readSettingsBack(ending.mayHaveCommitted());
            }
        }
    }

    private void rollBack() {
        firstSchema = null;
        if (transaction != null) {
            transaction.rollBack();
            transaction = null;
        }
        readSettingsBack(false);
    }

    private void readSettingsBack(boolean mayHaveCommitted) {
        Session current = session;
        if (current != null && !closed && settings.areInDoubt()) {
            try (Watch unused = watch(current)) {
                settings.readBack(current, mayHaveCommitted);
            }
        }
    }

    private void close() {
        if (closed) {
            return;
        }
        closed = true;
        rollBack();
        List.copyOf(statements).forEach(LogicalStatement::close);
        Session last = session;
        session = null;
        if (last != null) {
            last.close();
        }
    }

    /** From any thread, so it leaves all else to {@link #close}. */
    private void abort() {
        aborted = true;
        Session current = session;
        if (current != null) {
            current.cut();
            current.close();
        }
    }

    private void requireOpen() throws SQLException {
        if (closed || aborted) {
            throw SqlFailures.misuse("the connection is closed", "08003");
        }
    }

    private void requireManualCommit(Call call) throws SQLException {
        if (autoCommit) {
            throw SqlFailures.misuse(call.name() + " needs a transaction; call setAutoCommit(false) first", "25P01");
        }
    }
}
