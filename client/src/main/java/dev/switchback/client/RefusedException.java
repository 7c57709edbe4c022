package dev.switchback.client;

import dev.switchback.protocol.Problem;

/** Nothing was applied, and the same request would be refused again. */
public final class RefusedException extends SwitchbackException {
    private static final long serialVersionUID = 1;

    RefusedException(Problem problem) {
        super(problem);
    }
}
