package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A session of the SQL port that names a move's old store reads it while it is closed. So does a list. */
class NamedStoreTest {

    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String SCHEMA = "CREATE TABLE jobs (id integer PRIMARY KEY); CREATE TABLE staying ()";
    private static final String COPIES_READ = "copies_read('{" + Fixtures.DATASET + "}')";

    private static MoveRig moving() throws SQLException {
        return new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))
                .start()
                .fill();
    }

    @Test
    void butNotBeforeARestartedOneHasBeenCompared() throws SQLException {
        try (MoveRig rig = moving()) {
            String enter = NAMES.fill("SELECT admission FROM ${sql}.enter('main', 0)");
            rig.stopAgent();
            rig.forgetTheOldRun();
            Fences fences = rig.side(true).fences();
            Epoch epoch = fences.read().orElseThrow().highestEpoch().next();

            fences.beginReadmit(epoch, "again", Rig.PATIENT);
            assertThatThrownBy(() -> rig.old.texts(enter)).hasFieldOrPropertyWithValue("SQLState", "SB421");

            fences.endReadmit(epoch, rig.side(false).fences().read().orElseThrow());
            assertThat(rig.old.texts(enter).getFirst()).contains("\"open\": false");
        }
    }

    @Test
    void anotherDatasetsSessionIsToldThatItHasReadAWriteWithOneCopy() throws SQLException {
        try (MoveRig rig = moving();
                PortSession guest = new PortSession(rig.old, "main")) {
            rig.stopAgent();
            assertThat(guest.call(COPIES_READ)).contains("\"lags\": false");
            rig.old.write("INSERT INTO jobs VALUES (1)");

            assertThat(guest.run("BEGIN; TABLE staying").call(COPIES_READ))
                    .contains("\"lags\": true", "\"unsettled\": false");
            assertThat(guest.run("TABLE jobs").call(COPIES_READ)).contains("\"unsettled\": true", "\"epochs\"");
            try (PortSession second = new PortSession(rig.old, "main")) {
                assertThat(second.call(COPIES_READ)).contains("\"unsettled\": false");
                second.run("SET switchback.sender = " + guest.text("SELECT pg_backend_pid()"));
                assertThat(second.call(COPIES_READ)).contains("\"unsettled\": true");
            }
        }
    }

    @Test
    void norDoesItReadADiskFromBeforeTheMove() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
                PortSession guest = new PortSession(rig.old, "main")) {
            guest.run("BEGIN; TABLE jobs").call(COPIES_READ);
            guest.run("SELECT pg_stat_force_next_flush(); COMMIT");
            rig.stopAgent();
            rig.forgetTheOldRun();

            guest.run("BEGIN; TABLE staying").call(COPIES_READ);
            assertThatThrownBy(() -> guest.run("TABLE jobs").call(COPIES_READ))
                    .hasFieldOrPropertyWithValue("SQLState", "SB421");
        }
    }

    @Test
    void aListWaitsWhileOnlyOneStoreHasAnAmendment() throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            rig.next.getFirst().alter("ALTER TABLE jobs ADD note text");
            rig.inspectAmendment();
            rig.refit(true);

            assertThat(rig.list(0, null))
                    .isInstanceOf(DataReply.Failed.class)
                    .asString()
                    .contains("amendment");
            assertThat(rig.verify().records()).isEmpty();
        }
    }

    @Test
    void aSilentNewStoreRefusesOnlyAReadThatMayShowWhatItLacks() throws SQLException {
        String mustWait = NAMES.fill("""
                SELECT concat(n, ${sql}.unsettled('{0}'), ${sql}.met_unsettled_table('{0}'))
                FROM (SELECT count(*) FROM jobs) read(n)""");
        try (MoveRig rig = moving().cutOver();
                Connection paused = rig.next.getFirst().connectApplication()) {
            assertThat(rig.old.texts(mustWait)).containsExactly("0ff");
            rig.stopAgent();
            rig.begin(paused, "INSERT INTO jobs VALUES (1)").seal().land();
            rig.next.getFirst().alterAsSuperuser("""
                    DO $$ BEGIN EXECUTE format('ALTER DATABASE %I CONNECTION LIMIT 0', current_database()); END $$""");
            try {
                rig.next.getFirst().alterAsSuperuser("""
                        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
                        WHERE datname = current_database() AND application_name = 'switchback'""");
                rig.startAgent();

                assertThat(rig.old.texts(mustWait)).containsExactly("1tt");
                assertThat(rig.settleRead()).isInstanceOf(DataReply.Failed.class);
            } finally {
                rig.next.getFirst().alterAsSuperuser("""
                        DO $$ BEGIN EXECUTE format('ALTER DATABASE %I CONNECTION LIMIT -1', current_database()); END $$""");
            }
        }
    }

    @Test
    void andIsShownAWriteOnlyOnceTheNewStoreHasIt() throws SQLException {
        try (MoveRig rig = moving().cutOver();
                PortSession reader = new PortSession(rig.old, "main");
                Connection paused = rig.next.getFirst().connectApplication()) {
            rig.begin(paused, "INSERT INTO jobs VALUES (1)").seal().land();
            String mustWait =
                    NAMES.fill("SELECT n || ' ' || ${sql}.unsettled('{0}') FROM (SELECT count(*) FROM %s) read(n)");

            assertThat(reader.text(mustWait.formatted("staying"))).isEqualTo("0 false");
            assertThat(reader.text(mustWait.formatted("jobs"))).isEqualTo("1 true");
            Rig.served(rig.settleRead());

            assertThat(rig.next.getFirst().texts("TABLE jobs")).containsExactly("1");
        }
    }
}
