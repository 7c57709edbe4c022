package dev.switchback.protocol.access;

import java.util.Locale;

/** What a named token may do. The cluster's own token has no role, and may do everything. */
public enum Role {
    /** Reads and writes records, and searches, through routers. */
    APPLICATION,
    /** Reads status and history. */
    VIEWER,
    /** Views, and takes every step but the approval. */
    OPERATOR,
    /** Views, approves a contract, and lifts a freeze window. */
    APPROVER;

    public boolean includes(Role other) {
        return this == other || (other == VIEWER && this != APPLICATION);
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
