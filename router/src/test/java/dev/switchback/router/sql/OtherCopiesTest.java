package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another dataset is moving to the session's database. */
class OtherCopiesTest extends PortFixture {
    @BeforeEach
    void addACopy() {
        store.execute("""
                CREATE TABLE copied AS SELECT 'stale' AS pay;
                CREATE FUNCTION copies_read() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'copied'::regclass;
                  IF FOUND THEN RAISE SQLSTATE 'SB421'; END IF;
                  RETURN '';
                END $$""");
        router.copiesReadSql = "SELECT copies_read()";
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
