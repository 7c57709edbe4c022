package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another dataset is moving to the session's database. */
class OtherCopiesTest extends PortFixture {
    @BeforeEach
    void addACopy() {
        store.execute("""
                CREATE TABLE copied AS SELECT 'stale' AS pay;
                CREATE FUNCTION copies_read() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM FROM pg_locks WHERE pid::text IN (pg_backend_pid()::text, current_setting('switchback.sender', true))
                    AND relation = 'copied'::regclass;
                  IF FOUND THEN RAISE SQLSTATE 'SB421'; END IF;
                  RETURN '';
                END $$""");
        router.copiesReadSql = "SELECT copies_read()";
        router.hasCopy = true;
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void itsRowsAreNotShownAndAllElseGoesOn(String mode) {
        store.turn(mode);
        try (RawClient client = client()) {
            for (String sql : new String[] {
                "TABLE copied",
                "BEGIN; TABLE copied",
                "BEGIN; COPY copied TO STDOUT",
                "BEGIN; TABLE copied; ROLLBACK",
                "BEGIN; INSERT INTO notes SELECT 1, pay FROM copied; COMMIT"
            }) {
                assertThat(client.ask(sql)).as(sql).contains("SB421").doesNotContain("stale");
                client.ask("ROLLBACK");
            }
            assertThat(client.ask("INSERT INTO notes VALUES (3); SELECT 1 / 0")).contains("22012");
            client.ask("INSERT INTO notes VALUES (2)");
        }
        assertThat(store.ids()).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "BEGIN"})
    void norBeforeAnErrorNorAtAFlush(String before) {
        try (RawClient client = client()) {
            client.ask(before);
            assertThat(client.ask("TABLE copied; SELECT 1 / 0"))
                    .contains("22012")
                    .doesNotContain("stale");

            client.ask("ROLLBACK;" + before);
            assertThat(client.send(RawClient.run("TABLE copied").andThen(RawClient.FLUSH))
                            .readUntil('E'))
                    .endsWith("SB421")
                    .doesNotContain("stale");
            client.send(RawClient.SYNC).read();

            client.ask("ROLLBACK;" + before);
            assertThat(client.send(RawClient.run("SELECT 'own'").andThen(RawClient.FLUSH))
                            .readUntil('C'))
                    .isEqualTo("1 2 D:own C:SELECT 1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void norAsTheBeginningOfALargeResult(String mode) {
        store.turn(mode);
        try (RawClient client = client()) {
            for (String form : new String[] {"%s", "BEGIN; %s; COMMIT", "COPY (%s) TO STDOUT"}) {
                assertThat(client.ask(form.formatted("SELECT repeat('x', 9000) FROM generate_series(1, 2000)")))
                        .contains(" 2000 ")
                        .endsWith("Z:I");
            }
        }
        // The server is done with the first before the port asks, and the last is more than a socket holds.
        for (int rows : new int[] {40, 300, 5000}) {
            try (RawClient client = client()) {
                assertThat(client.ask("SELECT pay, repeat('x', 9000) FROM copied, generate_series(1, " + rows + ")"))
                        .contains("SB421")
                        .doesNotContain("stale");
            }
        }
    }

    /** As the real one, this goes by the counts of scans too, which outlast an error. */
    private void tellByCounts() {
        store.execute("""
                CREATE FUNCTION copies_counted() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM pg_stat_force_next_flush();
                  IF pg_stat_get_xact_numscans('copied'::regclass) > 0 THEN RAISE SQLSTATE 'SB421'; END IF;
                  RETURN '';
                END $$""");
        router.copiesReadSql = "SELECT copies_counted()";
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void norInAnError(String mode) {
        tellByCounts();
        store.turn(mode);
        String failing = "SELECT pay::int FROM copied";
        try (RawClient client = client()) {
            for (String before : new String[] {"", "BEGIN;", "BEGIN; SAVEPOINT a; SELECT 1;"}) {
                String status = before.isEmpty() ? "Z:I" : "Z:E";
                assertThat(client.ask(before + failing)).as(before).endsWith("E:SB421 " + status);
                client.ask("ROLLBACK");
                assertThat(client.ask(before + failing + "; COMMIT")).as(before).endsWith("E:SB421 " + status);
                client.ask("ROLLBACK");

                client.ask(before);
                assertThat(client.send(RawClient.run(failing).andThen(RawClient.FLUSH))
                                .readUntil('E'))
                        .endsWith("E:SB421");
                assertThat(client.send(RawClient.SYNC).read()).isEqualTo(status);
                client.ask("ROLLBACK");
            }
        }
    }

    @Test
    void theErrorOfAStatementThatTouchesNoRowsLeavesNothingToCheck() {
        tellByCounts();
        try (RawClient client = client()) {
            client.ask("BEGIN; TABLE notes");
            client.ask("SAVEPOINT a");
            assertThat(client.ask("LOCK absent")).isEqualTo("E:42P01 Z:E");

            assertThat(client.ask("ROLLBACK TO a; SELECT repeat('x', 9000) FROM generate_series(1, 2000)"))
                    .endsWith("C:SELECT 2000 Z:T");
        }
    }

    @Test
    void anErrorOfTheSessionsOwnIsShownAndUndoesNoMoreThanItWould() {
        tellByCounts();
        try (RawClient client = client()) {
            client.ask("""
                    BEGIN; INSERT INTO notes VALUES (1); SAVEPOINT a; INSERT INTO notes VALUES (2); SAVEPOINT "B b";
                    SAVEPOINT a; SAVEPOINT c; ROLLBACK TO a; RELEASE SAVEPOINT a""");
            assertThat(client.ask("INSERT INTO notes VALUES (3), (1); SAVEPOINT skipped"))
                    .isEqualTo("E:23505 Z:E");
            assertThat(client.ask("SELECT")).isEqualTo("E:25P02 Z:E");
            client.ask("ROLLBACK TO \"B b\"");
            assertThat(client.ask("INSERT INTO notes VALUES (2)")).isEqualTo("E:23505 Z:E");
            assertThat(client.ask("ROLLBACK TO \"B b\"; COMMIT")).endsWith("C:COMMIT Z:I");

            assertThat(client.ask("BEGIN; INSERT INTO notes VALUES (4), (1)")).endsWith("E:23505 Z:E");
            assertThat(client.ask("COMMIT")).isEqualTo("C:ROLLBACK Z:I");
        }
        assertThat(store.ids()).containsExactly("1", "2");
    }

    @Test
    void anErrorWaitsUntilTheNeighboursWritesHaveSettled() throws InterruptedException {
        try (RawClient client = client()) {
            router.hold("vouchForCopies");
            client.send(RawClient.query("SELECT 1 / 0"));
            CompletableFuture<Object> settling = router.awaitHeld("vouchForCopies");
            assertSilent(client);
            settling.completeExceptionally(new SqlRefusal("40001", "it is down"));

            assertThat(client.read()).isEqualTo("E:40001 Z:I");
        }
    }

    @Test
    void norStoredByARequestThatFailsUnderASavepoint() {
        try (RawClient client = client()) {
            client.ask("BEGIN; INSERT INTO notes SELECT 1, pay FROM copied; SAVEPOINT a; SELECT 1 / 0");
            client.ask("ROLLBACK TO a");
            client.ask("COMMIT");
        }
        assertThat(store.ids()).isEmpty();
    }

    @Test
    void norByAProcedureThatCommits() {
        String procedure = "DO $$ BEGIN INSERT INTO notes SELECT 1, pay FROM copied; COMMIT; END $$";
        try (RawClient client = client()) {
            assertThat(client.ask(procedure)).isEqualTo("E:0A000 Z:I");
            assertThat(client.ask("DO $$ BEGIN IF false THEN COMMIT; END IF; END $$"))
                    .isEqualTo("C:DO Z:I");
            assertThat(client.ask("SHOW max_parallel_workers; SELECT")).startsWith("T D:0 ");
        }
        assertThat(store.ids()).isEmpty();
    }

    @Test
    void inAnOldStoreSuchAProcedureIsAcknowledgedOnceAllThatItMayHaveReadHasSettled() throws InterruptedException {
        router.hasCopy = false;
        try (RawClient client = client()) {
            assertThat(client.ask("CALL in_steps(1)")).endsWith("C:CALL Z:I");

            router.hold("vouchForAllCopies");
            client.send(RawClient.query("CALL in_steps(2)"));
            CompletableFuture<Object> beforehand = router.awaitHeld("vouchForAllCopies");
            router.hold("vouchForAllCopies");
            beforehand.complete(true);
            router.awaitHeld("vouchForAllCopies").complete(false);
            assertThat(client.read()).endsWith("E:08007 Z:I");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, E:40001 Z:I, 0", "false, C:DO Z:I, 1"})
    void whileThatCannotSettleItStaysInABlock(boolean commits, String reply, int rows) throws InterruptedException {
        router.hasCopy = false;
        try (RawClient client = client()) {
            router.hold("vouchForAllCopies");
            client.send(RawClient.query(
                    "DO $$ BEGIN INSERT INTO notes VALUES (1); IF " + commits + " THEN COMMIT; END IF; END $$"));
            router.awaitHeld("vouchForAllCopies").completeExceptionally(new SqlRefusal("40001", "it is down"));

            assertThat(client.read()).isEqualTo(reply);
        }
        assertThat(store.ids()).hasSize(rows);
    }

    @Test
    void aRollbackCanBePreparedAfterThat() {
        store.turn("OLD");
        try (RawClient client = client()) {
            client.ask("BEGIN; TABLE copied");

            assertThat(client.send(RawClient.parse("undo", "ROLLBACK").andThen(RawClient.SYNC))
                            .read())
                    .isEqualTo("1 Z:E");
        }
    }

    @Test
    void norAreThoseOfAStoreThatHasNotHeardOfItsDetach() throws InterruptedException {
        try (RawClient client = client()) {
            router.hold("vouchForCopies");
            client.send(RawClient.query("SELECT 'stale'"));
            router.awaitHeld("vouchForCopies").complete(false);

            assertThat(client.read()).contains("SB421").doesNotContain("stale");
        }
    }
}
