package dev.switchback.client;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call of a JDBC method, which can be made again on another server's object. */
record Call(Method method, List<@Nullable Object> arguments) {
    String name() {
        return method.getName();
    }

    <T> T argument(int index, Class<T> type) throws SQLException {
        Object argument = arguments.get(index);
        if (argument == null) {
            throw SqlFailures.misuse(name() + " does not take null", "22004");
        }
        return type.cast(argument);
    }

    @Nullable
    Object on(Object target) throws SQLException {
        try {
            return method.invoke(target, arguments.toArray());
        } catch (InvocationTargetException failed) {
            if (failed.getCause() instanceof SQLException known) {
                throw known;
            }
            if (failed.getCause() instanceof Error fatal) {
                throw fatal;
            }
            if (failed.getCause() instanceof RuntimeException bug) {
                throw bug;
            }
            throw new SQLException(failed.getCause());
        } catch (IllegalAccessException impossible) {
            throw new LinkageError(method.toString(), impossible);
        }
    }
}
