package dev.switchback.router.sql;

/** What the two halves of a session's logic, {@link Conversation} and {@link Transactions}, both work on. */
record SessionParts(
        Seat seat,
        Inbox inbox,
        Replies replies,
        Prepared prepared,
        Carried carried,
        TypeNumbers types,
        SqlMetrics metrics) {}
