package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server has synchronous standbys, and a lock stands for their silence. {@code CancelledCommitIT} has the real waits. */
class StandbysTest extends PortFixture {
    private static final String LARGE = "SELECT repeat('x', 9000) FROM generate_series(1, 2000)";

    @BeforeEach
    void nameThem() {
        router.standbys = new Entry.Standbys(true, "SELECT pg_advisory_xact_lock(5)", 0);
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
        router.standbys = new Entry.Standbys(true, "SELECT 1 / 0", 0);
        try (RawClient client = client()) {
            assertThat(client.ask("INSERT INTO notes VALUES (1), (1)")).isEqualTo("E:40001 Z:I");
            assertThat(client.ask("SELECT 1")).isEqualTo("T D:1 C:SELECT 1 Z:I");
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
