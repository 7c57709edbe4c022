package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.data.DirectShards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** SQL on the port, while its server's synchronous standby is away. Only the transactions that ask for it wait. */
class CancelledCommitIT extends PortScenario {
    private static final String WAITING = "set_config('synchronous_commit', 'on', true)";
    private static final String CANCEL = "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity"
            + " WHERE wait_event = 'SyncRep' AND application_name = 'impatient'";

    @AfterEach
    void waitForNoStandby() {
        configure("RESET synchronous_standby_names", "RESET synchronous_commit");
    }

    @Test
    void nothingIsAcknowledgedOrShownAsCommittedThatNoStandbyHasConfirmed() {
        adopt(JdbcScenario.NOTES + "CREATE UNLOGGED TABLE cache (id int)", "{notes: {record_key: [id]}}");
        configure("SET synchronous_commit = local", "SET synchronous_standby_names = absent");
        await(
                "the server knows",
                () -> textsIn(Side.OLD, "SHOW synchronous_standby_names").contains("absent"));
        // The checkpointer is what has commits wait, and it reads its settings before a checkpoint.
        cluster.asSuperuser("main").execute("CHECKPOINT");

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
