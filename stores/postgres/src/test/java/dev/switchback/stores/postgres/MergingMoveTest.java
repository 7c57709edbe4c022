package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two old shards move into one. Once that is cut over the agent stops, so every write stays unsettled. */
class MergingMoveTest {
    private static final String BEGIN =
            SqlTicket.beginStatement(Fixtures.DATASET).replace("?", "NULL");

    private MoveRig rig;
    private Database next;

    private void cutOver(String rule) throws SQLException {
        String schema = "CREATE TABLE people (id integer PRIMARY KEY, mail text, stay int4range);" + rule
                + "; INSERT INTO people VALUES (%d, 'm%<d', '[%<d,%<d]')";
        rig = new MoveRig(
                Stream.of(2, 1).map(schema::formatted).toList(),
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()));
        rig.start().fill().cutOver().stopAgent();
        next = rig.next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void noTransactionWritesBothLinks() throws SQLException {
        cutOver("");

        assertThatThrownBy(() -> write("UPDATE people SET mail = NULL"))
                .hasFieldOrPropertyWithValue("SQLState", "0A000");
        assertThatThrownBy(() -> write("DELETE FROM people WHERE id = 1; DELETE FROM people WHERE id = 2"))
                .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "ALTER TABLE people ADD UNIQUE (mail) | DELETE FROM people WHERE id = 2 | mail = 'm2'",
                "CREATE UNIQUE INDEX ON people (lower(mail)) WHERE id > 0 | UPDATE people SET mail = NULL WHERE id = 2 | mail = 'M2'",
                "ALTER TABLE people ADD EXCLUDE USING gist (stay WITH &&) | DELETE FROM people WHERE id = 2 | stay = '[1,5]'"
            })
    void aValueThatOneLinkHasGivenUpIsFreeToTheOtherOnlyOnceThatHasSettled(String rule, String freeing, String taking)
            throws SQLException {
        cutOver(rule);
        write(freeing);
        String take = "UPDATE people SET " + taking + " WHERE id = 1";

        assertThatThrownBy(() -> write(take)).hasFieldOrPropertyWithValue("SQLState", "40001");
        write("INSERT INTO people VALUES (3, 'm3', '[30,30]')");

        next.alter(Names.of(Fixtures.DATASET).scope().fill("DELETE FROM ${move}.outbox"));
        write(take);
        assertThat(next.texts("SELECT id FROM people WHERE " + taking)).containsExactly("1");
    }

    @Test
    void anInsertSweepsTheValuesThatAreFreeAgain() throws SQLException {
        cutOver("ALTER TABLE people ADD EXCLUDE USING gist (stay WITH &&)");
        Scope names = Names.of(Fixtures.DATASET).scope();
        write("DELETE FROM people WHERE id = 2");
        next.alter(names.fill("DELETE FROM ${move}.outbox"));
        assertThat(next.texts(names.fill("SELECT was FROM ${code}.freed"))).hasSize(1);

        write("INSERT INTO people VALUES (3, 'm3', '[30,30]')");

        assertThat(next.texts(names.fill("SELECT was FROM ${code}.freed"))).isEmpty();
    }

    @Test
    void norIsItFreeToItsOwnLinkWhoseOldShardMayLackTheRule() throws SQLException {
        cutOver("ALTER TABLE people ADD UNIQUE (mail)");
        write("UPDATE people SET mail = 'new' WHERE id = 2");

        assertThatThrownBy(() -> write("INSERT INTO people VALUES (4, 'm2')"))
                .hasFieldOrPropertyWithValue("SQLState", "40001");
        write("UPDATE people SET mail = 'm2' WHERE id = 2");
        write("DELETE FROM people WHERE id = 1; INSERT INTO people VALUES (3, 'm1')");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "CREATE UNIQUE INDEX ON people (lower(mail)) | mail = 'M2' | mail = 'M9'",
                "CREATE UNIQUE INDEX ON people ((length(mail) * lower(stay))) | stay = '[2,9]' | stay = '[7,9]'",
                "ALTER TABLE people ADD EXCLUDE USING gist (stay WITH &&) | stay = '[1,5]' | mail = 'm2'"
            })
    void norToATransactionWhoseSnapshotIsOlder(String rule, String taking, String harmless) throws SQLException {
        cutOver(rule);
        try (Connection early = next.connectApplication();
                Statement statement = early.createStatement()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + BEGIN + "; SAVEPOINT taking");
            write("DELETE FROM people WHERE id = 2");

            assertThatThrownBy(() -> statement.execute("UPDATE people SET " + taking + " WHERE id = 1"))
                    .hasFieldOrPropertyWithValue("SQLState", "40001");
            statement.execute("ROLLBACK TO taking; UPDATE people SET " + harmless + " WHERE id = 1; COMMIT");
        }
    }

    @Test
    void norToARecordThatLandsFromTheOldStore() throws SQLException {
        cutOver("ALTER TABLE people ADD UNIQUE (mail)");
        write("DELETE FROM people WHERE id = 2");
        Scope names = Names.of(Fixtures.DATASET).scope();
        // As in a canary, the old store serves the other link.
        next.alter(names.fill("UPDATE ${move}.fences SET authority = false WHERE link = 1"));

        next.alter(names.fill("""
                SELECT ${code}.land(1, ROW(1, stamps, keys, epochs, '{9}', replace(records, 'm1', 'm2'), unfit, NULL, NULL, NULL)::${code}.parcel)
                FROM ${code}.pack(1, '{(1)}', NULL)"""));

        assertThat(next.texts("SELECT mail FROM people")).doesNotContain("m2");
        assertThat(next.texts(names.fill("SELECT record FROM ${move}.misfits")))
                .singleElement()
                .asString()
                .contains("m2");
    }

    @Test
    void aRuleThatComparesTheKeyByAnotherOperatorIsOneBetweenRecords() throws SQLException {
        String extension = "CREATE EXTENSION btree_gist;";
        rig = new MoveRig(
                extension
                        + "CREATE TABLE seats (id integer PRIMARY KEY, seat text, EXCLUDE USING gist (seat WITH =, id WITH <>));"
                        + "INSERT INTO seats VALUES (1, 'a')",
                Json.MAPPER.readTree("{\"seats\": [\"id\"]}"));
        next = Database.newStore();
        next.alter(extension);
        rig.next.add(next);
        rig.start().fill().cutOver().stopAgent();

        write("UPDATE seats SET seat = 'b'");

        assertThatThrownBy(() -> write("INSERT INTO seats VALUES (2, 'a')"))
                .hasFieldOrPropertyWithValue("SQLState", "40001");
        write("INSERT INTO seats VALUES (2, 'c')");
    }

    @Test
    void aTableMayHaveTheNameOfABuiltInType() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE box (id integer PRIMARY KEY, code text UNIQUE); INSERT INTO box VALUES (1, 'a')",
                Json.MAPPER.readTree("{\"box\": [\"id\"]}"));
        rig.start().fill().cutOver().stopAgent();
        next = rig.next.getFirst();

        write("UPDATE box SET code = 'b'");

        assertThatThrownBy(() -> write("INSERT INTO box VALUES (2, 'a')"))
                .hasFieldOrPropertyWithValue("SQLState", "40001");
    }

    private void write(String sql) throws SQLException {
        next.write("ROLLBACK; BEGIN; " + BEGIN + ";" + sql + "; COMMIT");
    }
}
