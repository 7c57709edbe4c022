package dev.switchback.router.sql;

/** An error for the client, with its SQLSTATE. */
public final class SqlRefusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String sqlState;

    public SqlRefusal(String sqlState, String message) {
        super(message, null, false, false);
        this.sqlState = sqlState;
    }

    public String sqlState() {
        return sqlState;
    }
}
