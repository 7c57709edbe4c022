package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.FLUSH;
import static dev.switchback.router.sql.RawClient.query;
import static dev.switchback.router.sql.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Before cutover, a client hears of nothing that only the old store has. */
class SettlingTest extends PortFixture {
    @BeforeEach
    void startMove() {
        store.turn("OLD");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO notes VALUES (1)", "BEGIN; INSERT INTO notes VALUES (1); COMMIT"})
    void aWriteIsAnsweredOnceItHasSettled(String sql) throws Exception {
        router.hold("settle");
        try (RawClient client = client().send(query(sql))) {
            CompletableFuture<Object> settling = router.awaitHeld("settle");
            assertThat(store.ids()).containsExactly("1");
            assertSilent(client);

            settling.complete(true);
            assertThat(client.read())
                    .contains("C:INSERT 0 1")
                    .doesNotContain("N:")
                    .endsWith("Z:I");
        }
    }

    @Test
    void aWriteThatDoesNotSettleHasAnUnknownOutcome() throws Exception {
        router.hold("settle");
        try (RawClient client = client().send(query("INSERT INTO notes VALUES (1) RETURNING id"))) {
            router.awaitHeld("settle").completeExceptionally(new IllegalStateException("no agent"));

            assertThat(client.read()).isEqualTo("T E:08007 Z:I");
        }
    }

    @Test
    void aWriteThatCouldNotSettleIsNotCommitted() throws Exception {
        router.hold("mayCommit");
        try (RawClient client = client().send(query("INSERT INTO notes VALUES (1)"))) {
            router.awaitHeld("mayCommit").completeExceptionally(new SqlRefusal("40001", "the new store is down"));

            assertThat(client.read()).isEqualTo("E:40001 Z:I");
        }
        assertThat(store.ids()).isEmpty();
    }

    @Test
    void aReadCallsNoAgentWhileTheOutboxIsEmpty() {
        try (RawClient client = client()) {
            assertThat(client.ask("SELECT 1")).isEqualTo("T D:1 C:SELECT 1 Z:I");
            assertThat(client.ask("BEGIN; SELECT 1")).endsWith("Z:T");
            assertThat(client.ask("COMMIT")).isEqualTo("C:COMMIT Z:I");
        }
        assertThat(router.calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1",
                "BEGIN; SELECT 1",
                "BEGIN; TABLE notes",
                "BEGIN; SELECT 1 / 0",
                "BEGIN; DELETE FROM late; ROLLBACK",
                "COPY (SELECT 1) TO STDOUT",
                "SELECT repeat('x', 1000) FROM generate_series(1, 5000)"
            })
    void aReadIsAnsweredOnceAllBeforeItHasSettled(String sql) throws Exception {
        store.execute("UPDATE fence SET unsettled = true");
        router.hold("settleReads");
        try (RawClient client = client().send(query(sql))) {
            CompletableFuture<Object> settling = router.awaitHeld("settleReads");
            assertSilent(client);

            settling.complete(true);
            assertThat(client.read()).doesNotContain("closed");
        }
    }

    @Test
    void anEmptyCopyTellsAsMuchAsARow() {
        store.execute("UPDATE fence SET unsettled = true");
        router.denied.add("settleReads");
        try (RawClient client = client()) {
            assertThat(client.ask("BEGIN; COPY notes TO STDOUT")).endsWith("E:40001 Z:E");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesANotice() {
        store.execute("UPDATE fence SET unsettled = true");
        router.denied.add("settleReads");
        try (RawClient client = client()) {
            assertThat(client.ask("DO $$ BEGIN RAISE NOTICE '%', (SELECT count(*) FROM notes); END $$"))
                    .doesNotContain("N:");
        }
    }

    @Test
    void ddlGivesItsTableUpBeforeItWaitsForWritesThatAreReadFromThere() throws Exception {
        store.execute("UPDATE fence SET unsettled = true");
        router.hold("settleReads");
        try (RawClient client = client().send(query("ALTER TABLE notes ADD CONSTRAINT positive CHECK (id > 0)"))) {
            CompletableFuture<Object> settling = router.awaitHeld("settleReads");
            assertThat(store.texts("SELECT conname FROM pg_constraint")).contains("positive");
            assertSilent(client);

            settling.complete(true);
            assertThat(client.read()).isEqualTo("C:ALTER TABLE Z:I");
        }
    }

    @Test
    void aWriteThatReturnsRowsAfterDdlFirstAsksWhetherItMustWait() {
        try (RawClient client = client()) {
            client.ask("BEGIN; ALTER TABLE notes ADD extra text");

            assertThat(client.ask("INSERT INTO notes VALUES (1) RETURNING id")).endsWith("Z:T");
            assertThat(router.calls).isEmpty();
        }
    }

    @Test
    void aFlushShowsNothingUnsettled() throws Exception {
        router.hold("settleReads");
        try (RawClient client = client().send(run("SELECT 'x'").andThen(FLUSH))) {
            CompletableFuture<Object> settling = router.awaitHeld("settleReads");
            assertThat(client.unread()).doesNotContain("D:x");

            settling.complete(true);
            assertThat(client.readUntil('C')).isEqualTo("1 2 D:x C:SELECT 1");
        }
    }

    @ParameterizedTest
    @CsvSource({"SELECT 1, T E:40001 Z:I", "INSERT INTO late VALUES (1), E:40001 Z:I"})
    void whatCannotBeClearedIsNotCommitted(String sql, String wanted) throws Exception {
        store.execute("UPDATE fence SET unsettled = true");
        router.hold("settleReads");
        try (RawClient client = client().send(query(sql))) {
            router.awaitHeld("settleReads").completeExceptionally(new SqlRefusal("40001", "readmitted"));

            assertThat(client.read()).isEqualTo(wanted);
        }
        assertThat(store.texts("TABLE late")).isEmpty();
    }

    @Test
    void aReaderGivesWayToAReadmit() throws Exception {
        store.execute("UPDATE fence SET unsettled = true");
        router.hold("settleReads");
        try (RawClient client = client().send(query("BEGIN; INSERT INTO notes VALUES (1); SELECT 'x'"))) {
            router.awaitHeld("settleReads").completeExceptionally(new SqlRefusal("40001", "readmitted"));

            assertThat(client.read()).isEqualTo("C:BEGIN E:40001 Z:E");
            assertThat(client.ask("COMMIT")).isEqualTo("C:ROLLBACK Z:I");
        }
        assertThat(store.ids()).isEmpty();
    }
}
