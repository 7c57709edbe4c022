package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Before cutover the new store dies, and a write is left with one copy. A restore could take it away, so nobody may see it. */
class ReadsInAnOutageIT extends PortScenario {
    private static final String SCHEMA = """
            CREATE TABLE wallets (id integer PRIMARY KEY, balance integer);
            CREATE INDEX ON wallets (balance);
            INSERT INTO wallets SELECT n, n FROM generate_series(1, 2000) n;
            CREATE TABLE notes (id integer PRIMARY KEY, body text);
            INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 300) n;
            CREATE FUNCTION peek(OUT seen integer) LANGUAGE plpgsql AS $$ BEGIN
              seen := (SELECT balance FROM wallets WHERE id = 1);
              RAISE division_by_zero;
            EXCEPTION WHEN division_by_zero THEN END $$""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tables: {wallets: {record_key: [id]}} | UPDATE wallets SET balance = 5000 WHERE id = 1 | 2
            group: [wallets, notes]               | DELETE FROM wallets WHERE id = 1               | 1500
            """)
    void readsGoOnButForThoseThatCanHaveMetIt(String tables, String write, String otherId) {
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
}
