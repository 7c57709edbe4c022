package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.data.DirectShards;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** SQL on the port, while its server's synchronous standby is away. Only the transactions that ask for it wait. */
class CancelledCommitIT extends PortScenario {
    private static final String WAITING = "set_config('synchronous_commit', 'on', true)";
    private static final String CANCEL = "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity"
            + " WHERE wait_event = 'SyncRep' AND application_name = 'impatient'";
    private static final String WAITS =
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name <> 'switchback'";

    @AfterEach
    void waitForNoStandby() {
        configure("RESET synchronous_standby_names", "RESET synchronous_commit");
    }

    @Test
    void nothingIsAcknowledgedOrShownAsCommittedThatNoStandbyHasConfirmed() {
        adopt(JdbcScenario.NOTES + "CREATE UNLOGGED TABLE cache (id int)", "{notes: {record_key: [id]}}");
        nameAnAbsentStandby();

        for (String heard : List.of("notice", "error")) {
            String write =
                    "INSERT INTO notes SELECT (SELECT count(*) FROM notes) WHERE %s || set_config('client_min_messages', '%s', true) <> ''"
                            .formatted(WAITING, heard);
            expectUnknownOnceCancelled(write);
            expectUnknownOnceCancelled("BEGIN", write, "COMMIT");
        }
        assertThat(textsIn(Side.OLD, "SELECT id FROM notes")).hasSize(4);
        assertThat(textsIn(Side.OLD, "SELECT since FROM switchback_app.unconfirmed"))
                .as("the commits that no agent may show yet")
                .containsExactlyInAnyOrderElementsOf(textsIn(Side.OLD, "SELECT xmin FROM notes"));
        for (String read : List.of(
                "SELECT *, %s FROM notes", "SELECT txid_current(), %s", "INSERT INTO cache SELECT length(%s)")) {
            expectUnknownOnceCancelled(read.formatted(WAITING));
        }
        expectUnknownOnceCancelled(
                "SET client_min_messages = error; SET synchronous_commit = on",
                "DO $$ BEGIN INSERT INTO notes VALUES (100); COMMIT; END $$");
        expectUnknownOnceCancelled(
                "SET client_min_messages = error",
                "DO $$ BEGIN INSERT INTO notes VALUES (101); PERFORM " + WAITING + "; COMMIT; END $$");
    }

    /** To everyone else, a commit that does not wait is one whose wait was cancelled. */
    @Test
    void norIsItShownBeforeTheReadersOwnCommit() {
        adopt(JdbcScenario.NOTES, "{notes: {record_key: [id]}}");
        SqlSession reader = closedAtTheEnd(patientReader());
        nameAnAbsentStandby();
        store(Side.OLD).execute("INSERT INTO notes VALUES (7)");

        for (String read : List.of(
                "BEGIN; SELECT id FROM notes",
                "BEGIN; SELECT id FROM notes; ROLLBACK",
                "BEGIN; UPDATE notes SET id = id RETURNING id",
                "INSERT INTO notes VALUES (7)")) {
            assertThatThrownBy(onceCancelled(() -> reader.run(read))::join, read)
                    .cause()
                    .hasMessageStartingWith("40001");
            reader.run("ROLLBACK");
        }

        reader.run("BEGIN");
        CompletableFuture<Void> read = inBackground(
                () -> assertThat(reader.texts("SELECT id FROM notes")).containsExactly("7"));
        await("a commit waits", () -> cluster.asSuperuser("main").sum(WAITS) > 0);
        assertThat(read).isNotDone();
        configure("RESET synchronous_standby_names");
        read.join();
        reader.run("COMMIT");
    }

    @Test
    void theFirstStandbyCountsAtOnceThoughNoSessionCanBeMadeToEnterAgain() {
        adopt(JdbcScenario.NOTES, "{notes: {record_key: [id]}}");
        DirectShards server = cluster.asSuperuser("main");
        try (SqlSession lone = patientReader();
                SqlSession inBlock = patientReader()) {
            server.execute("""
                    CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no DDL'; END $$;
                    CREATE EVENT TRIGGER forbid ON ddl_command_start WHEN TAG IN ('ALTER SCHEMA') EXECUTE FUNCTION forbid()""");
            nameAnAbsentStandby();
            store(Side.OLD).execute("INSERT INTO notes VALUES (7)");

            assertThatThrownBy(onceCancelled(() -> lone.run("SELECT id FROM notes"))::join)
                    .cause()
                    .hasMessageStartingWith("08007");
            assertThatThrownBy(onceCancelled(() -> inBlock.run("BEGIN; SELECT id FROM notes"))::join)
                    .cause()
                    .hasMessageStartingWith("40001");
        } finally {
            server.execute("DROP FUNCTION IF EXISTS forbid CASCADE");
        }
    }

    @Test
    void anAgentConfirmsTheReadsOfASessionWhoseRoleCanLogInNoMore() throws SQLException {
        adopt(
                JdbcScenario.NOTES + "GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT ALL ON notes TO PUBLIC",
                "{notes: {record_key: [id]}}");
        DirectShards server = cluster.asSuperuser("main");
        String clerk = "clerk_" + System.nanoTime();
        server.execute("CREATE ROLE " + clerk + " LOGIN PASSWORD 'first'");
        SqlSession reader = closedAtTheEnd(new SqlSession(DriverManager.getConnection(
                "jdbc:postgresql://" + cluster.fleet().sql().getFirst() + "/" + DATASET, clerk, "first")));
        server.execute("ALTER ROLE " + clerk + " PASSWORD 'second'");
        // The agents' commits wait for none, as they do not while one is well.
        nameAnAbsentStandby();
        store(Side.OLD).execute("INSERT INTO notes VALUES (7)");

        assertThatThrownBy(() -> reader.run("INSERT INTO notes VALUES (7)")).hasMessageStartingWith("23505");
        reader.run("BEGIN");
        assertThat(reader.texts("SELECT id FROM notes")).containsExactly("7");

        configure("SET synchronous_commit = on");
        await(
                "the server knows",
                () -> textsIn(Side.OLD, "SHOW synchronous_commit").contains("on"));
        assertThatThrownBy(() -> reader.run("SELECT id FROM notes")).hasMessageStartingWith("40001");
    }

    private SqlSession patientReader() {
        SqlSession session = new SqlSession(port(), 0);
        session.run("SET synchronous_commit = on");
        return session;
    }

    private CompletableFuture<Void> onceCancelled(Runnable statement) {
        CompletableFuture<Void> call = inBackground(statement);
        DirectShards server = cluster.asSuperuser("main");
        await(
                "each wait for the standby has been cancelled",
                () -> server.sum(WAITS.replace("*", "pg_cancel_backend(pid)")) == 0 && call.isDone());
        return call;
    }

    private void nameAnAbsentStandby() {
        configure("SET synchronous_commit = local", "SET synchronous_standby_names = absent");
        await(
                "the server knows",
                () -> textsIn(Side.OLD, "SHOW synchronous_standby_names").contains("absent"));
        // The checkpointer is what has commits wait, and it reads its settings before a checkpoint.
        cluster.asSuperuser("main").execute("CHECKPOINT");
    }

    private void expectUnknownOnceCancelled(String... statements) {
        CompletableFuture<Void> call = inBackground(() -> {
            try (SqlSession session = new SqlSession(port(), 0)) {
                session.run("SET application_name = impatient");
                List.of(statements).forEach(session::run);
            }
        });
        DirectShards server = cluster.asSuperuser("main");
        await("each of its waits for the standby has been cancelled", () -> server.sum(CANCEL) == 0 && call.isDone());
        assertThatThrownBy(call::join, "%s", List.of(statements)).cause().hasMessageStartingWith("08007");
    }

    private void configure(String... changes) {
        DirectShards server = cluster.asSuperuser("main");
        List.of(changes).forEach(change -> server.execute("ALTER SYSTEM " + change));
        server.execute("SELECT pg_reload_conf()");
    }
}
