package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.LoneDump;
import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Our role is seldom the one that owns the database, or that backs it up. */
class BackupTest {
    private static final String CASE = "partitioned-split";

    @Test
    void whoeverCouldDumpTheDatabaseStillCanAndTheDumpRestores() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = Rig.ofCase(CASE)) {
                Database database = rig.database;
                handOver(database);
                Indexed.feed(rig.adopt());
                assertRestores(database, "keeper", "adopted");
                rig.migrate(Fixtures.plan(
                        Fixtures.yaml("cases/" + CASE + "/plan.yaml").get("to")));
                assertRestores(database, "keeper", "migrating");
                assertRestores(database, "backup", "by_another");

                try (Connection keeper = connect(database, "keeper")) {
                    Database.execute(keeper, "CREATE TABLE entries_2030 PARTITION OF entries FOR VALUES IN (2030)");
                }
                try (Connection backup = connect(database, "backup")) {
                    assertThatThrownBy(() -> Database.execute(backup, """
                            CREATE TEMP TABLE mine (id integer);
                            CREATE TRIGGER borrowed AFTER INSERT ON mine FOR EACH ROW EXECUTE FUNCTION switchbackfn_things.row_written_0()"""))
                            .hasMessageContaining("permission denied for function");
                }
                assertThatThrownBy(() -> database.write("TABLE switchback_things.misfits"))
                        .hasMessageContaining("permission denied");
            }
        });
    }

    @Test
    void theOwnerOfTablesThatHideRowsCanDumpAWaitingTableAndOurs() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig("""
                    CREATE TABLE accounts (id integer PRIMARY KEY, name text, n integer); INSERT INTO accounts VALUES (1);
                    ALTER TABLE accounts ENABLE ROW LEVEL SECURITY""", Json.MAPPER.readTree("{\"accounts\": [\"id\"]}"))) {
                handOver(rig.database);
                Indexed.feed(rig.adopt());
                rig.migrate(rig.draft("ALTER TABLE accounts ALTER n TYPE bigint"));
                assertRestores(rig.database, "keeper", "hidden");
                rig.verify().contract();
                assertThat(rig.patch("1", "{\"n\": 2}").record()).contains("2");

                String us = rig.database.texts("SELECT current_user").getFirst();
                rig.database.alter("ALTER TABLE accounts OWNER TO CURRENT_USER");
                try (Session session = rig.datasetShard().server().background()) {
                    DumpAndPublicationRights rights = new DumpAndPublicationRights(
                            session, rig.datasetShard().names());
                    for (int look = 0; look < 20 && session.isTrue("SELECT " + rights.behind()); look++) {
                        rights.follow();
                    }
                }
                assertThat(rig.database.texts(
                                "SELECT DISTINCT tableowner FROM pg_tables WHERE schemaname ~ '^switchback'"))
                        .containsExactly(us);
            }
        });
    }

    @Test
    void bothStoresOfAMoveCanBeDumpedByTheirOwner() throws Throwable {
        OwnServers.run(() -> {
            JsonNode tables = Fixtures.yaml("cases/" + CASE + "/plan.yaml").get("dataset");
            try (MoveRig rig = new MoveRig(Fixtures.text("cases/" + CASE + "/schema.sql"), tables)) {
                rig.next.add(Database.newStore());
                handOver(rig.old);
                handOver(rig.next.getFirst());
                rig.start().fill();
                for (Database store : List.of(rig.old, rig.next.getFirst())) {
                    store.alterAsSuperuser("CREATE DATABASE copy OWNER keeper");
                    LoneDump.copy(urlFor(store, "keeper"), urlOfCopy(store, "copy"));
                }
            }
        });
    }

    @Test
    void aRoleReadsOurTablesOnlyWhileItMayReadTheDataset() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = Rig.ofCase(CASE)) {
                handOver(rig.database);
                Indexed.feed(rig.adopt());
                String readable = """
                        SELECT oid::regclass FROM pg_class
                        WHERE relnamespace::regnamespace::text ~ '^switchback' AND relkind IN ('r', 'S') AND has_table_privilege('backup', oid, 'SELECT') ORDER BY oid""";
                List<String> ours = rig.database.texts(readable);
                assertThat(ours).contains("switchback_things.misfits");
                for (List<String> change : List.of(
                        List.of("REVOKE SELECT ON entries FROM backup", "GRANT SELECT ON entries TO backup"),
                        List.of(
                                "ALTER TABLE accounts ENABLE ROW LEVEL SECURITY",
                                "ALTER TABLE accounts DISABLE ROW LEVEL SECURITY"))) {
                    rig.database.alter(change.getFirst());
                    rig.mirror();
                    assertThat(rig.database.texts(readable)).isEmpty();
                    rig.database.alter(change.getLast());
                    rig.mirror();
                    assertThat(rig.database.texts(readable)).isEqualTo(ours);
                }
            }
        });
    }

    /** The database and its tables go to a role that ours is a member of, and another may read them. */
    private static void handOver(Database database) throws SQLException {
        String us = database.texts("SELECT current_user").getFirst();
        String password = database.url().replaceFirst(".*password=", "");
        database.alterAsSuperuser("""
                CREATE ROLE keeper LOGIN PASSWORD '%2$s'; CREATE ROLE backup LOGIN PASSWORD '%2$s';
                GRANT keeper TO %1$s; GRANT SELECT ON ALL TABLES IN SCHEMA public TO backup;
                ALTER DEFAULT PRIVILEGES FOR ROLE %1$s IN SCHEMA public REVOKE ALL ON TABLES FROM application;
                ALTER DATABASE %3$s OWNER TO keeper;""".formatted(us, password, nameOf(database))
                + Sql.lines(database.tables(), table -> "ALTER TABLE " + table + " OWNER TO keeper;"));
    }

    private static String urlOfCopy(Database database, String copy) throws SQLException {
        return urlFor(database, "keeper").replace("/" + nameOf(database) + "?", "/" + copy + "?");
    }

    private static void assertRestores(Database database, String role, String copy) throws Exception {
        database.alterAsSuperuser("CREATE DATABASE " + copy + " OWNER keeper");
        String to = urlOfCopy(database, copy);
        LoneDump.copy(urlFor(database, role), to);
        try (Server restored = new Server(to);
                Session session = restored.brief()) {
            session.execute("UPDATE accounts SET name = 'restored' WHERE id = 1");
            assertThat(session.texts("SELECT k1 FROM switchback_things.versions WHERE counter > 0"))
                    .isEqualTo(List.of("1"));
        }
    }

    private static String nameOf(Database database) throws SQLException {
        return database.texts("SELECT current_database()").getFirst();
    }

    private static String urlFor(Database database, String role) {
        return database.url().replaceFirst("//.*?@", "//" + role + "@");
    }

    private static Connection connect(Database database, String role) throws SQLException {
        return DriverManager.getConnection(
                database.url().replaceFirst("^.*?@", "jdbc:postgresql://") + "&user=" + role);
    }
}
