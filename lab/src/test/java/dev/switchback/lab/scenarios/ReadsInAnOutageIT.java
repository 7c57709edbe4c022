package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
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

    /** The same questions spare a read its wait while the new store is well. */
    @Test
    void aBlockThatNamesItsRowsOrAvoidsABacklogsTableWaitsForNoOtherWrite() throws SQLException {
        store(Side.OLD).execute(SCHEMA + """
                ;CREATE TABLE tags (name text PRIMARY KEY, uses integer);
                INSERT INTO tags VALUES ('a', 1), ('b', 2);
                CREATE TABLE tokens (id uuid PRIMARY KEY, uses integer);
                INSERT INTO tokens VALUES (md5('a')::uuid, 1), (md5('b')::uuid, 2);
                CREATE FUNCTION first(wallets) RETURNS integer LANGUAGE sql AS 'SELECT balance FROM wallets WHERE id = 1';
                CREATE TABLE echoes (id integer PRIMARY KEY, heard integer);
                INSERT INTO echoes VALUES (1, 0);
                CREATE FUNCTION echo() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.heard := peek(); RETURN NEW; END $$;
                CREATE TRIGGER echo BEFORE UPDATE ON echoes FOR EACH ROW EXECUTE FUNCTION echo()""");
        String dataset = "{dataset: %s, store: main, group: [wallets, notes, tags, tokens, echoes]}".formatted(DATASET);
        operator.run("adopt", cluster.file("dataset.yaml", dataset), "--wait");
        startMove();
        SqlSession client = closedAtTheEnd(new SqlSession(port(), 0));
        UUID written = UUID.fromString(client.text("SELECT md5('a')::uuid"));
        UUID other = UUID.fromString(client.text("SELECT md5('b')::uuid"));
        cluster.kill(Side.NEW.server);
        assertThatThrownBy(() -> client.run("""
                        UPDATE wallets SET balance = -1 WHERE id < 1500; DELETE FROM wallets WHERE id = 1500;
                        UPDATE tags SET uses = -1 WHERE name = 'a'; UPDATE tokens SET uses = -1 WHERE uses = 1""")).hasMessageStartingWith("08007");

        for (String read : List.of(
                "SELECT balance FROM wallets WHERE id = 1",
                "SELECT balance FROM wallets WHERE id = 1500",
                "SELECT id FROM wallets WHERE balance = 1600",
                "SELECT w.first FROM wallets w WHERE id = 1600",
                "UPDATE wallets SET id = 9000 WHERE id = 1; SELECT balance FROM wallets WHERE id = 9000",
                "UPDATE echoes SET heard = 0 WHERE id = 1; SELECT heard FROM echoes WHERE id = 1",
                "UPDATE notes SET body = peek() WHERE id = 1; SELECT body FROM notes WHERE id = 1")) {
            client.run("BEGIN");
            assertThatThrownBy(() -> client.run(read), read).hasMessageStartingWith("40001");
            client.run("ROLLBACK");
        }
        client.run("BEGIN");
        assertThat(client.text("SELECT count(*) FROM notes")).isEqualTo("300");
        client.run("UPDATE wallets SET balance = balance + 1 WHERE id = 1600");
        assertThat(client.text("SELECT w.balance AS left FROM public.wallets AS w WHERE (w.\"id\" = 1600) LIMIT 21"))
                .isEqualTo("1601");
        client.run("ROLLBACK");

        try (Connection connection = port().connect(0)) {
            connection.setAutoCommit(false);
            expectOnlyTheFirstRefused(connection, "SELECT balance FROM wallets WHERE id = ?", 1, 1600);
            expectOnlyTheFirstRefused(connection, "SELECT balance FROM wallets WHERE id = ?", 1L, 1600L);
            expectOnlyTheFirstRefused(connection, "SELECT uses FROM tags WHERE name = ?", "a", "b");
            expectOnlyTheFirstRefused(connection, "SELECT uses FROM tokens WHERE id = ?", written, other);
        }

        run("rollback", "--detach");
        cluster.restartWhatIsDown();
        startMove();
    }

    /** Any statement of a serializable block may fail. Were the error dropped, the client's COMMIT could roll back with none. */
    @Test
    void aBlockThatThePortsOwnQuestionFailsGetsThatError() {
        store(Side.OLD).execute(SCHEMA);
        String dataset = "{dataset: %s, store: main, group: [wallets, notes]}".formatted(DATASET);
        operator.run("adopt", cluster.file("dataset.yaml", dataset), "--wait");
        startMove();
        SqlSession client = closedAtTheEnd(new SqlSession(port(), 0));
        cluster.kill(Side.NEW.server);
        assertThatThrownBy(() -> client.run("UPDATE wallets SET balance = 5000 WHERE id = 1"))
                .hasMessageStartingWith("08007");
        store(Side.OLD).execute("""
                CREATE OR REPLACE FUNCTION switchbacksql_%s.met_unsettled_table(_links integer[]) RETURNS boolean
                LANGUAGE plpgsql AS 'BEGIN RAISE serialization_failure; END'""".formatted(DATASET));

        client.run("BEGIN");
        assertThatThrownBy(() -> client.run("SELECT sum(balance) FROM wallets"))
                .hasMessageStartingWith("40001")
                .hasMessageContaining("serialization_failure");
        client.run("ROLLBACK");

        run("rollback", "--detach");
        cluster.restartWhatIsDown();
        startMove();
    }

    private static void expectOnlyTheFirstRefused(Connection connection, String sql, Object written, Object other)
            throws SQLException {
        try (PreparedStatement read = connection.prepareStatement(sql)) {
            read.setObject(1, other);
            assertThat(read.executeQuery().next()).as(sql).isTrue();
            read.setObject(1, written);
            assertThatThrownBy(read::executeQuery, sql).hasFieldOrPropertyWithValue("SQLState", "40001");
        }
        connection.rollback();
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
