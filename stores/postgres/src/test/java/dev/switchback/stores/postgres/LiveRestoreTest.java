package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard goes back to an earlier state while its server keeps running. */
class LiveRestoreTest {
    private static final String SPLIT = "json-to-table";

    @Test
    void aDatabaseThatIsPutBackInALaterOnesPlaceGivesNoVersionAgain() throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            Database.Backup first = rig.database.setAside();
            Version lost =
                    rig.reconnect().readmit().patch("1", "{\"name\": \"lost\"}").version();

            first.restore();
            rig.reconnect();

            assertThat(rig.readmit()
                            .patch("1", "{\"name\": \"later\"}")
                            .version()
                            .epoch())
                    .isGreaterThan(lost.epoch());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"TRUNCATE", "DELETE FROM", "ALTER TABLE switchback_things.fences DISABLE TRIGGER USER; TRUNCATE"
            })
    void aRestoreOfTheDataAloneServesNothingUntilItIsReadmitted(String emptying) throws SQLException {
        try (Rig rig = Rig.ofCase(SPLIT).adopt()) {
            List<String> ours = List.of("boot", "fences", "state", "versions");
            rig.database.alter(Sql.join(";", ours, "CREATE TEMP TABLE %s AS TABLE switchback_things.%1$s"::formatted));
            Version lost = rig.patch("1", "{\"name\": \"lost\"}").version();

            rig.database.alter(Sql.join(
                    ";",
                    ours,
                    table -> "%s switchback_things.%s; INSERT INTO switchback_things.%2$s TABLE pg_temp.%2$s"
                            .formatted(emptying, table)));

            assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"early\"}")).hasMessageContaining("readmit");
            assertThat(rig.readmit()
                            .patch("1", "{\"name\": \"later\"}")
                            .version()
                            .epoch())
                    .isGreaterThan(lost.epoch());
        }
    }

    @Test
    void oneWithEveryTriggerOffIsNoticedAndGetsItsWritesBackFromTheOtherStore() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            rig.start().fill().awaitMark().stopAgent();
            rig.old.alterAsSuperuser("CREATE SCHEMA dump;" + forEachTable("CREATE TABLE dump.%2$I AS TABLE %1$s"));
            Rig.served(rig.startAgent().awaitRoutes().send(Operation.Kind.PATCH, "1", "{\"tries\": 7}"));
            rig.stopAgent();

            rig.old.alterAsSuperuser(forEachTable("ALTER TABLE %s DISABLE TRIGGER ALL")
                    + forEachTable("DELETE FROM %1$s; INSERT INTO %1$s OVERRIDING SYSTEM VALUE TABLE dump.%2$I")
                    + forEachTable("ALTER TABLE %s ENABLE TRIGGER ALL"));

            assertThatThrownBy(() -> rig.old.write("SET lock_timeout = 100; UPDATE jobs SET tries = 1"))
                    .isInstanceOf(SQLException.class);
            assertThat(rig.startAgent().readmit().awaitRoutes().old.texts("SELECT tries FROM jobs"))
                    .containsExactly("7");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aboveReadCommittedItIsNoticedTooAndAnOldSnapshotClosesNoSessionForGood(boolean snapshotIsOlder)
            throws SQLException {
        String atHome = "PREPARE at_home AS SELECT 1 / switchback_things.is_at_home('none')::integer; EXECUTE at_home";
        String snapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
        try (Rig rig = Rig.ofCase(SPLIT).adopt();
                Connection early = rig.database.connectOwner();
                Connection late = rig.database.connectOwner()) {
            Database.execute(early, snapshotIsOlder ? snapshot : "");
            Database.execute(late, snapshot);
            rig.database.alter("ALTER TABLE switchback_things.fences DISABLE TRIGGER USER");

            assertThatThrownBy(() -> Database.execute(early, (snapshotIsOlder ? "" : snapshot + ";") + atHome))
                    .hasMessageContaining("division by zero");

            Database.execute(early, "ROLLBACK");
            rig.readmit();
            Database.execute(late, atHome + "; COMMIT; EXECUTE at_home");
        }
    }

    /** The format takes the table, and a name for its copy. */
    private static String forEachTable(String format) {
        return """
                DO $$ BEGIN EXECUTE (SELECT string_agg(format(%s, oid::regclass, 't' || oid), ';') FROM pg_class
                                     WHERE relkind = 'r' AND relnamespace::regnamespace::text ~ '^(public|switchback)'); END $$;""".formatted(Sql.literal(format));
    }
}
