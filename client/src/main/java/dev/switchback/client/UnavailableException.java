package dev.switchback.client;

import dev.switchback.protocol.Problem;

/** Nothing was applied, and it is safe to try again. */
public final class UnavailableException extends SwitchbackException {
    private static final long serialVersionUID = 1;

    UnavailableException(Problem problem) {
        super(problem);
    }
}
