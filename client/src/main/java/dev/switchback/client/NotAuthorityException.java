package dev.switchback.client;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The records' authority is a store that this data source was not given, or that this connection does not reach. The
 * transaction had no effect. A service behind a route answers 421.
 */
public final class NotAuthorityException extends SQLException {
    static final String STATE = "SB421";
    private static final long serialVersionUID = 1;

    NotAuthorityException(String message, @Nullable Throwable cause) {
        super(message, STATE, cause);
    }
}
