package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block begins with its BEGIN, and holds nothing until its first statement. */
class EmptyBlockTest extends PortFixture {
    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void nowIsTheTimeOfTheBegin(String mode) {
        store.turn(mode);
        try (RawClient client = client()) {
            assertBeginsAtOnce(client, () -> client.ask("BEGIN"));
            assertBeginsAtOnce(client, () -> client.ask("COMMIT AND CHAIN"));
            client.ask("COMMIT; BEGIN");
            client.ask("ROLLBACK");
            assertBeginsAtOnce(
                    client,
                    () -> client.send(run("START TRANSACTION").andThen(SYNC)).read());
        }
    }

    @Test
    void alsoAfterAStepThatTheSessionHasNotMet() {
        try (RawClient client = client()) {
            client.ask("SELECT 1");
            store.turn("OLD");
            router.route(router.destination());

            assertBeginsAtOnce(client, () -> client.ask("BEGIN"));
        }
    }

    private void assertBeginsAtOnce(RawClient client, Runnable begin) {
        String before = serversTime();
        begin.run();
        assertThat(client.ask("SELECT extract(epoch FROM now()) BETWEEN " + before + " AND " + serversTime()))
                .isEqualTo("T D:t C:SELECT 1 Z:T");
    }

    private String serversTime() {
        return store.texts("SELECT extract(epoch FROM now())").getFirst();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void itsModesCanStillBeSetAndItHasNoSnapshot(String mode) {
        store.turn(mode);
        try (RawClient client = client()) {
            client.ask("SET work_mem = 100; COMMIT; BEGIN");
            client.ask("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
            store.execute("INSERT INTO notes VALUES (1)");

            assertThat(client.ask("TABLE notes")).contains("D:1");
            store.execute("INSERT INTO notes VALUES (2)");
            assertThat(client.ask("TABLE notes")).doesNotContain("D:2");
        }
    }

    @Test
    void itHoldsUpNoHandoffAndGoesAlongWithItsSession() {
        try (RawClient client = client()) {
            client.ask("SET app.who = 'a'");
            client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ");
            handOff("NEW");

            assertThat(client.ask("INSERT INTO notes VALUES (1) RETURNING"
                            + " current_setting('app.who') || current_setting('transaction_isolation')"))
                    .isEqualTo("T D:arepeatable read C:INSERT 0 1 Z:T");
            client.ask("COMMIT");
        }
        assertThat(router.calls).contains("land");
    }

    @Test
    void aBeginDoesNotFailWhileNoStoreIsOpen() {
        store.turn("CLOSED");
        try (RawClient client = client()) {
            assertThat(client.ask("BEGIN")).isEqualTo("C:BEGIN Z:T");
            store.turn("OLD");

            assertThat(client.ask("SELECT 1")).isEqualTo("T D:1 C:SELECT 1 Z:T");
        }
    }
}
