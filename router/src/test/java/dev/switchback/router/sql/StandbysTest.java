package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The server has synchronous standbys, and a lock stands for their silence. {@code CancelledCommitIT} has the real waits. */
class StandbysTest extends PortFixture {
    private static final String LARGE = "SELECT repeat('x', 9000) FROM generate_series(1, 2000)";

    /** Like a setting, a sequence is outside any snapshot. */
    private static final String NAMES = "SELECT CASE WHEN is_called THEN 'absent' ELSE '' END FROM named";

    private static final String NAME_NONE = "SELECT setval('named', 1, false)";
    private static final String NAME_ONE = "SELECT nextval('named')";

    @BeforeEach
    void nameThem() {
        router.standbys = new Entry.Standbys(NAMES, "SELECT pg_advisory_xact_lock(5)", 0);
        store.execute("CREATE SEQUENCE named; SELECT nextval('named')");
    }

    @Test
    void noRowOfALargeResultLeavesBeforeAnotherCommitHasWaited() throws SQLException, InterruptedException {
        try (Connection silence = store.connect();
                Statement statement = silence.createStatement();
                RawClient client = client()) {
            statement.execute("SELECT pg_advisory_lock(5)");
            client.send(RawClient.query(LARGE));
            await(() ->
                    store.hasSessionWaitingFor("advisory") || !client.unread().isEmpty());
            assertSilent(client);

            statement.execute("SELECT pg_advisory_unlock(5)");
            assertThat(client.read()).endsWith("C:SELECT 2000 Z:I");
        }
    }

    @Test
    void norAnErrorIfThatCommitFails() {
        router.standbys = new Entry.Standbys(NAMES, "SELECT 1 / 0", 0);
        try (RawClient client = client()) {
            assertThat(client.ask("INSERT INTO notes VALUES (1), (1)")).isEqualTo("E:40001 Z:I");
            assertThat(client.ask("SELECT 1")).isEqualTo("T D:1 C:SELECT 1 Z:I");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN; TABLE notes                      | TABLE notes
            BEGIN; TABLE notes                      | TABLE notes; ROLLBACK
            BEGIN; TABLE notes                      | INSERT INTO notes VALUES (1), (1)
            BEGIN; INSERT INTO late VALUES (1), (1) | COMMIT
            TABLE notes                             | INSERT INTO notes VALUES (1), (1)
            TABLE notes                             | SELECT repeat('x', 9000) FROM generate_series(1, 2000)
            """)
    void theFirstOneCountsFromASessionsNextRequest(String before, String after) {
        router.standbys = new Entry.Standbys(NAMES, "SELECT 1 / 0", 0);
        store.execute(NAME_NONE);
        try (RawClient client = client()) {
            assertThat(client.ask(before)).doesNotContain("E:");
            store.execute(NAME_ONE);

            assertThat(client.ask(after)).containsPattern("E:(40001|08007)").doesNotContain("D:", "C:SELECT", "23505");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; %s", "BEGIN; %s; ROLLBACK", "SELECT 1 / (nextval('named') - 1)"})
    void andAlsoIfItIsNamedDuringOne(String form) {
        router.standbys = new Entry.Standbys(NAMES, "SELECT 1 / 0", 0);
        store.execute(NAME_NONE);
        try (RawClient client = client()) {
            assertThat(client.ask(form.formatted(NAME_ONE))).contains("E:40001").doesNotContain("D:");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void evenIfThatFailsInABlock() {
        andAlsoIfItIsNamedDuringOne("BEGIN; SELECT 1 / (nextval('named') - 1)");
    }

    @Test
    void theLaterRowsOfAResultWaitForALaterCommit() throws SQLException {
        try (Connection silence = store.connect();
                Statement statement = silence.createStatement();
                RawClient client = client()) {
            statement.execute("SELECT pg_advisory_lock(6)");
            client.send(RawClient.query(
                    "BEGIN; SELECT CASE n WHEN 1 THEN 'first' WHEN 100 THEN pg_advisory_xact_lock(6) || 'last'"
                            + " ELSE repeat('x', 9000) END FROM generate_series(1, 100) n"));
            assertThat(client.readUntil('D')).endsWith("D:first");
            router.standbys = new Entry.Standbys(NAMES, "SELECT 1 / 0", 0);
            statement.execute("SELECT pg_advisory_unlock(6)");

            assertThat(client.read()).contains("E:40001").doesNotContain("D:last");
        }
    }

    @Test
    void theConnectionForThatIsClosedOnceNobodyAsks() throws InterruptedException {
        try (RawClient client = client()) {
            assertThat(client.ask("SELECT 1 / 0")).isEqualTo("E:22012 Z:I");
            await(() -> store.texts("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()"
                            + " AND usename = current_user AND pid <> pg_backend_pid()")
                    .contains("1"));

            assertThat(client.ask("SELECT 1 / 0")).isEqualTo("E:22012 Z:I");
        }
    }
}
