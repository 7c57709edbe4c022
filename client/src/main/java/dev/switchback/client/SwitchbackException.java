package dev.switchback.client;

import dev.switchback.protocol.Problem;

/** A request that failed. Its class says what became of a write. */
public abstract sealed class SwitchbackException extends RuntimeException
        permits RefusedException, UnavailableException, OutcomeUnknownException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    SwitchbackException(Problem problem) {
        super(problem.code() + ": " + problem.detail());
        this.status = problem.status();
        this.code = problem.code();
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }

    /** The HTTP status. */
    public int status() {
        return status;
    }

    /** Such as {@code precondition_failed} or {@code mirror_unavailable}. */
    public String code() {
        return code;
    }
}
