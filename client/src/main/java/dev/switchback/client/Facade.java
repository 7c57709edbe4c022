package dev.switchback.client;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Stands in for a JDBC object. Its interfaces have some 600 methods, and all but a few are only passed on. */
abstract class Facade implements InvocationHandler {
    /** These are for another thread than the one that waits for the server. */
    private static final Set<String> OUT_OF_TURN = Set.of("abort", "cancel", "isClosed", "isValid");

    private final Lock turn;
    private @Nullable Object proxy;

    /** A connection and all that it gives out share one lock, or one thread could end another's transaction. */
    Facade(Lock turn) {
        this.turn = turn;
    }

    boolean isOutOfTurn(Call call) {
        return OUT_OF_TURN.contains(call.name());
    }

    /** It is being closed while another thread has the turn. The driver would end what that thread runs on it. */
    void interrupt() throws SQLException {}

    final Lock turn() {
        return turn;
    }

    abstract @Nullable Object handle(Call call) throws SQLException;

    final <T> T as(Class<T> type) {
        proxy = Proxy.newProxyInstance(Facade.class.getClassLoader(), new Class<?>[] {type}, this);
        return type.cast(proxy);
    }

    final Object proxy() {
        return Objects.requireNonNull(proxy);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // JDBC objects are equal only to themselves.
    public final @Nullable Object invoke(Object self, Method method, Object @Nullable [] arguments)
            throws SQLException {
        Call call = new Call(method, arguments == null ? List.of() : Arrays.asList(arguments));
        return switch (method.getName()) {
            case "equals" -> self == call.arguments().get(0);
            case "hashCode" -> System.identityHashCode(self);
            case "toString" -> getClass().getSimpleName() + "@" + Integer.toHexString(System.identityHashCode(self));
            case "unwrap" -> call.argument(0, Class.class).isInstance(self) ? self : handleInTurn(call);
            case "isWrapperFor" ->
                call.argument(0, Class.class).isInstance(self) || Objects.equals(handleInTurn(call), true);
            default -> handleInTurn(call);
        };
    }

    private @Nullable Object handleInTurn(Call call) throws SQLException {
        if (isOutOfTurn(call)) {
            return handle(call);
        }
        if (!turn.tryLock()) {
            if (call.name().equals("close")) {
                interrupt();
            }
            turn.lock();
        }
        try {
            return handle(call);
        } finally {
            turn.unlock();
        }
    }
}
