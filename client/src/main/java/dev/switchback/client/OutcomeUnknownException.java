package dev.switchback.client;

import dev.switchback.protocol.Problem;

/** The write may have been applied, or may yet be. Read the record, or repeat the write with a {@link Condition}. */
public final class OutcomeUnknownException extends SwitchbackException {
    private static final long serialVersionUID = 1;

    OutcomeUnknownException(Problem problem) {
        super(problem);
    }
}
