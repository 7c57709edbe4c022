package dev.switchback.client;

import dev.switchback.protocol.data.SqlTicket;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The records' authority is a store that this data source was not given, and the transaction had no effect. A service
 * behind a route answers 421.
 */
public final class NotAuthorityException extends SQLException {
    private static final long serialVersionUID = 1;

    NotAuthorityException(String message, @Nullable Throwable cause) {
        super(message, SqlTicket.NOT_AUTHORITY, cause);
    }
}
