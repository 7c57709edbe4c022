package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The space that a migration keeps for its way back. */
class BallastTest {
    private static final String WIDEN = "ALTER TABLE notes ALTER stars TYPE bigint";

    @Test
    void aRollbackFreesItBeforeItMakesAnythingAndContractLeavesNone() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TABLE notes (id integer PRIMARY KEY, stars integer, body text);
                INSERT INTO notes SELECT n, 1, repeat('x', 1000) FROM generate_series(1, 300) n""", Json.MAPPER.readTree("{\"notes\": [\"id\"]}"))) {
            rig.adopt().expand(rig.draft(WIDEN));
            assertThat(keptBytes(rig)).isGreaterThan(300_000);

            rig.database.alterAsSuperuser("""
                    CREATE FUNCTION no_space() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
                    CREATE EVENT TRIGGER no_space ON ddl_command_start WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION no_space()""");
            assertThatThrownBy(rig::discard).hasMessageContaining("53100");
            assertThat(keptBytes(rig)).isZero();

            rig.database.alterAsSuperuser("DROP EVENT TRIGGER no_space");
            rig.discard().migrate(rig.draft(WIDEN)).contract();
            assertThat(keptBytes(rig)).isZero();
        }
    }

    private static long keptBytes(Rig rig) throws SQLException {
        return Long.parseLong(rig.database
                .texts("SELECT coalesce(sum(pg_relation_size(oid)), 0) FROM pg_class WHERE relname = 'ballast'")
                .getFirst());
    }
}
