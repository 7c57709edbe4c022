package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second migration replaces tables that an earlier plan maps, and in which SQL has since put what that mapping does not show. */
class MappedOldTablesTest {
    private static final String RETYPE = "ALTER TABLE phones ALTER phone TYPE varchar(40)";

    private Rig rig;

    @BeforeEach
    void splitOut() throws SQLException {
        rig = new Rig("""
                CREATE TABLE people (id integer PRIMARY KEY, name text, numbers text[]);
                INSERT INTO people VALUES (1, 'Ann', '{a,b}'), (2, 'Bo', '{c}'), (3, 'Cy', '{d}')""", Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
        rig.adopt().migrate(Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["people"], "drop_at_contract": ["people.numbers"],
                 "create": "CREATE TABLE phones (person integer, place integer, phone text, PRIMARY KEY (person, place))",
                 "tables": {"phones": {"record_key": ["person"], "rows": "SELECT id AS person, place, phone FROM record, unnest(numbers) WITH ORDINALITY n(phone, place)"}},
                 "record": "SELECT id, name, n.numbers FROM people JOIN (SELECT person, array_agg(phone ORDER BY place) AS numbers FROM phones WHERE place > 0 GROUP BY person) n ON person = id"}"""))).contract();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"UPDATE phones SET place = 10 WHERE phone = 'c'", "INSERT INTO phones VALUES (2, 0, 'hidden')"})
    void rowsThatTheRecordDoesNotGiveBackAreAMisfit(String write) throws SQLException {
        rig.database.write(write);

        assertThat(rig.expand(rig.draft(RETYPE)).copy().verify().faultyKeys("misfits"))
                .containsExactly("2");
    }

    @Test
    void soIsARootRowThatTheRecordsJoinHides() throws SQLException {
        rig.database.write("DELETE FROM phones WHERE person = 2");

        assertThat(rig.expand(rig.draft("ALTER TABLE people ALTER name TYPE varchar(40)"))
                        .copy()
                        .verify()
                        .faultyKeys("misfits"))
                .containsExactly("2");
    }

    @Test
    void suchAWriteIsAMisfitBeforeCutoverAndRefusedAfterIt() throws SQLException {
        rig.expand(rig.draft(RETYPE)).copy().verify();
        rig.database.write("INSERT INTO phones VALUES (2, 0, 'hidden')");
        assertThat(rig.faultyKeys("misfits")).containsExactly("2");
        rig.database.write("DELETE FROM phones WHERE place = 0");

        rig.cutOver();

        assertThatThrownBy(() -> rig.database.write("INSERT INTO phones VALUES (2, 0, 'hidden'), (3, 0, 'hidden')"))
                .hasMessageContaining("rows that its record does not show");
    }
}
