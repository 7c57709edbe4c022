package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;

/** How much data a fleet held after loading: pay periods, and the table's bytes with its index. */
record Volume(long rows, long bytes) {
    static Volume of(DirectShards shards) {
        return new Volume(
                shards.sum("SELECT sum(jsonb_array_length(pay_history)) FROM employees"),
                shards.sum("SELECT pg_total_relation_size('employees')"));
    }
}
