package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** What a DBA tunes on a table or its indexes while it migrates is there after contract. */
class TuningTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"boxes\": [\"id\"]}");
    private static final String BOXES = """
            CREATE TABLE boxes (id integer PRIMARY KEY, label text NOT NULL, size integer);
            CREATE INDEX by_size ON boxes (size) WITH (fillfactor = 75);
            CREATE UNIQUE INDEX by_label ON boxes (label);
            CREATE INDEX by_lower ON boxes (lower(label), upper(label));
            ALTER TABLE boxes CLUSTER ON by_size;
            ALTER INDEX by_lower ALTER 1 SET STATISTICS 20;
            INSERT INTO boxes SELECT i, 'l' || i, i FROM generate_series(1, 5) i;
            """;
    private static final String TUNING = """
            SELECT concat_ws(' ', relname, reloptions, relreplident, indisclustered, indisreplident)
            FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid WHERE relnamespace = 'public'::regnamespace
            UNION ALL
            SELECT concat_ws(' ', relname, attname, nullif(attstattarget, -1), attstorage,
                             ARRAY(SELECT option FROM unnest(attoptions) option WHERE NOT starts_with(option, 'pg_attver=')))
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 WHERE relnamespace = 'public'::regnamespace ORDER BY 1""";

    static Stream<String> changes() {
        return Stream.of("""
                ALTER TABLE boxes CLUSTER ON by_lower, REPLICA IDENTITY USING INDEX by_label;
                ALTER TABLE boxes SET (fillfactor = 70), ALTER label SET STORAGE MAIN, ALTER size SET STATISTICS 30, ALTER size SET (n_distinct = 5);
                ALTER INDEX by_lower ALTER 2 SET STATISTICS 40;""", """
                ALTER TABLE boxes SET WITHOUT CLUSTER, REPLICA IDENTITY FULL;
                ALTER INDEX by_lower ALTER 1 SET STATISTICS -1;""", """
                ALTER TABLE boxes CLUSTER ON boxes_pkey;
                ALTER INDEX boxes_pkey SET (fillfactor = 80);
                ALTER INDEX by_lower SET (fillfactor = 60);""");
    }

    @ParameterizedTest
    @MethodSource("changes")
    void inTheOldStoreOfAMove(String change) throws SQLException {
        try (MoveRig rig = new MoveRig(BOXES, TABLES).start().fill()) {
            rig.old.alter(change);
            assertMovesWith(rig, change);
        }
    }

    @ParameterizedTest
    @MethodSource("changes")
    void beforeTheNewStoreHasItsIndexes(String change) throws SQLException {
        try (MoveRig rig = new MoveRig(BOXES, TABLES).start()) {
            rig.old.alter(change);
            rig.beginAmending().fill();
            assertMovesWith(rig, change);
        }
    }

    @Test
    void inTheNewStoreOfAMove() throws SQLException {
        String change = """
                ALTER TABLE boxes CLUSTER ON by_lower; ALTER INDEX by_size SET (fillfactor = 60);
                ALTER INDEX by_lower ALTER 1 SET STATISTICS 25""";
        try (MoveRig rig = new MoveRig(BOXES, TABLES).start().fill().cutOver()) {
            rig.next.getFirst().alter(change);
            assertMovesWith(rig, change);
        }
    }

    @Test
    void anIndexThatIsMadeAnewStaysTheOneToClusterOn() throws SQLException {
        String change =
                "DROP INDEX by_size; CREATE INDEX by_size ON boxes (size, id); ALTER TABLE boxes CLUSTER ON by_size";
        try (MoveRig rig = new MoveRig(BOXES, TABLES).start().fill()) {
            rig.old.alter(change);
            assertMovesWith(rig, change);
        }
    }

    @ParameterizedTest
    @MethodSource("changes")
    void onATableThatIsBeingReplaced(String change) throws SQLException {
        try (Rig rig = new Rig(BOXES, TABLES).adopt();
                Database twin = new Database(BOXES + change)) {
            rig.migrate(rig.draft("ALTER TABLE boxes ALTER size TYPE bigint"))
                    .database
                    .alter(change);
            if (!rig.verify().mirror().faults().isEmpty()) {
                rig.amend().verify();
            }
            assertThat(rig.contract().database.texts(TUNING)).isEqualTo(twin.texts(TUNING));
        }
    }

    private static void assertMovesWith(MoveRig rig, String change) throws SQLException {
        try (Database twin = new Database(BOXES + change)) {
            if (!rig.verify().faults().isEmpty()) {
                assertThat(rig.amend().faults()).isEmpty();
            }
            rig.cutOver().verify().contract();
            assertThat(rig.next.getFirst().texts(TUNING)).isEqualTo(twin.texts(TUNING));
        }
    }
}
