package dev.switchback.router.sql.transaction;

import dev.switchback.router.sql.SqlMetrics;
import dev.switchback.router.sql.handoff.Carried;
import dev.switchback.router.sql.handoff.Prepared;
import dev.switchback.router.sql.handoff.ServerSeat;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.wire.ClientMessages;
import dev.switchback.router.sql.wire.Replies;

/** What the two halves of a session's logic, {@code Conversation} and {@link Transactions}, both work on. */
public record SessionParts(
        ServerSeat seat,
        ClientMessages inbox,
        Replies replies,
        Prepared prepared,
        Carried carried,
        TypeNumbers types,
        SqlMetrics metrics) {}
