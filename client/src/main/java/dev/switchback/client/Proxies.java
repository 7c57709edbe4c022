package dev.switchback.client;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.stream.Stream;

/** Stand-ins for the objects of a driver or a pool. */
final class Proxies {
    private static final ClassValue<Class<?>[]> INTERFACES = new ClassValue<>() {
        @Override
        protected Class<?>[] computeValue(Class<?> type) {
            return publicInterfaces(type).distinct().toArray(Class<?>[]::new);
        }
    };

    private Proxies() {}

    /** It has every public interface of {@code type}, since applications cast. It has an identity of its own, and unwraps to itself where it can. */
    @SuppressWarnings("ReferenceEquality")
    static Object of(Class<?> type, InvocationHandler handler) {
        InvocationHandler withIdentity = (self, method, arguments) -> switch (method.getName()) {
            case "equals" -> self == arguments[0];
            case "hashCode" -> System.identityHashCode(self);
            case "toString" -> "Switchback " + type.getSimpleName();
            case "unwrap" ->
                ((Class<?>) arguments[0]).isInstance(self) ? self : handler.invoke(self, method, arguments);
            default -> handler.invoke(self, method, arguments);
        };
        return Proxy.newProxyInstance(type.getClassLoader(), INTERFACES.get(type), withIdentity);
    }

    private static Stream<Class<?>> publicInterfaces(Class<?> type) {
        return type.isInterface() && Modifier.isPublic(type.getModifiers())
                ? Stream.of(type)
                : Stream.<Class<?>>concat(Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
                        .flatMap(Proxies::publicInterfaces);
    }
}
