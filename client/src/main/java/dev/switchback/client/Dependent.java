package dev.switchback.client;

import java.sql.Blob;
import java.sql.Clob;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A result set, a large object or the database's metadata. Asked for what it came from, it gives our object and not the driver's. */
final class Dependent extends Facade {
    private static final List<Class<?>> KINDS =
            List.of(ResultSet.class, DatabaseMetaData.class, Blob.class, Clob.class);

    private final Object target;
    private final LogicalConnection connection;
    private final @Nullable Object statement;

    private Dependent(Object target, LogicalConnection connection, @Nullable Object statement) {
        super(connection.turn());
        this.target = target;
        this.connection = connection;
        this.statement = statement;
    }

    /** Returns anything else as it is. */
    static @Nullable Object wrap(@Nullable Object value, LogicalConnection connection, @Nullable Object statement) {
        for (Class<?> kind : KINDS) {
            if (kind.isInstance(value)) {
                return new Dependent(Objects.requireNonNull(value), connection, statement).as(kind);
            }
        }
        return value;
    }

    @Override
    @Nullable
    Object handle(Call call) throws SQLException {
        try {
            return switch (call.name()) {
                case "getStatement" -> statement;
                case "getConnection" -> connection.proxy();
                case "unwrap" -> call.on(target);
                default -> wrap(call.on(target), connection, statement);
            };
        } catch (SQLException failed) {
            return wrap(connection.orInTransaction(failed, session -> call.on(target)), connection, statement);
        }
    }
}
