package dev.switchback.lab.history;

import java.util.List;

/**
 * The leave requests in all shards of one store, read by SQL.
 *
 * @param settled as in a {@link Snapshot}
 */
public record LeaveReading(String step, boolean settled, long from, long to, List<LeaveRow> rows) {
    /** As {@link Snapshot#owedUntil}. */
    public LeaveReading owedUntil(long moment) {
        return new LeaveReading(step, settled, Math.min(from, moment), to, rows);
    }
}
