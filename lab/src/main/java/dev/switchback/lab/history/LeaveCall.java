package dev.switchback.lab.history;

import java.util.List;

/**
 * One request on the leave route, and its reply.
 *
 * @param exchange its key is the ticket, or 0 in a read of the employee's list. It has no version and nothing seen.
 * @param rows those in a successful reply
 */
public record LeaveCall(long employee, Exchange exchange, List<LeaveRow> rows) {}
