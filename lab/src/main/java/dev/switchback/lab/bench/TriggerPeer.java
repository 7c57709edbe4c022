package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.load.Waiting;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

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
    static long migrate(DirectShards shards, Employees employees, SplitSchema schema, Tuning tuning) {
        String batch = schema.sql("peer-batch");
        shards.inParallel(1, (connection, shard, stream) -> {
            DirectShards.execute(connection, schema.sql("peer-expand"));
            String last = text(connection, schema.sql("peer-last-key")).orElseThrow();
            for (Optional<String> after = Optional.of(schema.beforeAllKeys); after.isPresent(); ) {
                after = copyBatch(connection, batch, after.get(), tuning.batchRows(), last);
                Waiting.sleep(Duration.ofMillis(tuning.pauseMillis()));
            }
            // Quicker than keeping them up during the copy.
            for (String column : schema.indexedColumns()) {
                DirectShards.execute(connection, "CREATE INDEX CONCURRENTLY ON pay_periods (" + column + ")");
            }
            DirectShards.execute(connection, schema.sql("peer-foreign-key"));
            return DirectShards.execute(
                    connection, "ALTER TABLE pay_periods VALIDATE CONSTRAINT pay_periods_employee_id_fkey");
        });
        // Half of the cores compare, which leaves the other half to the load.
        int streams = Math.clamp(shards.streamsForAllCores() / 2, 1, tuning.mostComparers());
        return shards
                .inParallel(streams, (connection, shard, stream) -> {
                    KeyRange range = KeyRange.share(employees, stream, streams);
                    DirectShards.execute(connection, "SET jit = off");
                    return DirectShards.number(connection, schema.sql("peer-compare"), range.after(), range.last());
                })
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static Optional<String> text(Connection connection, String query, Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setObject(i + 1, parameters[i]);
            }
            try (ResultSet result = statement.executeQuery()) {
                return result.next() ? Optional.of(result.getString(1)) : Optional.empty();
            }
        }
    }

    /** Gives the batch's last key, unless it has reached {@code last}. */
    private static Optional<String> copyBatch(Connection connection, String batch, String after, int rows, String last)
            throws SQLException {
        while (true) {
            try {
                return text(connection, batch, after, rows, last);
            } catch (SQLException e) {
                if (!DEADLOCK.equals(e.getSQLState())) {
                    throw e;
                }
            }
        }
    }
}
