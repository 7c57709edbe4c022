package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An error says "no effect" only where that is sure, and nothing runs again unless its server has died. */
class NoEffectTest extends PortFixture {
    @ParameterizedTest
    @CsvSource({"SB421, 08007", "40001, 08007", "23505, 23505"})
    void aProcedureThatHasCommittedIsNotToldToRunAgain(String raised, String told) {
        try (RawClient client = client()) {
            assertThat(client.ask("DO $$ BEGIN INSERT INTO notes VALUES (1); COMMIT; RAISE SQLSTATE '" + raised
                            + "'; END $$"))
                    .isEqualTo("E:" + told + " Z:I");
        }
        assertThat(store.ids()).containsExactly("1");
    }

    @Test
    void aCommitIsReportedThoughItsSessionEndsInTheSameRequest() throws Exception {
        store.turn("OLD");
        router.hold("settle");
        try (RawClient client = client()) {
            client.ask("SELECT pg_advisory_lock(1)");
            client.ask("BEGIN; INSERT INTO notes VALUES (1)");
            client.send(query("COMMIT; SELECT pg_advisory_unlock(1)"));
            var settling = router.awaitHeld("settle");
            handOff("OLD");
            settling.complete(true);

            assertThat(client.read()).isEqualTo("C:COMMIT E:57P01 closed");
        }
    }

    @Test
    void aRouterThatStopsAfterACommitCallsItsOutcomeUnknown() throws Exception {
        store.turn("OLD");
        router.hold("settle");
        try (RawClient client = client().send(query("INSERT INTO notes VALUES (1)"))) {
            var _ = router.awaitHeld("settle");
            port.close(Duration.ZERO);

            assertThat(client.read()).isEqualTo("E:08007 closed");
        }
        assertThat(store.ids()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; %s; COMMIT", "%s"})
    void aRefusedCommitNeitherNotifiesNorKeepsASetting(String form) throws Exception {
        store.turn("OLD");
        try (RawClient client = client()) {
            client.ask("LISTEN jobs; SET application_name = 'before'");
            store.execute("UPDATE fence SET unsettled = true");
            router.hold("settleReads");
            client.send(query(form.formatted("DELETE FROM late; NOTIFY jobs; SET application_name = 'after'")));
            router.awaitHeld("settleReads").completeExceptionally(new SqlRefusal("40001", "readmitted"));

            assertThat(client.read()).endsWith("E:40001 Z:I").doesNotContain("A:");
            store.execute("UPDATE fence SET unsettled = false");
            assertThat(client.ask("SHOW application_name")).contains("D:before");
        }
    }

    @Test
    void aStatementThatSomeoneTerminatedIsNotRunAgainInTheNextStore() throws Exception {
        store.execute("INSERT INTO notes VALUES (1); CREATE SEQUENCE tries");
        String slowAtFirst = "DELETE FROM notes WHERE nextval('tries') > 1 OR pg_sleep(100) IS NULL";
        try (RawClient client = client().send(query(slowAtFirst))) {
            await(() -> store.hasSessionWaitingFor("PgSleep"));
            router.route(otherHost());
            store.terminateSessions();

            assertThat(client.read()).isEqualTo("E:57P01 closed");
        }
        assertThat(store.ids()).containsExactly("1");
    }
}
