package dev.switchback.client;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A pool's connection to the port, borrowed at its first use. It and its parts change nothing but some failures. */
final class PortConnection {
    private static final String NO_STORE_OPENED = "57P03";
    private static final Set<String> RUN_IT_AGAIN = Set.of("40001", "08001", NotAuthorityException.STATE);
    private static final String UNKNOWN_OUTCOME = "08007";
    private static final Set<String> NO_EFFECT =
            Set.of("40001", NO_STORE_OPENED, NotAuthorityException.STATE, "08006", "57P01", "53300", "53200", "54000");

    /** The driver's interfaces that can commit, or lead to one that can. They go by name, since the application brings the driver. */
    private static final Set<String> PARTS = Set.of(
            "java.sql.Statement",
            "java.sql.PreparedStatement",
            "java.sql.CallableStatement",
            "java.sql.ResultSet",
            "java.sql.DatabaseMetaData",
            "org.postgresql.core.QueryExecutor",
            "org.postgresql.copy.CopyOperation");

    /** Beside those named {@code exec}. The driver cancels a COPY whose end has failed, and throws what that gives instead. */
    private static final Set<String> END_A_STATEMENT =
            Set.of("insertRow", "updateRow", "deleteRow", "startCopy", "readFromCopy", "endCopy", "cancelCopy");

    /** It errs towards a match, as in a string or a function's body. */
    private static final Pattern COMMITS = Pattern.compile("(?is)(?:^|;|\\*/)(?:\\s|--[^\\r\\n]*+)*+(?:commit|end)\\b");

    interface Lender {
        Loan lend() throws SQLException;
    }

    private final Lender lender;
    private final RouteCache routes;
    private final Connection proxy = (Connection) Proxies.of(Connection.class, this::onConnection);
    private volatile @Nullable Loan borrowed;
    private volatile boolean inTransaction;
    private volatile boolean closed;
    private volatile boolean autoCommit;

    private PortConnection(Lender lender, RouteCache routes) {
        this.lender = lender;
        this.routes = routes;
    }

    static Connection open(Lender lender, RouteCache routes) {
        return new PortConnection(lender, routes).proxy;
    }

    private @Nullable Object onConnection(Object self, Method method, @Nullable Object[] arguments) throws Throwable {
        boolean closes = method.getName().equals("close") || method.getName().equals("abort");
        if (closes) {
            closed = true;
        }
        if (borrowed == null && (closes || method.getName().equals("isClosed"))) {
            return closes ? null : closed;
        }
        return watched(call(borrow(), method, arguments, false), self, method, arguments);
    }

    private @Nullable Object watched(
            @Nullable Object result, Object maker, Method method, @Nullable Object[] arguments) {
        boolean isPart = method.getName().equals("unwrap")
                ? arguments[0] instanceof Class<?> wanted && wanted.isInterface()
                : PARTS.contains(method.getReturnType().getName());
        return result != null && isPart
                ? Proxies.of(result.getClass(), new OnPart(result, maker, hasCommitText(method, "prepare", arguments)))
                : result;
    }

    private static boolean hasCommitText(Method method, String startOfName, @Nullable Object[] arguments) {
        return method.getName().startsWith(startOfName)
                && method.getParameterCount() > 0
                && arguments[0] instanceof String sql
                && COMMITS.matcher(sql).find();
    }

    private final class OnPart implements InvocationHandler {
        private final Object part;
        private final Object maker;
        private volatile boolean batchIsLost;

        /** It was prepared with a COMMIT, or has had one in a batch. */
        private volatile boolean holdsCommit;

        OnPart(Object part, Object maker, boolean holdsCommit) {
            this.holdsCommit = holdsCommit;
            this.part = part;
            this.maker = maker;
        }

        private @Nullable Object answer(Object self, Method method, @Nullable Object[] arguments) throws Throwable {
            if (method.getName().equals("getStatement") && maker instanceof Statement) {
                return maker;
            }
            holdsCommit |= hasCommitText(method, "addBatch", arguments);
            return switch (method.getName()) {
                case "getConnection" -> proxy;
                // A class has no proxy, but this one does all its work through the connection that it is given.
                case "getCopyAPI" -> {
                    Class<?> manager = method.getReturnType();
                    Class<?> connection =
                            Class.forName("org.postgresql.core.BaseConnection", false, manager.getClassLoader());
                    yield connection.isInstance(self)
                            ? manager.getConstructor(connection).newInstance(self)
                            : call(part, method, arguments, holdsCommit);
                }
                default -> watched(call(part, method, arguments, holdsCommit), self, method, arguments);
            };
        }

        /** The driver empties a batch that fails. Run again as the failure advises, it would succeed with no rows. */
        @Override
        public @Nullable Object invoke(Object self, Method method, @Nullable Object[] arguments) throws Throwable {
            String name = method.getName();
            boolean runsBatch = name.equals("executeBatch") || name.equals("executeLargeBatch");
            if (runsBatch && batchIsLost) {
                throw new SQLNonTransientException("the batch was emptied when it failed; add its rows again", "55000");
            }
            batchIsLost &= !name.equals("addBatch") && !name.equals("clearBatch");
            try {
                return answer(self, method, arguments);
            } catch (SQLException failure) {
                batchIsLost |= runsBatch && RUN_IT_AGAIN.contains(String.valueOf(failure.getSQLState()));
                throw failure;
            }
        }
    }

    private synchronized Connection borrow() throws SQLException {
        Loan loan = borrowed;
        if (loan == null && !closed) {
            try {
                loan = lender.lend();
            } catch (SQLException failed) {
                throw translated(failed, false);
            }
            borrowed = loan;
            if (closed) {
                // Another thread closed it meanwhile, and found nothing to give back.
                loan.connection().close();
            }
        }
        if (loan == null) {
            throw new SQLNonTransientConnectionException("the connection is closed", "08003");
        }
        return loan.connection();
    }

    private @Nullable Object call(Object target, Method method, @Nullable Object[] arguments, boolean holdsCommit)
            throws Throwable {
        String name = method.getName();
        boolean mayCommit = name.equals("commit")
                || name.equals("setAutoCommit")
                || ((name.startsWith("exec") || END_A_STATEMENT.contains(name)) && (isAutoCommit() || holdsCommit));
        checkBetweenTransactions(name, method.getParameterCount() == 0);
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failed) {
            throw failed.getCause() instanceof SQLException known
                    ? translated(known, mayCommit || hasCommitText(method, "exec", arguments))
                    : failed.getCause();
        }
    }

    /** A transaction that is open holds up a handoff, and so may finish. */
    private void checkBetweenTransactions(String method, boolean takesNothing) throws SQLException {
        Loan loan = borrowed;
        if (takesNothing && (method.equals("commit") || method.equals("rollback"))) {
            inTransaction = false;
        } else if (loan != null && (method.startsWith("exec") || method.equals("startCopy"))) {
            if (isAutoCommit() || !inTransaction) {
                loan.requireItsRecords(routes);
            }
            inTransaction = !autoCommit;
        }
    }

    /** A lost connection no longer tells. */
    private boolean isAutoCommit() throws SQLException {
        Connection connection = borrow();
        try {
            autoCommit = connection.getAutoCommit();
        } catch (SQLException lost) {
            // The call itself will say what is wrong.
        }
        return autoCommit;
    }

    private SQLException translated(SQLException failure, boolean mayCommit) {
        boolean isNotAuthority = NotAuthorityException.STATE.equals(failure.getSQLState());
        if (isNotAuthority) {
            routes.distrust();
        }
        if (mayCommit && failure instanceof BatchUpdateException batch && deniesItsCommits(batch)) {
            return new BatchUpdateException(
                    "a part of the batch has been committed, as its update counts show: " + batch.getMessage(),
                    UNKNOWN_OUTCOME,
                    batch.getErrorCode(),
                    batch.getLargeUpdateCounts(),
                    batch);
        }
        if (isNotAuthority) {
            return failure instanceof NotAuthorityException
                    ? failure
                    : new NotAuthorityException(String.valueOf(failure.getMessage()), failure);
        }
        if (NO_STORE_OPENED.equals(failure.getSQLState())) {
            return new SQLTransientConnectionException(failure.getMessage(), "08001", failure);
        }
        // The port says so itself unless it is what was lost. Not transient, so that no framework tries again.
        return mayCommit && isLoss(failure)
                ? new SQLNonTransientConnectionException(
                        "the transaction may or may not have been applied: " + failure.getMessage(),
                        UNKNOWN_OUTCOME,
                        failure)
                : failure;
    }

    /** In auto-commit mode the driver commits a long batch in parts, and the port's error speaks only of the last. */
    private static boolean deniesItsCommits(BatchUpdateException batch) {
        return NO_EFFECT.contains(String.valueOf(batch.getSQLState()))
                && LongStream.of(batch.getLargeUpdateCounts()).anyMatch(count -> count != Statement.EXECUTE_FAILED);
    }

    private static boolean isLoss(@Nullable Throwable failure) {
        return failure != null && (failure instanceof IOException || isLoss(failure.getCause()));
    }
}
