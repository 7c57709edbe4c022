package dev.switchback.pgwire;

/** Why a connection cannot go on, as its client is told. */
public final class WireException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Diagnostic diagnostic;

    public WireException(Diagnostic diagnostic) {
        super(diagnostic.message(), null, false, false);
        this.diagnostic = diagnostic;
    }

    public WireException(String sqlState, String message) {
        this(Diagnostic.error(sqlState, message));
    }

    public static WireException malformed(String what) {
        return new WireException(SqlState.PROTOCOL_VIOLATION, what);
    }

    public Diagnostic diagnostic() {
        return diagnostic;
    }
}
