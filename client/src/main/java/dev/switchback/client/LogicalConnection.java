package dev.switchback.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The application's connection. It outlives the sessions under it, and takes its settings from one to the next. */
final class LogicalConnection extends Facade {
    private final Stores stores;
    private final @Nullable String placementValue;
    private final Map<String, Call> settings = new LinkedHashMap<>();
    private final Set<LogicalStatement> statements = new HashSet<>();
    private volatile @Nullable Session session;
    private volatile boolean aborted;
    private @Nullable Transaction transaction;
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
                return Dependent.wrap(passOn(call), this, null);
            }
        }
        return null;
    }

    boolean isAutoCommit() {
        return autoCommit;
    }

    @Nullable
    Object execute(Execution execution) throws SQLException {
        return execute(null, execution);
    }

    /** Runs it in the open transaction, or in a new one at that isolation; in auto-commit mode, that is settled before this returns. */
    @Nullable
    Object execute(@Nullable String isolation, Execution execution) throws SQLException {
        requireOpen();
        if (transaction == null) {
            transaction = new Transaction(stores, placementValue, search(true, isolation));
        }
        Transaction running = transaction;
        try {
            Object result;
            try {
                result = execution.run(Objects.requireNonNull(session));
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

    /** A session for what needs no transaction, such as preparing a statement. */
    Session anySession() throws SQLException {
        Session current = session;
        return current != null && !current.isBroken() ? current : configuredSession();
    }

    SQLException explain(SQLException failure) {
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
        try (Watch unused =
                new Watch(current, stores.routes(), () -> stores.pointAwayFrom(current.server(), placementValue))) {
            return call.on(current.connection());
        }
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
            previous.retire();
        }
        return found;
    }

    /** Between transactions it is only noted, because the next one may not run on this session. */
    private void set(Call call) throws SQLException {
        boolean oneProperty =
                call.name().equals("setClientInfo") && call.arguments().size() == 2;
        String name = oneProperty ? call.name() + call.arguments().get(0) : call.name();
        if (transaction != null) {
            Objects.requireNonNull(session).apply(name, call);
        }
        settings.remove(name);
        settings.put(name, call);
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
        if (ending != null) {
            ending.commit();
        }
    }

    private void rollBack() {
        if (transaction != null) {
            transaction.rollBack();
            transaction = null;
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
