package dev.switchback.router;

/** What may be done when a call's answer is lost. */
enum Safety {
    /** Sent again, also when the agent has lost the store's answer. */
    READ,
    /** As a read, but an agent may hold it as long as a write during a switch, and then the store takes its own time. */
    SEARCH,
    /** Sent again, but an agent that says "unknown" has the last word. */
    SETTLE,
    /** Never sent again. */
    WRITE,
    /** As a write, but any agent can tell what became of it. So it waits for a silent one only while its server would. */
    LANDING,
    /** As a write, but the old store may need far longer, so it waits while the agent is heard from. */
    LARGE_LANDING;

    boolean writes() {
        return this == WRITE || this == LANDING || this == LARGE_LANDING;
    }
}
