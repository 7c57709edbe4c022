package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Watch;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.SessionSettings;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.shard.PostgresWatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchTest {
    private static final String SCHEMA = """
            CREATE TYPE mood AS ENUM ('calm');
            CREATE FUNCTION one() RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT 1';
            CREATE TABLE events (id integer PRIMARY KEY, size bigint DEFAULT one(), mood mood) PARTITION BY RANGE (id);
            CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (10);
            INSERT INTO events VALUES (1, 1);""";
    private static final Plan PLAN = Fixtures.plan(Json.MAPPER.readTree("""
            {"create": "CREATE TABLE facts (id integer PRIMARY KEY, size integer, mood mood)",
             "tables": {"facts": {"record_key": ["id"]}}, "record": "SELECT id, size::bigint, mood FROM facts"}"""));

    @Test
    void itTellsOfEachChangeToWhatALookReads() throws SQLException {
        try (Rig rig = adopted();
                Watched watched = new Watched(rig)) {
            for (String change : List.of(
                    "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (10) TO (20)",
                    "ALTER TABLE events ADD note text",
                    "ALTER TABLE events RENAME note TO remark",
                    "CREATE INDEX ON events_0 (size)",
                    "CREATE OR REPLACE FUNCTION one() RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT 2'",
                    "ALTER TABLE events ADD CHECK (size > 0)",
                    "ALTER TABLE events DETACH PARTITION events_1",
                    "REVOKE TRUNCATE ON events FROM application",
                    "CREATE PUBLICATION chosen FOR TABLE events")) {
                watched.rest();
                rig.database.alter(change);
                assertThat(watched.isStirred()).as(change).isTrue();
            }
            for (String change :
                    List.of("ALTER TYPE mood ADD VALUE 'busy'", "CREATE VIEW sizes AS SELECT size FROM events")) {

                watched.rest();
                rig.database.alter(change);
                watched.passASecond();
                assertThat(watched.isStirred()).as(change).isTrue();
            }
        }
    }

    /** On a server of its own, since other tests' roles and settings concern every database. */
    @Test
    void writesAndOtherTablesAreNoChangeButCrashRecoveryIs() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = adopted();
                    Watched watched = new Watched(rig)) {
                rig.database.alterAsSuperuser("ALTER SYSTEM SET autovacuum = off");
                rig.database.alterAsSuperuser("SELECT pg_reload_conf()");
                rig.migrate(PLAN);
                rig.database.write("UPDATE events SET size = 2");
                watched.rest();
                rig.database.write("UPDATE events SET size = 3; INSERT INTO events VALUES (2, 2)");
                rig.database.alter("CREATE TABLE other (id integer PRIMARY KEY); ALTER TABLE other ADD note text");
                watched.passASecond();
                assertThat(watched.isStirred()).isFalse();

                rig.database.alter("COMMENT ON TABLE events IS 'alters no relation'");
                assertThat(watched.isStirred())
                        .as("the catalog is not read at each beat")
                        .isFalse();
                watched.passASecond();
                assertThat(watched.isStirred()).isTrue();
                watched.rest();

                rig.database.crash();
                // As behind a pooler, no question of the watch's meets a broken connection.
                watched.mendConnection();
                assertThat(watched.isStirred()).isTrue();
            }
        });
    }

    @Test
    void aBeatInAnotherSessionIsNoCauseToReadTheCatalog() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = adopted();
                    Watched watched = new Watched(rig)) {
                watched.rest();
                try (var _ = watched.server.brief()) {
                    watched.restWithWrites();
                }
                watched.restWithWrites();

                try (var _ = watched.server.brief()) {
                    rig.database.alter("COMMENT ON TABLE events IS 'alters no relation'");
                    assertThat(watched.isStirred()).isFalse();
                    rig.database.alter("ALTER TABLE events ADD note text");
                    assertThat(watched.isStirred()).isTrue();
                }
            }
        });
    }

    @Test
    void itTellsOfAMisfitAndWaitsForNoLock() throws SQLException {
        try (Rig rig = adopted().expand(PLAN).copy().verify();
                Watched watched = new Watched(rig);
                Session step = rig.datasetShard().server().background()) {
            watched.rest();
            step.begin("")
                    .execute("SET LOCAL idle_in_transaction_session_timeout = 0; LOCK "
                            + rig.datasetShard().names().state() + ".misfits");
            rig.database.write("SELECT pg_current_xact_id()");
            assertThat(watched.isStirred()).isTrue();
            step.commit("");

            watched.rest();
            rig.database.write("UPDATE events SET size = 5000000000");
            assertThat(watched.isStirred()).isTrue();
        }
    }

    @Test
    void looksGoOnWhileALockKeepsANewPartitionFromItsTriggers() throws SQLException {
        try (Rig rig = adopted();
                Watched watched = new Watched(rig);
                Connection writer = rig.database.connectApplication()) {
            rig.database.alter("CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (10) TO (20)");
            writer.setAutoCommit(false);
            Database.execute(writer, "LOCK events_1 IN ROW EXCLUSIVE MODE");
            for (int looks = 0; looks < 3; looks++) {
                assertThat(watched.lookAndCover()).isFalse();
            }
            writer.commit();
            watched.rest();
        }
    }

    private static Rig adopted() throws SQLException {
        return new Rig(SCHEMA, Json.MAPPER.readTree("{\"events\": [\"id\"]}")).adopt();
    }

    /** Plays the agent, and beats the pulse by hand. */
    private static final class Watched implements AutoCloseable {
        private final Rig rig;
        private final Server server;
        private final ChangePoller pulse;
        private Watch watch;
        private boolean told;
        private long nanos;

        Watched(Rig rig) {
            this.rig = rig;
            this.server = new Server(rig.database.url());
            this.pulse = new ChangePoller(server, () -> nanos);
        }

        void rest() {
            for (int looks = 0; !lookAndCover() || isStirred(); looks++) {
                assertThat(looks).as("looks before it comes to rest").isLessThan(20);
            }
            // Until the question is prepared, and no longer seems to have been parsed anew at each beat.
            for (int beats = 0; beats < 2 * SessionSettings.RUNS_BEFORE_PREPARING; beats++) {
                isStirred();
            }
        }

        void restWithWrites() throws SQLException {
            for (int beats = 0; beats < 2 * SessionSettings.RUNS_BEFORE_PREPARING; beats++) {
                rig.database.write("SELECT pg_current_xact_id()");
                isStirred();
            }
        }

        void passASecond() {
            nanos += 1_000_000_000;
        }

        boolean lookAndCover() {
            if (watch == null) {
                watch = PostgresWatch.ofShard(
                        rig.datasetShard(), pulse, rig.orders().migration());
            }
            if (new PostgresShard(rig.datasetShard())
                    .look(rig.orders())
                    .orElseThrow()
                    .outdated()) {
                rig.follow();
                if (!rig.lookUnder(rig.orders()).admitted()) {
                    rig.readmit();
                }
            }
            return watch.cover(() -> told = true);
        }

        boolean isStirred() {
            told = false;
            pulse.beat(Runnable::run);
            assertThat(watch.takeChange()).isEqualTo(told);
            return told;
        }

        void mendConnection() {
            try (Session session = server.brief()) {
                session.texts("SELECT 1");
            } catch (StoreException _) {
                mendConnection();
            }
        }

        @Override
        public void close() {
            server.close();
        }
    }
}
