package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** BRIN stands in for an extension's method: built on an empty table, it knows nothing of the pages that come later. */
class TrainedIndexesTest {
    private static final String WIDEN = "ALTER TABLE readings ALTER id TYPE bigint";

    private final Rig rig = new Rig("""
            CREATE TABLE readings (id integer PRIMARY KEY, taken integer, padding text);
            INSERT INTO readings SELECT n, n, repeat('x', 1500) FROM generate_series(1, 60) n;
            CREATE INDEX by_time ON readings USING brin (taken) WITH (pages_per_range = 1);
            COMMENT ON INDEX by_time IS 'for reports'""", Json.MAPPER.readTree("{\"readings\": [\"id\"]}")).adopt();

    TrainedIndexesTest() throws SQLException {}

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEN, "ALTER TABLE readings PARTITION BY RANGE (id) EVERY 30"})
    void anIndexKnowsEveryRowThatWasCopied(String change) throws SQLException {
        rig.migrate(rig.draft(change));

        assertThat(rig.database.texts("""
                SELECT sum(brin_summarize_new_values(indexrelid)) FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = relam
                WHERE amname = 'brin' AND relkind = 'i' AND coalesce(pg_partition_root(indrelid), indrelid) = 'readings'::regclass""")).containsExactly("0");
        assertThat(rig.database.texts("SELECT obj_description('by_time'::regclass)"))
                .containsExactly("for reports");
    }

    @Test
    void aRebuildThatWasCutShortLeavesNothingBehind() throws SQLException {
        String invalid = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
        rig.expand(rig.draft(WIDEN));
        try (Connection reader = rig.database.connectOwner()) {
            Database.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
            rig.database.alter("SET lock_timeout = 1");
            assertThatThrownBy(() -> rig.database.alter("REINDEX INDEX CONCURRENTLY switchbacknew_things.by_time"))
                    .hasMessageContaining("lock timeout");
            rig.database.alter("RESET lock_timeout");
        }
        assertThat(rig.database.texts(invalid)).containsExactly("1");

        assertThat(rig.copy().verify().cutOver().database.texts(invalid)).containsExactly("0");
    }
}
