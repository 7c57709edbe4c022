package dev.switchback.lab.history;

import java.util.List;
import java.util.OptionalLong;

/**
 * The leave requests in all shards of one store, read by SQL.
 *
 * @param settled as in a {@link Snapshot}
 * @param owedUntil is present for a move's new store, as in {@link Snapshot#ofNewStore}
 */
public record LeaveReading(
        String step, boolean settled, long from, long to, List<LeaveRow> rows, OptionalLong owedUntil) {
    public LeaveReading(String step, boolean settled, long from, long to, List<LeaveRow> rows) {
        this(step, settled, from, to, rows, OptionalLong.empty());
    }

    public LeaveReading ofNewStore(long moment) {
        return new LeaveReading(step, settled, from, to, rows, OptionalLong.of(moment));
    }
}
