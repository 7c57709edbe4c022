package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.protocol.routing.TypeNumbering;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where the port still answers otherwise than a server would. */
class OpenPortAnswersTest extends PortFixture {
    private static final long FIRST_NUMBER = 4_000_000;

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDeferredTriggersErrorComesFromNoOtherDatasetsCopy() {
        addACopy();
        store.execute("""
                CREATE FUNCTION check_pay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pay::int FROM copied; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER check_pay AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_pay()""");
        try (RawClient client = client()) {
            assertThat(client.ask("INSERT INTO notes VALUES (1)")).contains("E:SB421");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void norDoesANotice() throws SQLException {
        addACopy();
        try (Connection connection = jdbc(port, "");
                Statement statement = connection.createStatement()) {
            var _ = catchThrowable(() -> statement.execute("DO $$ BEGIN RAISE NOTICE '%', (TABLE copied); END $$"));

            assertThat(String.valueOf(statement.getWarnings())).doesNotContain("stale");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTypeHasTheSameNumberInJson() {
        store.execute("CREATE TYPE mood AS ENUM ('glad')");
        showAsFirstNumber("SELECT 'mood'::regtype::oid");
        try (RawClient client = client()) {
            assertThat(client.ask("SELECT json_build_array(oid) FROM pg_type WHERE typname = 'mood'"))
                    .contains("[\"" + FIRST_NUMBER + "\"]");
        }
    }

    /** After pg_upgrade, which keeps types' numbers and gives functions new ones. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aFunctionThatSharesATypesNumberKeepsItsOwn() {
        store.execute("CREATE FUNCTION cheer() RETURNS int RETURN 1");
        String own = showAsFirstNumber("SELECT 'cheer'::regproc::oid");
        try (RawClient client = client()) {
            assertThat(client.ask("SELECT oid FROM pg_proc WHERE proname = 'cheer'"))
                    .contains("D:" + own);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSeedThatAViewSetEndsItsSessionAtAHandoff() {
        store.execute("CREATE VIEW shuffled AS SELECT setseed(0.5)::text");
        try (RawClient client = client()) {
            client.ask("TABLE shuffled");
            handOff("NEW");

            assertThat(client.ask("SELECT random()")).isEqualTo("E:57P01 closed");
        }
    }

    /** Gives the server's own number. */
    private String showAsFirstNumber(String query) {
        String own = store.texts(query).getFirst();
        router.numberingsByStore.put(store.name, new TypeNumbering(Map.of(Long.parseLong(own), FIRST_NUMBER)));
        store.turn("NEW");
        return own;
    }

    private void addACopy() {
        store.execute("""
                CREATE TABLE copied AS SELECT 'stale' AS pay;
                CREATE FUNCTION copy_scanned() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  IF pg_stat_get_xact_numscans('copied'::regclass) > 0 THEN RAISE SQLSTATE 'SB421'; END IF;
                  RETURN '';
                END $$""");
        router.copiesReadSql = "SELECT copy_scanned()";
        router.hasCopy = true;
    }
}
