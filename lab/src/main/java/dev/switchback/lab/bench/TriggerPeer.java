package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.load.Waiting;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * An imitation of pgroll's method, not pgroll itself: a row trigger, serial batches of 1,000 rows on each shard with the
 * shards in parallel, then a compare. It ends with the same table and constraints as the plan.
 */
final class TriggerPeer {
    private static final String DEADLOCK = "40P01";

    /** What its operator can set. {@code mostComparers} is for each shard. */
    record Tuning(int batchRows, int pauseMillis, int mostComparers) {
        static final Tuning UNTHROTTLED = new Tuning(1000, 0, Integer.MAX_VALUE);

        /** Each is gentler, and slower, than the one before. */
        static final List<Tuning> LADDER = List.of(
                new Tuning(200, 0, 3),
                new Tuning(100, 0, 2),
                new Tuning(50, 0, 1),
                new Tuning(50, 5, 1),
                new Tuning(25, 10, 1));
    }

    private TriggerPeer() {}

    /** Gives the number of records that the compare found to differ. */
    static long migrate(DirectShards shards, Employees employees, Tuning tuning) {
        String batch = Resources.sql("peer-batch");
        shards.inParallel(1, (connection, shard, stream) -> {
            DirectShards.execute(connection, Resources.sql("peer-expand"));
            long lastId = DirectShards.number(connection, "SELECT max(id) FROM employees");
            for (long after = 0; after < lastId; ) {
                long next = copyBatch(connection, batch, after, tuning.batchRows());
                after = next == 0 ? lastId : next;
                Waiting.sleep(Duration.ofMillis(tuning.pauseMillis()));
            }
            DirectShards.execute(connection, Resources.sql("peer-foreign-key"));
            return DirectShards.execute(
                    connection, "ALTER TABLE pay_periods VALIDATE CONSTRAINT pay_periods_employee_id_fkey");
        });
        // Half of the cores compare, which leaves the other half to the load.
        int streams = Math.clamp(shards.streamsForAllCores() / 2, 1, tuning.mostComparers());
        return shards
                .inParallel(streams, (connection, shard, stream) -> {
                    KeyRange range = KeyRange.share(employees, stream, streams);
                    DirectShards.execute(connection, "SET jit = off");
                    return DirectShards.number(connection, Resources.sql("peer-compare"), range.after(), range.last());
                })
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static long copyBatch(Connection connection, String batch, long after, int rows) throws SQLException {
        while (true) {
            try {
                return DirectShards.number(connection, batch, after, rows);
            } catch (SQLException e) {
                if (!DEADLOCK.equals(e.getSQLState())) {
                    throw e;
                }
            }
        }
    }
}
