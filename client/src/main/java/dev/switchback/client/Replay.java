package dev.switchback.client;

import java.io.InputStream;
import java.io.Reader;
import java.lang.reflect.Array;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings, parameters and batch that a statement has been given, so that another can be given the same. */
final class Replay {
    private final Map<String, Call> settings = new LinkedHashMap<>();
    private final Map<Object, Call> parameters = new HashMap<>();
    private final List<Call> batch = new ArrayList<>();

    // What could not be given to the current statement: streams are read once, and other objects may have changed.
    private final Set<Object> lostParameters = new HashSet<>();
    private boolean lostBatch;

    /** For a call that the statement has accepted. */
    void note(Call call) {
        String name = call.name();
        if (name.equals("clearParameters")) {
            parameters.clear();
            lostParameters.clear();
        } else if (name.equals("clearBatch")) {
            clearBatch();
        } else if (name.equals("addBatch")) {
            lostBatch |= !lostParameters.isEmpty();
            batch.addAll(parameters.values());
            batch.add(call);
        } else if (name.equals("registerOutParameter")) {
            settings.put(name + call.arguments().get(0), call);
        } else if (name.startsWith("set") || name.equals("closeOnCompletion")) {
            if (call.method().getDeclaringClass() == Statement.class) {
                settings.put(name, call);
            } else {
                lostParameters.remove(call.arguments().get(0));
                parameters.put(
                        call.arguments().get(0),
                        new Call(
                                call.method(),
                                call.arguments().stream().map(Replay::copy).toList()));
            }
        }
    }

    @Nullable
    Object parameter(int number) {
        Call setter = parameters.get(number);
        return setter == null ? null : setter.arguments().get(1);
    }

    void clearBatch() {
        batch.clear();
        lostBatch = false;
    }

    void requireNothingLost(boolean forBatch) throws SQLException {
        if (forBatch ? lostBatch : !lostParameters.isEmpty()) {
            throw SqlFailures.runAgain("the statement was prepared anew, and needs its parameters set again", null);
        }
    }

    void onto(Statement statement) throws SQLException {
        if (batch.stream().anyMatch(call -> holds(call, value -> !isFrozen(value)))) {
            batch.clear();
            lostBatch = true;
        }
        parameters.forEach((parameter, call) -> {
            if (holds(call, Replay::isStream)) {
                lostParameters.add(parameter);
            }
        });
        parameters.keySet().removeAll(lostParameters);
        for (Call call : settings.values()) {
            call.on(statement);
        }
        for (Call call : batch) {
            call.on(statement);
        }
        if (statement instanceof PreparedStatement prepared) {
            prepared.clearParameters();
        }
        for (Call call : parameters.values()) {
            call.on(statement);
        }
    }

    private static boolean holds(Call call, Predicate<Object> test) {
        return call.arguments().stream().filter(Objects::nonNull).anyMatch(test);
    }

    /** The driver has taken the value, so the application is free to change its own object. */
    @SuppressWarnings("JavaUtilDate") // JDBC's own date types extend it.
    private static @Nullable Object copy(@Nullable Object value) {
        if (value != null && value.getClass().isArray()) {
            int length = Array.getLength(value);
            Object copy = Array.newInstance(value.getClass().getComponentType(), length);
            System.arraycopy(value, 0, copy, 0, length);
            return copy;
        }
        return value instanceof Date date
                ? date.clone()
                : value instanceof Calendar calendar ? calendar.clone() : value;
    }

    /** Whether it is immutable or our own copy. Anything else may have been changed for a later row of the batch. */
    private static boolean isFrozen(Object value) {
        String home = value.getClass().getPackageName();
        return value.getClass().isArray()
                || Stream.of(
                                String.class,
                                Boolean.class,
                                Character.class,
                                UUID.class,
                                Date.class,
                                Calendar.class,
                                Enum.class)
                        .anyMatch(type -> type.isInstance(value))
                || (value instanceof Number && (home.equals("java.lang") || home.equals("java.math")))
                || home.equals("java.time");
    }

    private static boolean isStream(Object value) {
        return value instanceof InputStream || value instanceof Reader;
    }
}
