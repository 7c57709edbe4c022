package dev.switchback.controller.raft;

import org.jspecify.annotations.Nullable;

/** Stored bytes that no release has written. Unlike those of a later format, they are of no use to any. */
final class DamagedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    DamagedException(String what, @Nullable Exception cause) {
        super(what + " is damaged", cause);
    }
}
