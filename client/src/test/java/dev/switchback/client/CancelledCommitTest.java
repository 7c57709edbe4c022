package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

class CancelledCommitTest extends SqlFixture {
    private static final String CANCEL =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'SyncRep'";

    @AfterEach
    void waitForNoStandby() {
        main.execute("ALTER SYSTEM RESET synchronous_standby_names");
        main.execute("ALTER SYSTEM RESET synchronous_commit");
        main.execute("SELECT pg_reload_conf()");
    }

    @ParameterizedTest
    @CsvSource({"true, notice", "false, notice", "true, error", "false, error"})
    void aCommitThatNoStandbyHasConfirmedHasAnUnknownOutcome(boolean autoCommit, String heard) throws Exception {
        loseStandby();
        FutureTask<Void> write = new FutureTask<>(() -> {
            try (Connection connection = both().getConnection();
                    Statement statement = connection.createStatement()) {
                connection.setAutoCommit(autoCommit);
                statement.execute(
                        "INSERT INTO notes SELECT 1 WHERE set_config('synchronous_commit', 'on', true) || set_config('client_min_messages', '"
                                + heard + "', true) <> ''");
                if (!autoCommit) {
                    connection.commit();
                }
            }
            return null;
        });

        assertWaitsUntilCancelled(write);
        assertThat(main.ids()).containsExactly("1");
        assertThat(main.texts("SELECT id::text::xid8::xid FROM doubted"))
                .isEqualTo(main.texts("SELECT xmin FROM notes"));
    }

    @Test
    void aReadIsNotGivenBeforeAStandbyHasAllThatItSaw() throws Exception {
        loseStandby();
        main.execute("INSERT INTO notes VALUES (1)");

        assertWaitsUntilCancelled(new FutureTask<>(() -> {
            try (Connection connection = both().getConnection();
                    Statement statement = connection.createStatement()) {
                statement.execute("SELECT *, set_config('synchronous_commit', 'on', true) FROM notes");
            }
            return null;
        }));
        assertThat(main.texts("SELECT id FROM doubted")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT txid_current()", "INSERT INTO cache VALUES (1)"})
    void norIsItIfItsTransactionHasAnIdAndHasLoggedNothing(String also) throws Exception {
        main.execute("CREATE UNLOGGED TABLE cache (id int)");
        loseStandby();
        SwitchbackDataSource wrapped = both();

        // The first commit finds out about the standby, and the second knows.
        for (int commit = 0; commit < 2; commit++) {
            assertWaitsUntilCancelled(new FutureTask<>(() -> {
                try (Connection connection = wrapped.getConnection();
                        Statement statement = connection.createStatement()) {
                    statement.execute("SET LOCAL synchronous_commit = on; " + also);
                }
                return null;
            }));
        }
    }

    @Test
    void aWriteCanBeRunAgainOnceTheFunctionsAreAnEarlierReleasesAgain() throws Exception {
        loseStandby();
        try (Connection connection = both().getConnection()) {
            insert(connection, 1);
            main.execute("DROP FUNCTION switchbacksql_notes.await_standbys");
            assertState("40001", () -> insert(connection, 2));
            insert(connection, 2);
        }
        assertThat(main.ids()).containsExactly("1", "2");
    }

    @Test
    void anApplicationNeedsNoRightToLogMessages() throws Exception {
        main.execute("""
                CREATE ROLE unlogging;
                GRANT USAGE ON SCHEMA switchbacksql_notes TO unlogging;
                GRANT ALL ON ALL TABLES IN SCHEMA public TO unlogging;
                DO $$ DECLARE f regprocedure; BEGIN
                  FOR f IN SELECT oid FROM pg_proc WHERE proname = 'pg_logical_emit_message' LOOP
                    EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', f);
                  END LOOP;
                END $$""");
        PGSimpleDataSource limited = main.source();
        limited.setOptions("-c role=unlogging");
        SwitchbackDataSource wrapped = builder().store("main", List.of(limited)).build();
        try (Connection connection = wrapped.getConnection()) {
            FakeShard.texts(connection, "INSERT INTO notes VALUES (1) RETURNING id");
            assertThat(FakeShard.texts(connection, "SELECT id FROM notes")).containsExactly("1");

            loseStandby();
            assertWaitsUntilCancelled(new FutureTask<>(() -> {
                FakeShard.texts(connection, "SELECT set_config('synchronous_commit', 'on', true) FROM notes");
                return null;
            }));
        }
    }

    @Test
    void aReadGoesOnWithTheFunctionsOfAnEarlierRelease() throws Exception {
        main.execute("DROP FUNCTION switchbacksql_notes.await_standbys");
        loseStandby();
        try (Connection connection = both().getConnection()) {
            assertThat(FakeShard.texts(connection, "SELECT id FROM notes")).isEmpty();
        }
    }

    /** Only the transactions that ask for it wait. */
    private void loseStandby() throws InterruptedException {
        main.execute("ALTER SYSTEM SET synchronous_commit = local");
        main.execute("ALTER SYSTEM SET synchronous_standby_names = absent");
        main.execute("SELECT pg_reload_conf()");
        while (main.texts("SHOW synchronous_standby_names").getFirst().isEmpty()) {
            Thread.sleep(1);
        }
        // The checkpointer is what has commits wait, and it reads its settings before a checkpoint.
        main.execute("CHECKPOINT");
    }

    private void assertWaitsUntilCancelled(FutureTask<Void> call) throws InterruptedException {
        new Thread(call).start();
        while (!call.isDone() && main.texts(CANCEL).isEmpty()) {
            Thread.sleep(1);
        }
        assertThatThrownBy(call::get)
                .cause()
                .hasFieldOrPropertyWithValue("SQLState", "08007")
                .hasMessageContaining("synchronous standby");
    }
}
