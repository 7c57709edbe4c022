package dev.switchback.client;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands in for a JDBC object. Its interfaces have some 600 methods, and all but a few are only passed on. */
abstract class Facade implements InvocationHandler {
    private @Nullable Object proxy;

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
            case "unwrap" -> call.argument(0, Class.class).isInstance(self) ? self : handle(call);
            case "isWrapperFor" -> call.argument(0, Class.class).isInstance(self) || Objects.equals(handle(call), true);
            default -> handle(call);
        };
    }
}
