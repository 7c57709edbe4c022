package dev.switchback.lab.history;

import java.util.List;

/**
 * The leave requests in all shards of one store, read by SQL.
 *
 * @param settled as in a {@link Snapshot}
 * @param mayServe and {@code owedUntil} are as in {@link Snapshot#ofNewStore}
 */
public record LeaveReading(
        String step, boolean settled, long from, long to, List<LeaveRow> rows, boolean mayServe, long owedUntil) {
    public LeaveReading(String step, boolean settled, long from, long to, List<LeaveRow> rows) {
        this(step, settled, from, to, rows, false, Long.MAX_VALUE);
    }

    public LeaveReading ofNewStore(boolean serves, long moment) {
        return new LeaveReading(step, settled, from, to, rows, serves, moment);
    }
}
