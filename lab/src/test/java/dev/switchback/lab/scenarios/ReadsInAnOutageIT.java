package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/** Before cutover the new store dies, and a write is left with one copy. A restore could take it away, so nobody may see it. */
class ReadsInAnOutageIT extends PortScenario {
    private static final String SCHEMA = """
            CREATE TABLE wallets (id integer PRIMARY KEY, balance integer);
            CREATE INDEX ON wallets (balance);
            INSERT INTO wallets SELECT n, n FROM generate_series(1, 2000) n;
            CREATE TABLE notes (id integer PRIMARY KEY, body text);
            INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 300) n;
            CREATE FUNCTION announce(what text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
              PERFORM pg_notify('news', what), pg_advisory_lock(hashtext(what));
              RETURN what;
            END $$;
            CREATE VIEW announcing AS SELECT announce('in a view');
            CREATE VIEW hiding AS TABLE announcing;
            CREATE FUNCTION peek(OUT seen integer) LANGUAGE plpgsql AS $$ BEGIN
              seen := (SELECT balance FROM wallets WHERE id = 1);
              RAISE division_by_zero;
            EXCEPTION WHEN division_by_zero THEN END $$""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tables: {wallets: {record_key: [id]}} | UPDATE wallets SET balance = 5000 WHERE id = 1 | 2
            group: [wallets, notes]               | DELETE FROM wallets WHERE id = 1               | 1500
            """)
    void readsGoOnButForThoseThatCanHaveMetIt(String tables, String write, String otherId) throws SQLException {
        store(Side.OLD).execute(SCHEMA);
        String dataset = "{dataset: %s, store: main, %s}".formatted(DATASET, tables);
        operator.run("adopt", cluster.file("dataset.yaml", dataset), "--wait");
        startMove();
        SqlSession client = closedAtTheEnd(new SqlSession(port(), 0));
        client.run("SELECT pg_advisory_lock(7)");
        client.run("DECLARE held CURSOR WITH HOLD FOR SELECT id FROM notes ORDER BY id");
        cluster.kill(Side.NEW.server);
        assertThatThrownBy(() -> client.run(write)).hasMessageStartingWith("08007");

        for (String read : List.of(
                "SELECT balance FROM wallets WHERE id = 1",
                "SELECT count(*) FROM wallets WHERE id < 3",
                "SELECT id FROM wallets WHERE balance = 1",
                "SELECT sum(balance) FROM wallets",
                "SELECT peek()")) {
            assertThatThrownBy(() -> client.run(read), read).hasMessageStartingWith("40001");
            client.run("BEGIN");
            assertThatThrownBy(() -> client.run(read), read).hasMessageStartingWith("40001");
            client.run("ROLLBACK");
        }

        assertThat(client.text("SELECT balance FROM wallets WHERE id = " + otherId))
                .isEqualTo(otherId);
        assertThat(client.text("SELECT pg_advisory_unlock(7)::text"))
                .as("it runs once, and is not blamed for the read before it")
                .isEqualTo("true");
        assertThat(client.texts("FETCH 2 FROM held")).containsExactly("1", "2");
        client.run("CLOSE held");
        whatDoesMoreThanReadRunsOnce(client, otherId);
        assertThat(client.texts("SELECT body FROM notes")).hasSize(300);
        client.run("BEGIN");
        assertThat(client.text("SELECT count(*) FROM notes")).isEqualTo("300");
        assertThat(client.texts("SELECT body FROM notes")).hasSize(300);
        client.run("COMMIT");
        client.run("CREATE TEMPORARY TABLE scratch AS TABLE notes");

        run("rollback", "--detach");
        assertThat(client.texts("SELECT id FROM wallets WHERE balance = 1")).isEmpty();
        cluster.restartWhatIsDown();
        startMove();
    }

    private void whatDoesMoreThanReadRunsOnce(SqlSession client, String otherId) throws SQLException {
        try (Connection listener = store(Side.OLD).connect(0);
                Statement direct = listener.createStatement()) {
            direct.execute("LISTEN news");

            assertThat(client.text("SELECT abs(balance) FROM wallets WHERE id = " + otherId))
                    .isEqualTo(otherId);
            client.run("SELECT pg_notify('news', 'plain')");
            assertThat(client.text("SELECT announce('hidden') FROM notes WHERE id = 1"))
                    .isEqualTo("hidden");
            assertThat(client.texts("SELECT pg_advisory_unlock(hashtext('hidden'))::text FROM generate_series(1, 2)"))
                    .containsExactly("true", "false");
            assertThatThrownBy(() -> client.run("SELECT pg_notify('news', 'refused'), sum(balance) FROM wallets"))
                    .hasMessageStartingWith("40001");
            assertThatThrownBy(() -> client.run("TABLE hiding")).hasMessageStartingWith("08007");
            assertThat(client.text("TABLE hiding"))
                    .as("now that the session knows of the outage")
                    .isEqualTo("in a view");
            client.run("SELECT pg_advisory_unlock_all()");

            direct.execute("NOTIFY news, 'last'");
            assertThat(listener.unwrap(PGConnection.class).getNotifications())
                    .extracting(PGNotification::getParameter)
                    .containsExactly("plain", "hidden", "in a view", "in a view", "last");
        }
    }
}
