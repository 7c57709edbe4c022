package dev.switchback.client;

import dev.switchback.protocol.Backoff;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The application's connection. It outlives the sessions under it, and takes its settings from one to the next. */
final class LogicalConnection extends Facade {
    /** A session that is being left may hang, and its connection waits meanwhile. */
    private static final Duration FAREWELL = Duration.ofSeconds(2);

    private final Stores stores;
    private final @Nullable String placementValue;
    private final Settings settings = new Settings();
    private final Set<LogicalStatement> statements = new HashSet<>();
    /** Those that it has left, and that its statements keep from their pools. It goes back to them, and so needs no second one. */
    private final List<Session> lingering = new ArrayList<>();

    private volatile @Nullable Session session;
    private volatile boolean aborted;
    private @Nullable Transaction transaction;
    /** The driver would have begun a transaction with it. One of ours holds the fence, so it waits for a statement. */
    private @Nullable Call firstSchema;

    /** What the application has asked of its next transaction, and PostgreSQL takes only before our begin statement. */
    private final List<String> firstModes = new ArrayList<>();

    /** The open transaction's modes, for as long as it has done nothing but set them. */
    private List<String> onlyModes = List.of();

    /** Null until the application sets it, and till then the pools decide. */
    private @Nullable Boolean autoCommit;

    private volatile boolean closed;

    /** One statement's execution. */
    interface Execution {
        @Nullable
        Object run(Session session) throws SQLException;
    }

    private LogicalConnection(Stores stores, @Nullable String placementValue) {
        super(new ReentrantLock());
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
                try {
                    return handleWhileOpen(call);
                } finally {
                    awaitDriver();
                }
            }
        }
        return null;
    }

    private @Nullable Object handleWhileOpen(Call call) throws SQLException {
        switch (call.name()) {
            case "getAutoCommit" -> {
                return isAutoCommit();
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
            case "setSavepoint" -> {
                requireManualCommit(call);
                return execute(on -> call.on(on.connection()));
            }
            case "unwrap" -> {
                requireManualCommit(call);
                return execute(on -> {
                    Object driver = call.on(on.connection());
                    on.expose(driver);
                    return driver;
                });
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

    boolean isAutoCommit() throws SQLException {
        if (autoCommit == null && !stores.autoCommit().isDone()) {
            anySession();
        }
        return autoCommit != null ? autoCommit : stores.autoCommit().join();
    }

    @Nullable
    Object execute(Execution execution) throws SQLException {
        return execute(null, Effects.NONE, execution);
    }

    /** Runs it in the open transaction, or in a new one at that isolation; in auto-commit mode, that is settled before this returns. */
    @Nullable
    Object execute(@Nullable String isolation, Effects effects, Execution execution) throws SQLException {
        requireOpen();
        onlyModes = List.of();
        joinDriver();
        if (transaction == null) {
            List<String> modes = Stream.concat(firstModes.stream(), Stream.ofNullable(isolation))
                    .toList();
            try {
                transaction = new Transaction(stores, placementValue, search(new Search.Beginning(modes, autoCommit)));
                firstModes.clear();
            } finally {
                awaitDriver();
            }
        }
        Transaction running = transaction;
        boolean alone = isAutoCommit();
        try {
            Object result;
            try {
                Session current = Objects.requireNonNull(session);
                running.admit(effects);
                if (firstSchema != null) {
                    settings.make(firstSchema, current);
                    firstSchema = null;
                }
                settings.expect(effects);
                TransactionNotes notes =
                        effects.has(Effects.Kind.RESETS_ALL) ? TransactionNotes.on(current.connection()) : null;
                result = execution.run(current);
                if (notes != null) {
                    notes.putBack(current.connection());
                }
            } catch (SQLException failed) {
                if (!alone) {
                    throw running.explain(failed);
                }
                transaction = null;
                throw running.failWith(failed);
            }
            if (alone) {
                commit();
            }
            return result;
        } finally {
            if (alone) {
                rollBack();
            }
        }
    }

    /** For a lone SET TRANSACTION. A second one may fail after the begin statement, so the transaction then begins anew. */
    @Nullable
    Object setModes(String modes, @Nullable String isolation, Effects effects, Execution execution)
            throws SQLException {
        boolean beginsAnew = transaction != null && !onlyModes.isEmpty();
        if (beginsAnew) {
            List<String> earlier = onlyModes;
            rollBack();
            firstModes.addAll(earlier);
        }
        if (beginsAnew || modes.contains("deferrable")) {
            return executeAhead(modes, effects, execution);
        }
        boolean isFirst = transaction == null && firstSchema == null;
        List<String> all = Stream.concat(firstModes.stream(), Stream.of(modes)).toList();
        Object result = execute(isolation, effects, execution);
        if (isFirst && transaction != null && !Objects.requireNonNull(session).isExposed()) {
            onlyModes = all;
        }
        return result;
    }

    /** For a SET TRANSACTION that would fail after the begin statement. It runs in a transaction of its own, and is sent again before the next. */
    private @Nullable Object executeAhead(String modes, Effects effects, Execution execution) throws SQLException {
        Session current = configuredSession();
        // The application might begin the next transaction through the driver.
        if (transaction != null || current.isExposed()) {
            return execute(null, effects, execution);
        }
        try (Watch unused = watch(current)) {
            current.connection().setAutoCommit(false);
            Object result = execution.run(current);
            if (!isAutoCommit()) {
                firstModes.add(modes);
            }
            return result;
        } catch (SQLException failed) {
            throw current.isLostIn(failed) ? SqlFailures.runAgain("the connection was lost", failed) : failed;
        } finally {
            current.rollBack();
        }
    }

    /** Large objects are read and written by calls other than executions, and the driver begins a transaction for them. */
    @Nullable
    Object orInTransaction(SQLException failure, Execution again) throws SQLException {
        if (!SqlFailures.is(failure, "25P01") || transaction != null || isAutoCommit()) {
            throw explain(failure);
        }
        return execute(again);
    }

    /** A session for what needs no transaction, such as preparing a statement. */
    Session anySession() throws SQLException {
        Session current = session;
        return current != null && !current.isBroken() && !settings.areLackedBy(current) ? current : configuredSession();
    }

    private SQLException explain(SQLException failure) {
        return transaction == null ? failure : transaction.explain(failure);
    }

    Backoff patience() {
        return new Backoff(stores.patience());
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
        joinDriver();
        return transaction != null
                ? Objects.requireNonNull(session)
                : search(null).session();
    }

    /** What the application did through the driver's own objects since the last transaction has begun the next one. */
    private void joinDriver() throws SQLException {
        Session current = session;
        if (transaction == null && current != null && current.isInDriversTransaction()) {
            Search search = new Search(stores, placementValue, settings, null);
            try (Watch unused = watch(current)) {
                transaction = new Transaction(stores, placementValue, search.joinOn(current));
            }
        }
    }

    private void awaitDriver() {
        Session current = session;
        if (transaction == null && current != null && Objects.equals(chosenAutoCommit(), false)) {
            current.awaitDriver();
        }
    }

    private @Nullable Boolean chosenAutoCommit() {
        return autoCommit != null ? autoCommit : stores.autoCommit().getNow(null);
    }

    private Search.Found search(Search.@Nullable Beginning beginning) throws SQLException {
        Session previous = session;
        lingering.removeIf(left -> !left.lingers());
        List<Session> own = new ArrayList<>(lingering);
        if (previous != null) {
            own.add(previous);
        }
        Search.Found found = new Search(stores, placementValue, settings, beginning).run(own);
        Session next = found.session();
        if (lingering.remove(next)) {
            next.resume();
        }
        session = next;
        if (previous == null || previous == next) {
            return found;
        }
        next.rollBack();
        leave(previous, next);
        return search(beginning);
    }

    private void leave(Session left, Session next) throws SQLException {
        boolean isKnown = true;
        if (left.isUsed()) {
            isKnown = inheritFrom(left) || inheritUnseen(next);
            settings.noteHandoff();
        }
        left.retire();
        lingering.add(left);
        if (!isKnown || settings.areAnchored()) {
            close();
            throw SqlFailures.misuse(
                    "the connection is closed: it had to leave " + left.server().store()
                            + ", and its session locks, LISTEN, temporary tables or latest settings could not follow",
                    "08003");
        }
    }

    private boolean inheritFrom(Session left) {
        try (Watch unused = new Watch(left, stores.routes(), new Backoff(FAREWELL)::isOver)) {
            settings.inheritFrom(left);
            return true;
        } catch (SQLException lost) {
            left.cut();
            return false;
        }
    }

    private boolean inheritUnseen(Session next) {
        try (Watch unused = watch(next)) {
            settings.inheritUnseen(next);
            return true;
        } catch (SQLException lost) {
            return false;
        }
    }

    /** Between transactions it is only noted, because the next one may not run on this session. */
    private void set(Call call) throws SQLException {
        Settings.check(call);
        joinDriver();
        Session current = session;
        // The application may use the driver next, which must then have it.
        boolean isDueNow = current != null && current.isExposed();
        boolean beginsTransaction = call.name().equals("setSchema") && !isAutoCommit();
        if (transaction != null || (beginsTransaction && isDueNow)) {
            execute(on -> {
                settings.make(call, on);
                return null;
            });
        } else if (beginsTransaction) {
            firstSchema = call;
        } else {
            settings.note(call);
            if (isDueNow) {
                configuredSession();
            }
        }
    }

    private void setAutoCommit(boolean on) throws SQLException {
        if (on) {
            commit();
            rollBack();
        }
        autoCommit = on;
    }

    private void commit() throws SQLException {
        try {
            joinDriver();
        } catch (SQLException refused) {
            rollBack();
            throw refused;
        }
        Transaction ending = transaction;
        transaction = null;
        firstModes.clear();
        onlyModes = List.of();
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
        Session current = session;
        firstSchema = null;
        firstModes.clear();
        onlyModes = List.of();
        if (transaction != null) {
            transaction.rollBack();
            transaction = null;
        } else if (current != null) {
            current.rollBack();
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
        // A pool rolls back only after a statement, so with the plain driver this one reaches the next borrower.
        if (firstSchema != null) {
            settings.note(firstSchema);
        }
        rollBack();
        List.copyOf(statements).forEach(LogicalStatement::close);
        Session last = session;
        session = null;
        if (last != null) {
            // The application may have put its settings back for the pool's next borrower.
            last.close(() -> {
                if (last.isUsed() && settings.areLackedBy(last)) {
                    settings.bringUp(last);
                }
            });
        }
    }

    @Override
    void interrupt() {
        Session current = session;
        if (current != null) {
            current.cut();
        }
    }

    /** From any thread, so it leaves all else to {@link #close}. */
    private void abort() {
        aborted = true;
        Session current = session;
        if (current != null) {
            current.close(current::cut);
        }
    }

    private void requireOpen() throws SQLException {
        if (closed || aborted) {
            throw SqlFailures.misuse("the connection is closed", "08003");
        }
    }

    private void requireManualCommit(Call call) throws SQLException {
        if (isAutoCommit()) {
            throw SqlFailures.misuse(call.name() + " needs a transaction; call setAutoCommit(false) first", "25P01");
        }
    }
}
