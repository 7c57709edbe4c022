package dev.switchback.client;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A result set or the database's metadata. Asked for what it came from, it gives our object and not the driver's. */
final class Dependent extends Facade {
    private final Object target;
    private final LogicalConnection connection;
    private final @Nullable Object statement;

    private Dependent(Object target, LogicalConnection connection, @Nullable Object statement) {
        this.target = target;
        this.connection = connection;
        this.statement = statement;
    }

    /** Returns anything else as it is. */
    static @Nullable Object wrap(@Nullable Object value, LogicalConnection connection, @Nullable Object statement) {
        if (value instanceof ResultSet) {
            return new Dependent(value, connection, statement).as(ResultSet.class);
        }
        return value instanceof java.sql.DatabaseMetaData
                ? new Dependent(value, connection, null).as(java.sql.DatabaseMetaData.class)
                : value;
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
            throw connection.explain(failed);
        }
    }
}
