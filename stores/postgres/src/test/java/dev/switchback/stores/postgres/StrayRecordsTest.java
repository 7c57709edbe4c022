package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Feed;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Records that only plain SQL can make. None may stop the others. */
class StrayRecordsTest {
    private static final JsonNode NOTES = Json.MAPPER.readTree("{\"notes\": [\"id\"]}");
    private static final String TABLE = "CREATE TABLE notes (id integer PRIMARY KEY, body text);";
    private static final String BYTES =
            "SELECT concat(id, ' ', convert_to(body, getdatabaseencoding())) FROM notes ORDER BY id";

    /** In neither encoding has this byte a character. */
    private static final String FOREIGN = "convert_from('\\x81', getdatabaseencoding())";

    @ParameterizedTest
    @ValueSource(strings = {"SQL_ASCII", "WIN1252"})
    void bytesThatAreNoUnicodeMoveAsTheyAre(String encoding) throws SQLException {
        String options = encoded(encoding);
        try (MoveRig rig = new MoveRig(
                List.of(TABLE + "INSERT INTO notes VALUES (1, " + FOREIGN + "), (2, ''), (3, ''), (4, '')"),
                NOTES,
                null,
                options)) {
            rig.next.add(new Database("", options));
            rig.start().fill();
            rig.old.write("UPDATE notes SET body = " + FOREIGN + " WHERE id = 2");
            Rig.served(rig.send(Operation.Kind.PATCH, "3", "{\"body\": \"é\"}"));
            rig.verify().cutOver();
            Rig.served(rig.wrapped("UPDATE notes SET body = " + FOREIGN + " WHERE id = 4"));

            assertThat(rig.old.texts(BYTES))
                    .contains("1 \\x81", "2 \\x81", "4 \\x81")
                    .isEqualTo(rig.next.getFirst().texts(BYTES));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SQL_ASCII", "WIN1252"})
    void aPlanNamesAKeyWithSuchBytes(String encoding) throws SQLException {
        String options = encoded(encoding);
        String schema = "CREATE TABLE notes (id integer, word text, PRIMARY KEY (id, word));"
                + "INSERT INTO notes VALUES (1, 'é'), (2, 'caf' || " + FOREIGN + ")";
        try (MoveRig rig =
                new MoveRig(List.of(schema), Json.MAPPER.readTree("{\"notes\": [\"id\", \"word\"]}"), null, options)) {
            rig.next.add(new Database("", options));
            assertThatThrownBy(rig::start).hasMessageContainingAll("public.notes.word", encoding, "caf\\201");

            rig.old.write("DELETE FROM notes WHERE id = 2");
            assertThat(rig.start().fill().next.getFirst().texts("SELECT word FROM notes"))
                    .containsExactly("é");
        }
    }

    @Test
    void sqlWritesSuchAKeyOnAnAdoptedTableAndNoneStopsAMove() throws SQLException {
        String options = encoded("SQL_ASCII");
        String insert = "INSERT INTO words VALUES (" + FOREIGN + ")";
        try (MoveRig rig = new MoveRig(
                List.of("CREATE TABLE words (word text PRIMARY KEY)"),
                Json.MAPPER.readTree("{\"words\": [\"word\"]}"),
                null,
                options)) {
            rig.next.add(new Database("", options));
            rig.old.write(insert + "; DELETE FROM words");

            rig.start().fill();

            assertThatThrownBy(() -> rig.old.write(insert)).hasMessageContaining("a move cannot carry a key");
            rig.old.write("INSERT INTO words VALUES ('é')");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void aDocumentTooLargeForAnyAgentComesWithoutItsLargestFields() throws SQLException {
        try (Rig rig = new Rig(TABLE, NOTES)) {
            Feed feed = Indexed.feed(rig.adopt(), "SELECT repeat(body, 33 << 20) AS body, id FROM record");
            rig.database.write(
                    "INSERT INTO notes SELECT id, CASE id WHEN 7 THEN 'x' END FROM generate_series(1, 70) id");

            assertThat(feed.take(Indexed.LAYOUT, 100).stream()
                            .filter(entry -> entry.failure() != null)
                            .map(Feed.Entry::source))
                    .containsExactly("{\"id\":7}");
        }
    }

    @Test
    void aDocumentWithSuchBytesIsAMisfit() throws SQLException {
        try (Rig rig = new Rig(new Database(TABLE, encoded("SQL_ASCII")), Fixtures.DATASET, NOTES)) {
            Feed feed = Indexed.feed(rig.adopt());
            rig.database.write("INSERT INTO notes VALUES (1, " + FOREIGN + "), (2, '')");

            assertThat(feed.take(Indexed.LAYOUT, 10))
                    .extracting(entry -> entry.failure() != null)
                    .containsExactly(true, false);
        }
    }

    @Test
    void aRowOnTheWrongShardIsNamedAndNeverTakesItsNamesakesPlace() throws SQLException {
        try (MoveRig rig = new MoveRig(
                Stream.of("(2, 'own')", "(1, 'own')")
                        .map(rows -> TABLE + "INSERT INTO notes VALUES " + rows)
                        .toList(),
                NOTES,
                new Placement("id", Placement.Rule.MODULO, List.of()))) {
            rig.old.alter("""
                    ALTER TABLE notes DISABLE TRIGGER USER; INSERT INTO notes VALUES (1, 'stray'), (3, 'stray'); ALTER TABLE notes ENABLE TRIGGER USER""");
            rig.old.write("UPDATE notes SET body = body WHERE id = 1");
            rig.start().fill().repair(MigrationOrders.RepairSource.NEW);

            assertThat(rig.faultyKeys("differences")).containsExactlyInAnyOrder("1", "3");
            assertThat(rig.faults()).allMatch(fault -> fault.message().contains("misplaced"));
            assertThat(rig.next.getFirst().texts("SELECT id || body FROM notes"))
                    .containsExactlyInAnyOrder("1own", "2own");
            assertThat(rig.old.texts("SELECT id || body FROM notes"))
                    .containsExactlyInAnyOrder("1stray", "2own", "3stray");
        }
    }

    private static String encoded(String encoding) {
        return "ENCODING '" + encoding + "' LOCALE 'C' TEMPLATE template0";
    }
}
