package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.LostCalls;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.SessionSettings;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call with no time limit ends when the network forgets its connection, though the server is well. */
class LostCallsTest {
    private static final int MORE_THAN_ENOUGH_QUESTIONS = 80;

    @ParameterizedTest(name = "behind a pooler: {0}")
    @ValueSource(booleans = {false, true})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCallIsGivenUpOnlyOnceTheServerIsNotWorkingOnIt(boolean pooled)
            throws SQLException, IOException, InterruptedException {
        Semaphore questions = new Semaphore(0);
        try (Database database = new Database("");
                Cable cable = new Cable(URI.create(database.url()));
                Server direct = new Server(database.url());
                Server forgetful = new Server(cable.url());
                LostCalls lostCalls = new LostCalls(
                        () -> {
                            questions.release();
                            return direct.brief();
                        },
                        Duration.ofMillis(10));
                Connection connection = DriverManager.getConnection(
                        forgetful.login().getJdbcUrl() + "&ApplicationName=switchback",
                        forgetful.login().getUsername(),
                        null);
                Session work = lostCalls.watch(new Session(connection, new SessionSettings(pooled, "SELECT 1;")))) {
            database.alter("SELECT pg_advisory_lock(1)");
            CompletableFuture<Void> slow = CompletableFuture.runAsync(
                    () -> work.execute("SELECT pg_advisory_xact_lock(1)"), Thread::startVirtualThread);
            questions.acquire(MORE_THAN_ENOUGH_QUESTIONS);
            database.alter("SELECT pg_advisory_unlock(1)");
            slow.join();

            cable.pulled = true;
            assertThatThrownBy(() -> work.execute("SELECT 1")).isInstanceOf(StoreException.class);
        }
    }
}
