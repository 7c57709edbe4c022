package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.scenarios.TransactionForms.Form;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** In each mode the port answers as a plain server does, and by then each store has the rows that the plain one has. */
class TransactionFormsIT extends PortScenario {
    private static final String NOTES =
            "CREATE TABLE notes (id bigint PRIMARY KEY, body text, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);";
    private static final String BESIDE_THEM = """
            CREATE TABLE own (id int);
            CREATE PROCEDURE at_once(a int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO notes VALUES (a); END';
            CREATE PROCEDURE in_steps(a int, b int) LANGUAGE plpgsql
              AS 'BEGIN INSERT INTO notes VALUES (a); COMMIT; INSERT INTO notes VALUES (b); END'""";
    private static final String ROWS = "SELECT t::text FROM notes t ORDER BY id";

    private final SoftAssertions softly = new SoftAssertions();
    private DirectShards plain;
    private int lastId;

    @Test
    void everyFormOfATransactionInEveryMode() throws Exception {
        cluster.asSuperuser("main").execute("CREATE DATABASE plain OWNER switchback");
        plain = new DirectShards(List.of(store(Side.OLD).urls().getFirst().replaceFirst("[^/]*$", "plain")));
        plain.execute(NOTES + BESIDE_THEM);
        adopt(NOTES + BESIDE_THEM, "{notes: {record_key: [id]}}");
        playAll("with no move", Side.OLD);

        store(Side.NEW).execute(BESIDE_THEM);
        startMove();
        playAll("before cutover", Side.values());
        handOver();
        playAll("after cutover", Side.values());
        handOver();
        playAll("after a rollback", Side.values());
        run("rollback", "--detach");
        playAll("detached", Side.OLD);

        softly.assertAll();
        cluster.asSuperuser("main").execute("DROP DATABASE plain WITH (FORCE)");
    }

    private void playAll(String mode, Side... written) throws IOException, SQLException {
        List<Form> forms = TransactionForms.after(lastId += 100);
        assertThat(forms).hasSize(39);
        try (SqlSession expected = new SqlSession(plain, 0)) {
            for (Form form : forms) {
                String what = form.name() + ", " + mode;
                List<String> replies = play(form, port());
                boolean refused = (form.name().equals(TransactionForms.BLOCKLESS_DDL) && authority() == Side.NEW)
                        || (form.name().equals(TransactionForms.INNER_COMMIT) && authority() == Side.NEW);
                List<List<String>> stored = new ArrayList<>();
                for (Side side : written) {
                    stored.add(textsIn(side, ROWS));
                }
                if (refused) {
                    softly.assertThat(String.join(" ", replies))
                            .as(what)
                            .contains("E:0A000")
                            .endsWith("Z:I");
                } else {
                    softly.assertThat(replies).as(what).isEqualTo(play(form, plain));
                }
                assertThat(stored)
                        .as("the rows after %s, which got %s", what, replies)
                        .containsOnly(expected.texts(ROWS));
            }
        }
    }

    private static List<String> play(Form form, DirectShards database) throws IOException, SQLException {
        try (WireSession session = new WireSession(database)) {
            List<String> replies = new ArrayList<>();
            for (WireSession.Step step : form.steps()) {
                replies.add(session.play(step));
            }
            return replies;
        }
    }
}
