package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.spec.Placement.Rule;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.Slicing.ValueType;
import dev.switchback.stores.postgres.catalog.Keys;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Routers place a key in Java, and stores in SQL. */
class SlicingTest {
    private static final String INTEGERS =
            "SELECT generate_series(-70, 70) UNION SELECT unnest('{-9223372036854775808, 9223372036854775807}'::bigint[])";

    @Test
    void javaAndSqlAgree() throws SQLException {
        try (Database database = new Database("")) {
            for (int shards : List.of(1, 3, 4)) {
                agree(database, ValueType.INTEGER, Rule.MODULO, shards, INTEGERS);
                agree(database, ValueType.INTEGER, Rule.RANGES, shards, INTEGERS);
                agree(database, ValueType.INTEGER, Rule.HASH, shards, INTEGERS);
                agree(database, ValueType.UUID, Rule.HASH, shards, "SELECT md5(generate_series(1, 99)::text)::uuid");
                agree(database, ValueType.TEXT, Rule.HASH, shards, "SELECT repeat('ä😀 \\', generate_series(0, 40))");
            }
        }
    }

    private static void agree(Database database, ValueType type, Rule rule, int shards, String values)
            throws SQLException {
        Slicing slicing =
                new Slicing(List.of("id"), 0, type, rule, List.of(-5L, 0L, 33L).subList(0, shards - 1), shards, null);
        String from = " FROM (" + values + ") v(id) ORDER BY id";
        assertThat(database.texts("SELECT concat(" + Keys.shardOf(slicing, "id") + ", '/', "
                        + Keys.bucketOf(slicing, "id") + ")" + from))
                .as("%s", slicing)
                .isEqualTo(database.texts("SELECT id" + from).stream()
                        .map(value -> slicing.sliceOf(List.of(value)))
                        .map(slice -> slice.shard() + "/" + slice.bucket())
                        .toList());
    }
}
