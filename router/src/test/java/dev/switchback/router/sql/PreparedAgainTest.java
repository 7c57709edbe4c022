package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.FLUSH;
import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.bindAndRun;
import static dev.switchback.router.sql.RawClient.message;
import static dev.switchback.router.sql.RawClient.parse;
import static dev.switchback.router.sql.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.pgwire.Wire;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On its next server a prepared statement means and returns what it did, or fails as PostgreSQL's would. */
class PreparedAgainTest extends PortFixture {
    private static final String PAY = "CREATE TABLE pay AS SELECT 510000 AS cents, 1 AS id";
    private static final String WIDEN = "ALTER cents TYPE bigint";

    private StandInStore storeThatDiffers(String alteration) {
        StandInStore next = new StandInStore();
        store.execute(PAY);
        next.execute(PAY + "; ALTER TABLE pay " + alteration);
        next.turn("NEW");
        return next;
    }

    private void cutOverTo(StandInStore next) {
        store.turn("CLOSED");
        router.route(next.at("127.0.0.1"));
    }

    @Test
    void aDriverThatReadsBinaryValuesPreparesAWidenedColumnAnew() throws SQLException {
        StandInStore next = storeThatDiffers(WIDEN);
        try (Connection connection = jdbc(port, "prepareThreshold=1");
                PreparedStatement read = connection.prepareStatement("SELECT cents FROM pay")) {
            read.execute();
            read.execute();
            cutOverTo(next);

            ResultSet rows = read.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat(rows.getLong(1)).isEqualTo(510000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEN, "ADD note text", "RENAME cents TO pence"})
    void anotherResultFailsBeforeTheStatementRuns(String alteration) {
        StandInStore next = storeThatDiffers(alteration);
        String delete = "DELETE FROM pay RETURNING *";
        try (RawClient client = client()) {
            client.send(parse("s", delete).andThen(SYNC)).read();
            client.ask("SELECT 1; PREPARE p AS " + delete + "; SELECT 2");
            cutOverTo(next);

            assertThat(client.send(bindAndRun("s").andThen(SYNC)).read()).isEqualTo("E:0A000 Z:I");
            assertThat(client.send(bindAndRun("s").andThen(FLUSH)).readUntil('E'))
                    .isEqualTo("E:0A000");
            assertThat(client.send(SYNC).read()).isEqualTo("Z:I");
            assertThat(client.ask("BEGIN; EXECUTE p")).isEqualTo("C:BEGIN E:0A000 Z:E");
            assertThat(client.ask("COMMIT; DEALLOCATE p; DEALLOCATE s"))
                    .isEqualTo("C:ROLLBACK C:DEALLOCATE C:DEALLOCATE Z:I");
        }
        assertThat(next.texts("SELECT id FROM pay")).containsExactly("1");
    }

    @Test
    void parametersKeepTheTypesThatWereInferredAtFirst() {
        StandInStore next = storeThatDiffers("ALTER cents TYPE real");
        String update = "UPDATE pay SET cents = $1 RETURNING cents::text";
        try (RawClient client = client()) {
            client.send(parse("s", update)
                            .andThen(run("PREPARE p AS " + update))
                            .andThen(SYNC))
                    .read();
            cutOverTo(next);

            assertThat(client.send(bindAndRun("s", new byte[] {0, 0, 0, 7}).andThen(SYNC))
                            .read())
                    .contains("D:7 ");
            assertThat(client.send(run("EXECUTE p(2.2)").andThen(SYNC)).read()).contains("D:2 ");
        }
    }

    @Test
    void aTransactionThatIsSentAgainKeepsToTheDescriptionThatItsClientHas() {
        StandInStore next = storeThatDiffers(WIDEN);
        try (RawClient client = client();
                RawClient witness = client()) {
            client.send(parse("s", "TABLE pay").andThen(message('D', "Ss\0")).andThen(FLUSH))
                    .readUntil('T');
            witness.ask("BEGIN; SELECT 1");
            router.detachTo(next.at("127.0.0.1"));
            witness.read();
            store.terminateSessions();

            assertThat(client.send(bindAndRun("s").andThen(SYNC)).read()).isEqualTo("E:0A000 Z:I");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SET timezone = 'Asia/Tokyo'           | extract(hour FROM timestamptz '2030-03-02' AT TIME ZONE 'UTC') | 15
            SET datestyle = dmy                   | extract(month FROM date '02/03/2030')                          | 3
            SET intervalstyle = sql_standard      | extract(hour FROM interval '-1 2:00:00')                       | -2
            SET client_encoding = latin1          | length('é')                                                    | 2
            SET standard_conforming_strings = off | length('\\101')                                                | 1
            SET array_nulls = off                 | ('{NULL}'::text[])[1]                                          | NULL
            """)
    void literalsAreReadAsTheyWereAtFirst(String setting, String expression, String wanted) {
        String select = Wire.encoded("SELECT (" + expression + ")::text");
        String show = "SHOW " + setting.split(" ", -1)[1];
        try (RawClient client = client()) {
            String usual = client.ask(show);
            // The server reports none of this, since the request ends as it began.
            client.send(run(setting)
                            .andThen(parse("s", select))
                            .andThen(run("PREPARE p AS " + select))
                            .andThen(run("RESET ALL"))
                            .andThen(SYNC))
                    .read();
            handOff("NEW");

            assertThat(client.ask("EXECUTE p")).contains("D:" + wanted + " ");
            assertThat(client.ask("EXECUTE s; " + show)).isEqualTo("T D:" + wanted + " C:SELECT 1 " + usual);
        }
    }

    @Test
    void oneWhoseTableIsOffTheSearchPathAtTheHandoffIsKept() {
        try (RawClient client = client()) {
            client.ask("PREPARE p AS TABLE notes; SET search_path = nowhere");
            handOff("NEW");
            client.ask("RESET search_path");

            assertThat(client.ask("EXECUTE p")).isEqualTo("T C:SELECT 0 Z:I");
        }
    }

    @Test
    void whatARoutinePreparedReplacedOrDroppedStaysSo() {
        try (RawClient client = client()) {
            client.ask("PREPARE replaced AS SELECT 1; PREPARE dropped AS SELECT 2");
            client.ask("""
                    DO $$ BEGIN
                      DEALLOCATE ALL; PREPARE replaced AS SELECT 3; EXECUTE 'PREPARE made AS SELECT 4';
                    END $$""");
            handOff("NEW");

            assertThat(client.ask("EXECUTE replaced; EXECUTE made; EXECUTE dropped"))
                    .isEqualTo("T D:3 C:SELECT 1 T D:4 C:SELECT 1 E:26000 Z:I");
        }
    }
}
