package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewrittenTablesTest extends PortFixture {
    private static final String REWRITE = "ALTER TABLE adopted ALTER n TYPE integer USING n + 0";

    @BeforeEach
    void addATable() {
        store.execute("""
                CREATE TABLE adopted AS SELECT 1 AS n;
                CREATE TRIGGER switchback_update BEFORE UPDATE ON adopted FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void anOlderSnapshotGetsAnErrorForThatTableAlone(String mode) {
        store.turn(mode);
        try (RawClient client = client()) {
            client.ask("SET default_transaction_isolation = serializable");
            for (String modes : new String[] {"", "ISOLATION LEVEL REPEATABLE READ, READ ONLY"}) {
                for (String end : new String[] {"", "; ROLLBACK"}) {
                    client.ask("BEGIN " + modes + "; SELECT 1");
                    store.execute(REWRITE);

                    assertThat(client.ask("SELECT 'has ' || count(*) FROM notes"))
                            .contains("has 0");
                    assertThat(client.ask("SELECT 'has ' || count(*) FROM adopted" + end))
                            .contains("40001")
                            .doesNotContain("has 0");
                    client.ask("ROLLBACK");
                }
            }
            assertThat(client.ask("BEGIN;" + REWRITE + "; SELECT 'has ' || count(*) FROM adopted"))
                    .contains("has 1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*) FROM adopted", "count(*) FROM adopted WHERE n = 1"})
    void soItDoesIfItsRequestGivesTheLockUpAgain(String read) {
        store.execute("CREATE INDEX ON adopted (n)");
        try (RawClient client = client()) {
            client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL enable_seqscan = off; SELECT 1");
            store.execute(REWRITE);

            assertThat(client.ask("SAVEPOINT a; SELECT count(*) FROM notes; ROLLBACK TO a"))
                    .doesNotContain("40001");
            assertThat(client.ask("SAVEPOINT a; SELECT 'has ' || " + read + "; ROLLBACK TO a"))
                    .contains("40001")
                    .doesNotContain("has 0");
        }
    }

    @Test
    void rowsThatAPipelineFetchesEarlyAreAsOnAServer() {
        try (RawClient client = client()) {
            client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            store.execute(REWRITE);

            client.send(RawClient.run("SELECT 'has ' || count(*) FROM adopted").andThen(RawClient.FLUSH));

            assertThat(client.readUntil('C')).contains("has 0");
        }
    }

    @Test
    void aSnapshotNeedsNoRightToReadTheLocks() {
        StandInStore.asSuperuser(store.name, "REVOKE SELECT ON pg_locks FROM PUBLIC");
        try (RawClient client = client()) {
            for (String access : new String[] {"READ WRITE", "READ ONLY"}) {
                client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ, " + access);
                assertThat(client.ask("TABLE adopted")).as(access).isEqualTo("T D:1 C:SELECT 1 Z:T");
                client.ask("COMMIT");
            }

            client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            store.execute(REWRITE);
            assertThat(client.ask("TABLE adopted")).contains("40001");
        }
    }

    @Test
    void aLoneWriteIsCheckedAndSoIsAStringThatChoosesItsLevel() {
        router.beforeCommitSql = "SELECT 1 / 0";
        try (RawClient client = client()) {
            assertThat(client.ask("UPDATE adopted SET n = 2")).contains("22012");
            assertThat(client.ask("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE adopted"))
                    .contains("22012");
        }
    }

    @Test
    void aLoneStatementIsCheckedOnceTheSessionKeepsItsSnapshots() {
        router.beforeCommitSql = "SELECT 1 / (current_setting('transaction_isolation') = 'read committed')::integer";
        try (RawClient client = client()) {
            assertThat(client.ask("TABLE adopted")).doesNotContain("22012");
            client.ask("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ");

            assertThat(client.ask("TABLE adopted")).contains("22012");
        }
    }
}
