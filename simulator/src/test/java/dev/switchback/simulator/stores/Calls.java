package dev.switchback.simulator.stores;

import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.StoreDriver;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** Treats every call of the stores' interfaces alike, so that a new one needs no code here. */
public final class Calls {
    private Calls() {}

    @SuppressWarnings("ReferenceEquality") // It implements equals.
    public static <T> T intercept(Class<T> type, BiFunction<Method, Object[], Object> handler) {
        Object identity = new Object();
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    Object[] given = arguments == null ? new Object[0] : arguments;
                    // A simulated transaction is one step, so none is ever in the way.
                    if (method.getReturnType() == Fences.Hold.class) {
                        return Fences.Hold.none((Fences) proxy);
                    }
                    // Steps that share a transaction end as if they had come one after the other.
                    if (method.getReturnType() == Fences.Notice.class) {
                        return (Fences.Notice) () -> {};
                    }
                    // No simulated transaction or rule spans links, and no write passes the triggers.
                    if (Set.of("siblings", "loads").contains(method.getName())) {
                        return Optional.empty();
                    }
                    // They reach no server. Folding changes no answer, so the stores in memory do without.
                    if (Set.of("foldsWrites", "takesReadsAlong").contains(method.getName())) {
                        return false;
                    }
                    // It is calls of two servers, between which anything may happen.
                    if (method.getName().equals("installAfter")) {
                        return InvocationHandler.invokeDefault(proxy, method, given);
                    }
                    if (method.getDeclaringClass() != Object.class) {
                        return handler.apply(method, given);
                    }
                    return method.getName().equals("equals")
                            ? (Object) (proxy == given[0])
                            : invoke(identity, method, given);
                }));
    }

    /** Whether it gives another of the store's interfaces, and so does not reach the server. */
    public static boolean isAccessor(Method method) {
        Class<?> type = method.getReturnType();
        return type.isInterface() && type.getPackageName().equals(StoreDriver.class.getPackageName());
    }

    public static Object invoke(Object target, Method method, Object[] arguments) {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw (RuntimeException) e.getCause();
        } catch (IllegalAccessException e) {
            throw new LinkageError(method.toString(), e);
        }
    }
}
