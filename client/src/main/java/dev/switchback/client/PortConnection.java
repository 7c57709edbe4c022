package dev.switchback.client;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A pool's connection to the port, borrowed at its first use. It and its statements change nothing but some failures. */
final class PortConnection {
    private static final String NO_STORE_OPENED = "57P03";
    private static final Set<String> RUN_IT_AGAIN = Set.of("40001", "08001", NotAuthorityException.STATE);
    private static final String UNKNOWN_OUTCOME = "08007";
    private static final Set<String> NO_EFFECT =
            Set.of("40001", NO_STORE_OPENED, NotAuthorityException.STATE, "08006", "57P01", "53300", "53200", "54000");

    interface Lender {
        Connection lend() throws SQLException;
    }

    private final Lender lender;
    private final RouteCache routes;
    private final Connection proxy = proxy(Connection.class, this::onConnection);
    private volatile @Nullable Connection borrowed;
    private volatile boolean closed;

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
        Object result = call(borrow(), method, arguments);
        return result instanceof Statement statement && Statement.class.isAssignableFrom(method.getReturnType())
                ? proxy(method.getReturnType(), new OnStatement(statement))
                : result;
    }

    private final class OnStatement implements InvocationHandler {
        private final Statement statement;
        private volatile boolean batchIsLost;

        OnStatement(Statement statement) {
            this.statement = statement;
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
                return name.equals("getConnection") ? proxy : call(statement, method, arguments);
            } catch (SQLException failure) {
                batchIsLost |= runsBatch && RUN_IT_AGAIN.contains(String.valueOf(failure.getSQLState()));
                throw failure;
            }
        }
    }

    private synchronized Connection borrow() throws SQLException {
        Connection connection = borrowed;
        if (connection == null && !closed) {
            try {
                connection = lender.lend();
            } catch (SQLException failed) {
                throw translated(failed, false);
            }
            borrowed = connection;
            if (closed) {
                // Another thread closed it meanwhile, and found nothing to give back.
                connection.close();
            }
        }
        if (connection == null) {
            throw new SQLNonTransientConnectionException("the connection is closed", "08003");
        }
        return connection;
    }

    private @Nullable Object call(Object target, Method method, @Nullable Object[] arguments) throws Throwable {
        String name = method.getName();
        // Asked beforehand, since a lost connection no longer tells.
        boolean mayCommit = name.equals("commit")
                || name.equals("setAutoCommit")
                || (name.startsWith("execute") && borrow().getAutoCommit());
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failed) {
            throw failed.getCause() instanceof SQLException known ? translated(known, mayCommit) : failed.getCause();
        }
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

    /** It has an identity of its own, and unwraps to itself where it can. */
    @SuppressWarnings("ReferenceEquality")
    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        InvocationHandler withIdentity = (self, method, arguments) -> switch (method.getName()) {
            case "equals" -> self == arguments[0];
            case "hashCode" -> System.identityHashCode(self);
            case "toString" -> "Switchback " + type.getSimpleName();
            case "unwrap" ->
                ((Class<?>) arguments[0]).isInstance(self) ? self : handler.invoke(self, method, arguments);
            default -> handler.invoke(self, method, arguments);
        };
        return type.cast(
                Proxy.newProxyInstance(PortConnection.class.getClassLoader(), new Class<?>[] {type}, withIdentity));
    }
}
