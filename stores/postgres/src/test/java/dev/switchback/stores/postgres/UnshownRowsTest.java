package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.RoutedEffectsTest.Form;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After contract, plain SQL may give a mapped table rows and values that its record does not show. A routed write keeps them. */
class UnshownRowsTest {
    private Rig rig;

    @BeforeEach
    void splitAndContract() throws SQLException {
        rig = new Rig("""
                CREATE TABLE people (id int PRIMARY KEY, name text, email text, phones text[] NOT NULL DEFAULT '{}');
                INSERT INTO people VALUES (1, 'Ann', 'a@home', '{a,b,c}'), (2, 'Bob', NULL, '{}')""", Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
        rig.adopt().migrate(Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["people"], "drop_at_contract": ["people.email", "people.phones"],
                 "create": "CREATE TABLE emails (id int, kind text, email text, seen boolean, PRIMARY KEY (id, kind)); CREATE TABLE phones (id int, place int, phone text, PRIMARY KEY (id, place))",
                 "tables": {
                   "emails": {"record_key": ["id"], "rows": "SELECT id, 'home' AS kind, email, false AS seen FROM record"},
                   "phones": {"record_key": ["id"], "rows": "SELECT id, place, phone FROM record, unnest(phones) WITH ORDINALITY u(phone, place)"}},
                 "record": "SELECT id, name, (SELECT email FROM emails e WHERE e.id = p.id AND kind = 'home') AS email, ARRAY(SELECT phone FROM phones f WHERE f.id = p.id AND place < 100 ORDER BY place) AS phones FROM people p WHERE name <> 'hidden'"}""")));
        rig.contract();
        rig.database.write("INSERT INTO emails VALUES (1, 'work', 'a@work', true); UPDATE emails SET seen = true");
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @EnumSource
    void aWriteOfAnotherFieldLeavesTheTableAlone(Form form) throws SQLException {
        rig.database.write("DELETE FROM phones WHERE place = 1");
        List<String> before = rig.database.rowsOf(List.of("emails", "phones"));
        form.patch(rig, "{\"name\": \"Anne\"}");
        rig.put("1", rig.get("1").record());
        assertThat(rig.database.rowsOf(List.of("emails", "phones"))).isEqualTo(before);
    }

    @ParameterizedTest
    @EnumSource
    void aWriteOfItsOwnFieldChangesOnlyWhatThatShows(Form form) throws SQLException {
        form.patch(rig, "{\"email\": \"b@home\"}");
        assertThat(emails()).containsExactly("b@home t", "a@work t");
        rig.database.write("DELETE FROM emails WHERE kind = 'home'");
        form.patch(rig, "{\"email\": \"c@home\"}");
        assertThat(emails()).containsExactly("c@home f", "a@work t");
    }

    @ParameterizedTest
    @EnumSource
    void aListWithGapsCanBeChanged(Form form) throws SQLException {
        rig.database.write("DELETE FROM phones WHERE place = 1");
        form.patch(rig, "{\"phones\": [\"c\"]}");
        assertThat(rig.database.texts("SELECT phone FROM phones")).containsExactly("c");
        assertThat(emails()).containsExactly("a@home t", "a@work t");
    }

    @ParameterizedTest
    @EnumSource
    void butNotAtTheCostOfARowThatItDoesNotShow(Form form) throws SQLException {
        rig.database.write("UPDATE phones SET place = 100 WHERE place = 1");
        assertThatThrownBy(() -> form.patch(rig, "{\"phones\": [\"c\"]}"))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));
    }

    @Test
    void aDeleteTakesAllOfARecordsRows() throws SQLException {
        Rig.served(rig.batch(rig.operation(Operation.Kind.DELETE, List.of("1"), null)));
        assertThat(emails()).isEmpty();
    }

    @Test
    void aRootRowThatGivesNoRecordIsNotPatchedOrDeleted() throws SQLException {
        rig.database.write("UPDATE people SET name = 'hidden' WHERE id = 1");
        List<String> before = rig.database.rowsOf(rig.database.tables());
        Operation patch = rig.operation(Operation.Kind.PATCH, List.of("1"), "{\"name\": \"Anne\"}");
        Operation delete = rig.operation(Operation.Kind.DELETE, List.of("1"), null);
        Operation create = new Operation(Operation.Kind.PUT, patch.key(), patch.epoch(), "{}", null, List.of("*"));
        for (Operation write : List.of(patch, delete, create)) {
            assertThat(List.of(rig.group(write).getFirst(), rig.batch(write)))
                    .allMatch(reply -> reply instanceof DataReply.Failed failed
                            && failed.problem().status() == (write.equals(create) ? 412 : 404));
        }
        assertThat(rig.database.rowsOf(rig.database.tables())).isEqualTo(before);

        rig.put("1", "{\"name\": \"Anne\", \"email\": \"b@home\"}");
        assertThat(emails()).contains("a@work t").hasSize(2);
    }

    @Test
    void aListGoesOnPastSuchRows() throws SQLException {
        rig.database.write(
                "INSERT INTO people SELECT g, 'hidden' FROM generate_series(3, 300) g; INSERT INTO people VALUES (301, 'Cy')");
        assertThat(rig.records().keySet()).containsExactly(List.of("1"), List.of("2"), List.of("301"));
    }

    private List<String> emails() throws SQLException {
        return rig.database.texts("SELECT concat(email, ' ', seen) FROM emails WHERE id = 1 ORDER BY kind");
    }
}
