package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** In a split, some writes reach the other layout only when their statement ends, and so after its triggers. */
class StaleReadsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            terms     | PERFORM FROM staff           | REFERENCES terms ON DELETE CASCADE | 'same' | true
            years     | EXECUTE 'TABLE ' ++ 'x'      | REFERENCES terms ON UPDATE CASCADE | 'same' | true
            staff     | PERFORM FROM periods         | ``                                 | r.name | true
            terms     | PERFORM FROM periods         | REFERENCES terms ON DELETE CASCADE | 'same' | false
            unrelated | PERFORM FROM staff           | REFERENCES terms ON DELETE CASCADE | 'same' | false
            terms     | PERFORM FROM staff           | REFERENCES terms                   | 'same' | false
            staff     | PERFORM FROM staff, periods  | ``                                 | 'same' | false
            """)
    void aTriggerThatMayReadWhatIsBehindIsRefusedUntilItIsDeclared(
            String table, String body, String key, String label, boolean isRefused) throws SQLException {
        try (Rig rig = new Rig(schema(table, body.replace("++", "||")), Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))
                .adopt()) {
            Plan plan = plan(key, label);
            if (isRefused) {
                assertThatThrownBy(() -> rig.rehearse(plan)).hasMessageContaining("trigger look on public." + table);
                Declaring.asRefused(() -> rig.rehearse(plan), rig.database);
            }
            assertThatCode(() -> rig.rehearse(plan)).doesNotThrowAnyException();
        }
    }

    @Test
    void oneThatComesDuringTheSplitIsAFaultUntilItIsDeclared() throws SQLException {
        try (Rig rig = new Rig(schema("unrelated", "PERFORM FROM staff"), Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))
                .adopt()) {
            rig.expand(plan("REFERENCES terms ON DELETE CASCADE", "'same'"))
                    .copy()
                    .verify();
            assertThat(rig.mirror().faults()).isEmpty();

            rig.database.alter("CREATE TRIGGER late AFTER DELETE ON years FOR EACH ROW EXECUTE FUNCTION look()");
            Blocker fault = rig.mirror().faults().getFirst();
            assertThat(fault.message()).contains("trigger late on public.years");

            rig.database.alter(fault.next().substring(fault.next().indexOf("COMMENT ON")));
            assertThat(rig.mirror().faults()).isEmpty();

            rig.cutOver()
                    .database
                    .alter("CREATE OR REPLACE FUNCTION look() RETURNS trigger LANGUAGE plpgsql"
                            + " AS 'BEGIN PERFORM terms FROM staff; RETURN NULL; END'");
            assertThat(rig.mirror().faults()).extracting(Blocker::code).containsExactly("undeclared");
        }
    }

    @Test
    void aWriteThatMayRunOneIsRefusedFromItsFirstMoment() throws SQLException {
        try (Rig rig = new Rig(schema("unrelated", "PERFORM FROM staff"), Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))
                .adopt()) {
            rig.database.alter("""
                    INSERT INTO years VALUES (1), (2), (3); INSERT INTO terms SELECT year, year FROM years;
                    INSERT INTO staff VALUES (1, 'a', '{1,2,3}'); CREATE FUNCTION help() RETURNS void LANGUAGE sql AS '';
                    CREATE FUNCTION ask() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'""");
            rig.migrate(plan("REFERENCES terms ON DELETE CASCADE", "'same'")).look();

            rig.database.alter("CREATE TRIGGER late AFTER DELETE ON terms FOR EACH ROW EXECUTE FUNCTION look()");
            assertRefused(rig, "DELETE FROM years WHERE year = 1");
            rig.database.write("UPDATE staff SET name = 'b'");
            Blocker fault = rig.mirror().faults().getFirst();
            assertRefused(rig, "DELETE FROM years WHERE year = 1");
            rig.database.alter(fault.next().substring(fault.next().indexOf("COMMENT ON")));
            rig.look();
            rig.database.write("DELETE FROM years WHERE year = 1");

            rig.database.alter(
                    "DROP TRIGGER late ON terms; CREATE TRIGGER late AFTER DELETE ON terms FOR EACH ROW EXECUTE FUNCTION ask()");
            rig.database.write("DELETE FROM years WHERE year = 2");

            rig.database.alter(
                    "CREATE OR REPLACE FUNCTION ask() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.help(); RETURN NULL; END'");
            assertRefused(rig, "DELETE FROM years WHERE year = 3");
            assertThat(rig.mirror().faults()).isEmpty();
            rig.database.alter(
                    "CREATE OR REPLACE FUNCTION help() RETURNS void LANGUAGE sql AS 'SELECT FROM public.staff; SELECT NULL::void'");
            assertRefused(rig, "DELETE FROM years WHERE year = 3");
            rig.look();
            assertRefused(rig, "DELETE FROM years WHERE year = 3");
            assertThat(rig.rollBack().database.texts("SELECT terms FROM staff")).containsExactly("{3}");
        }
    }

    @Test
    void soIsOneThatRunsItThroughANewForeignKey() throws SQLException {
        try (Rig rig = new Rig(schema("unrelated", "PERFORM FROM staff"), Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))
                .adopt()) {
            rig.database.alter("""
                    INSERT INTO years VALUES (1); INSERT INTO terms VALUES ('1', 1); INSERT INTO staff VALUES (1, 'a', '{1}');
                    INSERT INTO unrelated VALUES (1); ALTER TRIGGER look ON unrelated RENAME TO late""");
            rig.migrate(plan("REFERENCES terms ON DELETE CASCADE", "'same'")).look();

            rig.database.alter("ALTER TABLE unrelated ADD FOREIGN KEY (n) REFERENCES years ON DELETE CASCADE");

            assertRefused(rig, "DELETE FROM years");
            rig.database.write("UPDATE staff SET name = 'b'");
        }
    }

    @Test
    void soIsARoutedOne() throws SQLException {
        try (Rig rig = new Rig(
                        schema("unrelated", "PERFORM FROM periods"), Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))
                .adopt()) {
            rig.database.alter("INSERT INTO staff VALUES (1, 'a', '{1}')");
            rig.expand(plan("", "r.name")).copy().verify().look();

            rig.database.alter("CREATE TRIGGER late AFTER UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION look()");

            assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"b\"}"))
                    .hasMessageContaining("trigger late on public.staff");
            assertRefused(rig, "UPDATE staff SET name = 'b'");
        }
    }

    private static void assertRefused(Rig rig, String write) {
        assertThatThrownBy(() -> rig.database.write(write)).hasMessageContainingAll("trigger late on", "is behind");
    }

    private static String schema(String table, String body) {
        return """
            CREATE TABLE years (year int PRIMARY KEY);
            CREATE TABLE terms (term text PRIMARY KEY, year int REFERENCES years ON DELETE CASCADE);
            CREATE TABLE unrelated (n int);
            CREATE TABLE staff (id int PRIMARY KEY, name text, terms text[] NOT NULL);
            CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
            CREATE TRIGGER look AFTER UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION look()""".formatted(body, table);
    }

    private static Plan plan(String key, String label) {
        ObjectNode plan = (ObjectNode) Json.MAPPER.readTree("""
                {"keep": ["staff"], "drop_at_contract": ["staff.terms"], "tables": {"periods": {"record_key": ["staff_id"]}},
                 "record": "SELECT s.id, s.name, ARRAY(SELECT term FROM periods WHERE staff_id = s.id ORDER BY 1) AS terms FROM staff s"}""");
        plan.put(
                        "create",
                        "CREATE TABLE periods (staff_id int REFERENCES staff ON DELETE CASCADE, term text %s, label text, PRIMARY KEY (staff_id, term))"
                                .formatted(key))
                .withObject("/tables/periods")
                .put(
                        "rows",
                        "SELECT r.id AS staff_id, term, %s::text AS label FROM record r, unnest(r.terms) term"
                                .formatted(label));
        return Fixtures.plan(plan);
    }
}
