package dev.switchback.client;

import java.lang.reflect.Array;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.util.Calendar;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a parameter as it was when the driver took it, since the application is then free to change its own object. */
final class Snapshots {
    private static final String TYPED_TEXT = "org.postgresql.util.PGobject";

    private Snapshots() {}

    /** A copy, where one can be made, and else the value itself. */
    @SuppressWarnings("JavaUtilDate") // JDBC's own date types extend it.
    static @Nullable Object of(@Nullable Object value) {
        if (value == null) {
            return null;
        } else if (value.getClass().isArray()) {
            return ofArray(value);
        } else if (value instanceof Date date) {
            return date.clone();
        } else if (value instanceof Calendar calendar) {
            return calendar.clone();
        } else if (value instanceof Map<?, ?> map) {
            return new LinkedHashMap<>(map);
        } else if (value instanceof java.sql.Array array) {
            return ofSqlArray(array);
        }
        for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
            if (type.getName().equals(TYPED_TEXT)) {
                return ofTypedText(value, type);
            }
        }
        return value;
    }

    /** Whether what {@link #of} gave is sure to mean what it did then. A stream is not: it has been read. */
    static boolean isIntact(@Nullable Object snapshot) {
        if (snapshot == null) {
            return true;
        } else if (snapshot instanceof Object[] elements) {
            return Stream.of(elements).allMatch(Snapshots::isIntact);
        } else if (snapshot instanceof Map<?, ?> map) {
            return map.values().stream().allMatch(value -> value == null || value instanceof String);
        } else if (Proxy.isProxyClass(snapshot.getClass())) {
            return Proxy.getInvocationHandler(snapshot) instanceof ArrayText;
        }
        Class<?> type = snapshot.getClass();
        String home = type.getPackageName();
        return type.isArray()
                || type.getName().equals(TYPED_TEXT)
                || Stream.of(
                                String.class,
                                Boolean.class,
                                Character.class,
                                UUID.class,
                                Date.class,
                                Calendar.class,
                                Enum.class)
                        .anyMatch(known -> known.isInstance(snapshot))
                || (snapshot instanceof Number && (home.equals("java.lang") || home.equals("java.math")))
                || home.equals("java.time");
    }

    private static Object ofArray(Object array) {
        Class<?> element = array.getClass().getComponentType();
        int length = Array.getLength(array);
        Object copy = Array.newInstance(element, length);
        System.arraycopy(array, 0, copy, 0, length);
        if (copy instanceof Object[] elements) {
            for (int i = 0; i < length; i++) {
                Object inner = of(elements[i]);
                elements[i] = element.isInstance(inner) ? inner : elements[i];
            }
        }
        return copy;
    }

    /** By its text, because a subclass's clone may share what it holds. The driver is the application's, so we cannot name its types. */
    private static Object ofTypedText(Object value, Class<?> base) {
        try {
            Object copy = base.getConstructor().newInstance();
            for (String property : new String[] {"Type", "Value"}) {
                base.getMethod("set" + property, String.class)
                        .invoke(copy, base.getMethod("get" + property).invoke(value));
            }
            return copy;
        } catch (ReflectiveOperationException unreadable) {
            return value;
        }
    }

    private static Object ofSqlArray(java.sql.Array array) {
        try {
            return Proxy.newProxyInstance(
                    Snapshots.class.getClassLoader(),
                    new Class<?>[] {java.sql.Array.class},
                    new ArrayText(array.getBaseTypeName(), array.toString()));
        } catch (SQLException unreadable) {
            return array;
        }
    }

    /** All that the driver asks of an array that is not its own. It outlasts {@code free}, and the session that made the array. */
    private record ArrayText(String elementType, String text) implements InvocationHandler {
        @Override
        public Object invoke(Object self, Method method, Object @Nullable [] arguments) throws SQLException {
            return switch (method.getName()) {
                case "getBaseTypeName" -> elementType;
                case "toString" -> text;
                default -> throw SqlFailures.unsupported("a kept array has no " + method.getName());
            };
        }
    }
}
