package dev.switchback.router.sql;

/** What the two halves of a session's logic, {@link Conversation} and {@link Transactions}, both work on. */
record SessionParts(
        ServerSeat seat,
        ClientMessages inbox,
        Replies replies,
        Prepared prepared,
        Carried carried,
        TypeNumbers types,
        SqlMetrics metrics) {}
