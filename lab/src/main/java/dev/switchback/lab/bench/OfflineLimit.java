package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Resources;
import java.util.stream.Collectors;

/** The least time that the split could take: no load, no triggers, no compare, and every core at work. */
final class OfflineLimit {
    private static final String PRIMARY_KEY = "ALTER TABLE pay_periods ADD PRIMARY KEY (employee_id, period);";

    private OfflineLimit() {}

    /** Times it with the primary key built afterwards and with the key in place, and gives the better. */
    static double seconds(DirectShards shards, Employees employees, SplitSchema schema) {
        return Math.min(seconds(shards, employees, schema, false), seconds(shards, employees, schema, true));
    }

    private static double seconds(DirectShards shards, Employees employees, SplitSchema schema, boolean keyFirst) {
        int streams = shards.streamsForAllCores();
        long start = System.nanoTime();
        shards.execute(schema.sql("limit-table") + (keyFirst ? PRIMARY_KEY : ""));
        shards.inParallel(streams, (connection, shard, stream) -> {
            KeyRange range = KeyRange.share(employees, stream, streams);
            return DirectShards.execute(connection, schema.sql("limit-copy").formatted(range.after(), range.last()));
        });
        shards.execute(Resources.sql("limit-settings").formatted(streams)
                + (keyFirst ? "" : PRIMARY_KEY)
                + schema.indexedColumns().stream()
                        .map("CREATE INDEX ON pay_periods (%s);"::formatted)
                        .collect(Collectors.joining())
                + "ALTER TABLE pay_periods ADD FOREIGN KEY (employee_id) REFERENCES employees ON DELETE CASCADE");
        double seconds = (System.nanoTime() - start) / 1e9;
        if (shards.sum("SELECT count(*) FROM pay_periods") != Volume.of(shards).rows()) {
            throw new IllegalStateException("the offline copy lost pay periods");
        }
        shards.execute("DROP TABLE pay_periods");
        Bench.progress(
                "  offline, primary key %s: %.2f s".formatted(keyFirst ? "in place" : "built afterwards", seconds));
        return seconds;
    }
}
