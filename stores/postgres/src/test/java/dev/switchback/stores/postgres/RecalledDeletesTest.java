package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A readmit asks the new store about every record of a disk from before the move's first mark. */
class RecalledDeletesTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String RECONCILING = "UPDATE ${move}.links SET reconciling = true, readmit = 99;";

    @Test
    void aGroupFindsTheDeletedOnesWithNoCallForEachOfTheOthers() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                        CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 1000);
                        CREATE TABLE lines (said text); INSERT INTO lines SELECT generate_series(1, 1000) / 2""").start().fill()) {
            String records = rig.old
                    .texts(NAMES.fill("SELECT ${code}.keys_between(NULL, NULL, NULL)"))
                    .getFirst();
            GroupTest.served(rig, "DELETE FROM jobs WHERE id IN (1, 500); DELETE FROM lines WHERE said = '7'");
            rig.sweep().stopAgent();
            Database next = rig.next.getFirst();
            List<String> tombstones = next.texts(NAMES.fill("SELECT k1 FROM ${state}.versions"));

            next.alterAsSuperuser(NAMES.fill(RECONCILING + """
                            SET track_functions = 'pl';
                            SELECT ${code}.recall_deletes(0, 99, jsonb_populate_record(NULL::${code}.parcel, jsonb_build_object(
                              'keys', keys::text, 'epochs', zeros, 'counters', zeros)))
                            FROM (SELECT $keys$%s$keys$::${code}.key[]) k(keys), CAST(array_fill(0, ARRAY[cardinality(keys)]) AS text) zeros;
                            CREATE TABLE calls AS SELECT max(calls) FROM pg_stat_xact_user_functions;
                            GRANT SELECT ON calls TO PUBLIC""").formatted(records));

            assertThat(tombstones).isEmpty();
            assertThat(next.texts(NAMES.fill("SELECT k1 FROM ${state}.versions WHERE epoch = 99")))
                    .containsExactlyInAnyOrder("public.jobs", "public.jobs", "public.lines");
            assertThat(Long.parseLong(next.texts("TABLE calls").getFirst())).isLessThan(100);
        }
    }
}
