package dev.switchback.protocol.search;

/** When a write is acknowledged during a rebuild. */
public enum Acknowledge {
    /** Once both layouts have it. */
    INDEXED,
    /**
     * At its commit, which queues its key for both. That more than halves the write p99. It is not the default because the write has
     * one copy for a moment. Use it where latency matters more. See journal/who-waits-for-an-index.md.
     */
    QUEUED;

    /** What an operator is told while no write waits. */
    public static final String WHAT_QUEUING_GIVES_UP =
            "a write is acknowledged once PostgreSQL has it and has queued it for the index; searches through a router"
                    + " show it all the same, and direct ones a moment later";
}
