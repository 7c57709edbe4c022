package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.doctor.Finding;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.plan.ShardDoctor;
import dev.switchback.stores.postgres.plan.WalAdvice;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check, on a server where the thing is really broken. */
class ShardDoctorTest {
    private static final String SCHEMA = "CREATE TABLE \"Notes\" (id int PRIMARY KEY)";

    /** Where the fix is SQL, running it must clear the finding. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            create_right       | REVOKE CREATE ON DATABASE {db} FROM {role}
            plpgsql            | REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC
            schema_right       | REVOKE CREATE ON SCHEMA public FROM pg_database_owner
            search_path        | GRANT CREATE ON SCHEMA public TO PUBLIC
            search_path        | GRANT CREATE ON SCHEMA public TO application
            ownership          | ALTER TABLE "Notes" OWNER TO application
            connections        | ALTER DATABASE {db} CONNECTION LIMIT 10
            synchronous_commit | ALTER DATABASE {db} SET synchronous_commit = off
            read_only          | ALTER DATABASE {db} SET default_transaction_read_only = on
            """)
    void itsFixMendsIt(String check, String breakage) throws SQLException {
        try (Database database = new Database(SCHEMA)) {
            assertThat(checks(database.url())).isEmpty();
            database.alterAsSuperuser(breakage.replace(
                            "{db}", database.texts("SELECT current_database()").getFirst())
                    .replace("{role}", database.texts("SELECT current_user").getFirst()));
            assertThat(checks(database.url())).containsExactly(check);

            String fix = findings(database.url()).getFirst().fix();
            // Of two ways, the one that leaves the server's other tests alone.
            String sql = fix.substring(Math.max(0, fix.indexOf("ALTER"))).replaceFirst(", or .*", "");
            database.alterAsSuperuser("BEGIN READ WRITE; " + sql + "; COMMIT");
            assertThat(checks(database.url())).isEmpty();
        }
    }

    @Test
    void theDiskThatIsSaidToBeFreeIsHeldAgainstTheTablesAndTheWal() throws SQLException {
        try (Database database = new Database("""
                CREATE TABLE notes (id int) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF notes DEFAULT;
                INSERT INTO notes SELECT generate_series(1, 10000)""")) {
            long needed = Long.parseLong(database.texts("""
                    SELECT pg_total_relation_size('rest') + pg_size_bytes(current_setting('max_wal_size'))
                           + pg_size_bytes(current_setting('wal_keep_size'))""").getFirst());

            assertThat(disk(database, needed - 1).level()).isEqualTo(Finding.Level.WARNING);
            assertThat(disk(database, needed + (1 << 20)).level()).isEqualTo(Finding.Level.OK);
            assertThat(disk(database, null).message()).contains("NOT checked");
        }
    }

    @Test
    void aCopyThatOutgrowsTheSpareWalFilesGetsAdvice() throws SQLException {
        try (Database database = new Database("");
                Server server = new Server(database.url());
                Session session = server.brief()) {
            assertThat(WalAdvice.forCopyOf(session, 1L << 20)).isEmpty();
            assertThat(WalAdvice.forCopyOf(session, 1L << 40).orElseThrow()).contains("may keep only ", "to 1572864MB");

            database.alterAsSuperuser("GRANT EXECUTE ON FUNCTION pg_ls_waldir TO PUBLIC");
            assertThat(WalAdvice.forCopyOf(session, 1L << 40).orElseThrow()).contains("the server has ");
        }
    }

    private static Finding disk(Database database, Long freeBytes) {
        return new ShardDoctor("main-0", database.url())
                .examine(List.of("notes"), freeBytes).stream()
                        .filter(finding -> finding.check().equals("disk"))
                        .findFirst()
                        .orElseThrow();
    }

    @Test
    void aWrongLoginOrTableIsNamed() throws SQLException {
        try (Database database = new Database("")) {
            assertThat(checks(database.url())).containsExactly("table");
            assertThat(findings(database.url() + "x"))
                    .singleElement()
                    .satisfies(finding -> assertThat(finding.fix()).contains("pgpass"));
        }
    }

    @Test
    void aPoolerIsNoticedAndOnlyThereAreTimeoutsAFinding() throws Throwable {
        Hosting.OLD_DEFAULTS.run(() -> {
            try (Database database = new Database(SCHEMA)) {
                assertThat(checks(database.url())).containsOnly("synchronous_commit", "old_syntax");
            }
        });
        Hosting.POOLED_OLD_DEFAULTS.run(() -> {
            try (Database database = new Database(SCHEMA)) {
                assertThat(checks(database.url())).containsOnly("synchronous_commit", "old_syntax", "pooler_timeout");
            }
        });
    }

    @Test
    void theServersOwnSettingsAndReplicationAreChecked() throws Exception {
        try (Database database = Database.elsewhere()) {
            database.alter(SCHEMA);
            database.alterAsSuperuser("SELECT pg_create_physical_replication_slot('forgotten', true)");
            database.alterAsSuperuser("ALTER ROLE "
                    + database.texts("SELECT current_user").getFirst() + " REPLICATION CONNECTION LIMIT 20");
            String jdbcUrl = database.url().replaceFirst("^postgresql://(.*?)@(.*)", "jdbc:postgresql://$2&user=$1");
            try (var _ = DriverManager.getConnection(
                    jdbcUrl + "&replication=true&preferQueryMode=simple&assumeMinServerVersion=15")) {
                assertThat(checks(database.url()))
                        .containsOnly(
                                "replication_slot", "connections", "synchronous_replication", "replica_lag_right");
            }

            for (String setting :
                    List.of("full_page_writes = off", "autovacuum = off", "synchronous_standby_names = gone")) {
                database.alterAsSuperuser("ALTER SYSTEM SET " + setting);
            }
            database.alterAsSuperuser("SELECT pg_reload_conf()");
            awaitFinding(
                    database,
                    finding -> finding.check().equals("synchronous_replication")
                            && finding.level() == Finding.Level.FAILURE);
            assertThat(checks(database.url())).contains("full_page_writes", "autovacuum");
        }
    }

    private static void awaitFinding(Database database, Predicate<Finding> wanted) {
        for (int looks = 0; findings(database.url()).stream().noneMatch(wanted); looks++) {
            assertThat(looks).as("the server has reloaded its settings").isLessThan(1_000);
        }
    }

    private static List<String> checks(String url) {
        return findings(url).stream().map(Finding::check).toList();
    }

    /** These servers all run without fsync, and share their connections with other tests. DoctorIT has a fit one. */
    private static List<Finding> findings(String url) {
        return new ShardDoctor("main-0", url)
                .examine(List.of("\"Notes\""), null).stream()
                        .filter(finding -> finding.level() != Finding.Level.OK
                                && !finding.check().equals("fsync")
                                && !finding.message().startsWith("max_connections"))
                        .toList();
    }
}
