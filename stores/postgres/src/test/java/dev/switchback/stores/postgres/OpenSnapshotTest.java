package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move beside a backup, which holds a snapshot and every table. */
class OpenSnapshotTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String TAKEN =
            NAMES.fill("SELECT coalesce((parcel).size, 0) FROM ${code}.take(0, 1000, '{}')");

    @Test
    void entriesThatABackupKeepsAreNotReadAgain() throws SQLException {
        try (MoveRig rig = jobs();
                Connection backup = rig.old.connectApplication()) {
            Database.execute(backup, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.old.write("UPDATE jobs SET tries = 1");
            Outbox outbox = rig.side(true).outbox();
            outbox.clear(outbox.take(List.of()).parcel());

            // Other databases' transactions hold the bound back for a while.
            rig.old.alter(NAMES.fill("""
                    DO $$ DECLARE
                      _now xid8 := pg_snapshot_xmax(pg_current_snapshot());
                      _read bigint[] := '{}';
                    BEGIN
                      WHILE pg_snapshot_xmin(pg_current_snapshot()) < _now LOOP PERFORM pg_sleep(0.05); END LOOP;
                      FOR _round IN 1 .. 2 LOOP
                        PERFORM ${code}.take(0, 1000, '{}'), ${code}.holds_transactions(0), ${code}.has_unsettled('{0}');
                        _read := _read || (SELECT sum(pg_stat_get_xact_tuples_returned(indexrelid))::bigint + max(pg_stat_get_xact_tuples_returned(indrelid))
                                           FROM pg_index WHERE indrelid = (${moveName} || '.outbox')::regclass);
                      END LOOP;
                      ASSERT _read[1] >= 500 AND _read[2] = _read[1], _read::text;
                    END $$"""));
        }
    }

    @Test
    void aTransactionThatCommitsAfterLaterOnesIsStillTaken() throws SQLException {
        try (MoveRig rig = jobs();
                Connection slow = rig.old.connectApplication()) {
            Database.execute(slow, "BEGIN; UPDATE jobs SET tries = 1 WHERE id = 1");
            rig.old.write("UPDATE jobs SET tries = 1 WHERE id = 2");
            assertThat(rig.old.texts(TAKEN)).containsExactly("1");

            Database.execute(slow, "COMMIT");

            assertThat(rig.old.texts(TAKEN)).containsExactly("2");
        }
    }

    @Test
    void aMoveStartsIsAmendedAndIsCutOverWhileABackupHoldsEveryTable() throws SQLException {
        String shelved = "SELECT tablename FROM pg_tables WHERE schemaname ~ '^switchback(ex|gone)_'";
        try (MoveRig rig = adopted();
                Connection backup = rig.old.connectApplication()) {
            String tables = rig.old
                    .texts(
                            "SELECT string_agg(format('%I.%I', schemaname, tablename), ', ') FROM pg_tables WHERE schemaname ~ '^(public|switchback)'")
                    .getFirst();
            rig.old.alter(NAMES.fill("GRANT USAGE ON SCHEMA ${code}, ${state} TO application; GRANT SELECT ON ")
                    + tables + " TO application");
            Database.execute(
                    backup,
                    "SET application_name = pg_dump; BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK " + tables
                            + " IN ACCESS SHARE MODE; SELECT 1");

            rig.start().fill().old.alter("CREATE INDEX ON jobs (tries)");
            Rig.served(rig.amend().cutOver().wrapped("UPDATE jobs SET tries = 1 WHERE id = 1"));

            assertThat(rig.old.texts(shelved)).isNotEmpty();
            Database.execute(backup, "COMMIT");
            assertThat(rig.verify().old.texts(shelved)).isEmpty();
        }
    }

    private static MoveRig jobs() throws SQLException {
        MoveRig rig = adopted();
        rig.start().stopAgent();
        return rig;
    }

    private static MoveRig adopted() throws SQLException {
        return new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs SELECT generate_series(1, 500)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
    }
}
