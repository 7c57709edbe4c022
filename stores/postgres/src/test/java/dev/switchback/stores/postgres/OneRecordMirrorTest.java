package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A write to one record is mirrored by forms of its own, which must accept just what those for a set do. */
class OneRecordMirrorTest {
    private static final String SPLIT = "json-to-table";
    private static final String SLIPS_OF_1 = "SELECT month || '=' || gross FROM slips WHERE staff_id = 1 ORDER BY 1";
    private static final String PAY_OF_1 = "SELECT pay FROM staff WHERE id = 1";

    private Rig rig;

    private interface Writes {
        void run() throws SQLException;
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void everyMixOfChangedRowsIsMirroredAndNoOtherRowIsWritten() throws SQLException {
        start(SPLIT);
        String place = "SELECT ctid FROM slips WHERE (staff_id, month) = (1, '01')";
        List<String> before = rig.database.texts(place);
        withoutTheFormsForSets(() -> {
            for (List<String> slips : List.of(
                    List.of("01=1.10", "02=-2.0"),
                    List.of("01=1.10", "02=-2.0", "03=3"),
                    List.of("01=1.10", "03=4", "04=4", "05=5"),
                    List.of("00=0", "01=1.10", "04=6", "05=7"),
                    List.of("01=1.10"))) {
                writeAlone(Kind.PUT, "{\"name\": \"n\", \"pay\": " + pay(slips) + "}");
                assertThat(rig.database.texts(SLIPS_OF_1)).isEqualTo(slips);
                rig.database.write("UPDATE staff SET pay = '" + pay(slips) + "' WHERE id = 2");
            }
            rig.database.write("DELETE FROM staff WHERE id = 3");
            rig.database.write("INSERT INTO staff VALUES (7, 'n', '" + pay(List.of("01=1", "02=2")) + "')");
        });
        assertThat(rig.database.texts(place)).isEqualTo(before);
        assertThat(rig.verify().mirror().faults()).isEmpty();
    }

    @Test
    void writesToChildRowsAreMirroredBothWays() throws SQLException {
        start("child-into-column").cutOver();
        withoutTheFormsForSets(() -> {
            rig.database.write("UPDATE tags SET tag = 'w' WHERE (slug, tag) = ('a', 'y')");
            rig.database.write("UPDATE articles SET labels = '{p, q, x}' WHERE slug = 'B'");
            rig.database.write("INSERT INTO articles VALUES ('new', 'title', '{z}')");
            rig.database.write("DELETE FROM articles WHERE slug = 'ä'");
        });
        assertThat(rig.database.texts("SELECT labels FROM articles WHERE slug = 'a'"))
                .containsExactly("{w,x}");
        assertThat(rig.database.texts("SELECT slug || tag FROM tags WHERE slug IN ('B', 'new', 'ä') ORDER BY 1"))
                .containsExactly("Bp", "Bq", "Bx", "newz");
        assertThat(rig.verify().mirror().faults()).isEmpty();
    }

    @Test
    void aFieldThatNoRowHoldsMakesAMisfitThoughNoRowDiffers() throws SQLException {
        start(SPLIT);
        String lossy = "UPDATE staff SET pay = jsonb_set(pay, '{0,bonus}', '1') WHERE id = 1";
        rig.database.write(lossy);
        assertThat(rig.faultyKeys("misfits")).containsExactly("1");
        assertThat(rig.database.texts(SLIPS_OF_1)).isEmpty();

        withoutTheFormsForSets(() -> rig.database.write("UPDATE staff SET pay = pay #- '{0,bonus}' WHERE id = 1"));
        assertThat(rig.database.texts(SLIPS_OF_1)).containsExactly("01=1.10", "02=-2");

        rig.verify().cutOver();
        assertThatThrownBy(() -> rig.database.write(lossy)).hasMessageContaining("record 1 does not fit");
    }

    @Test
    void rowsThatWereTamperedWithAreRightAfterAnyWriteOfTheirRecord() throws SQLException {
        start(SPLIT);
        rig.database.alter(
                "BEGIN; SET LOCAL switchback.storing = 0; UPDATE slips SET month = '09' WHERE (staff_id, month) = (1, '01'); COMMIT");
        withoutTheFormsForSets(() -> writeAlone(Kind.PATCH, "{\"name\": \"other\"}"));
        assertThat(rig.database.texts(SLIPS_OF_1)).containsExactly("01=1.10", "02=-2");
    }

    @Test
    void whatAUsersTriggerMakesOfAMirroredRowIsChecked() throws SQLException {
        start(SPLIT, """
                CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.gross := least(NEW.gross, 100); RETURN NEW; END $$;
                CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.pay := NEW.pay - 2; RETURN NEW; END $$;
                CREATE TRIGGER forget BEFORE UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION forget()""");
        rig.database.alter("CREATE TRIGGER cap BEFORE UPDATE ON slips FOR EACH ROW EXECUTE FUNCTION cap()");
        rig.verify().cutOver();
        List<String> before = rig.database.texts(PAY_OF_1);

        assertThatThrownBy(() ->
                        rig.database.write("UPDATE staff SET pay = jsonb_set(pay, '{0,gross}', '101') WHERE id = 1"))
                .hasMessageContaining("it differs in pay");
        assertThatThrownBy(() -> rig.database.write("INSERT INTO slips VALUES (1, '03', 3)"))
                .hasMessageContaining("it differs in pay");
        assertThat(rig.database.texts(PAY_OF_1)).isEqualTo(before);
    }

    @Test
    void aNewRowThatItsRecordWouldNotGiveBackIsRefused() throws SQLException {
        rig = Rig.ofCase(SPLIT).adopt();
        String hidingZeros = Fixtures.yaml("cases/" + SPLIT + "/plan.yaml")
                .get("to")
                .toString()
                .replace("WHERE staff_id = s.id", "WHERE staff_id = s.id AND gross <> 0");
        rig.migrate(Fixtures.plan(Json.MAPPER.readTree(hidingZeros)));
        assertThatThrownBy(() -> rig.database.write("INSERT INTO slips VALUES (1, '03', 0)"))
                .hasMessageContaining("its record would not give these rows back");
    }

    @Test
    void aRowThatGoesBreaksNoDomainThatForbidsNull() throws SQLException {
        rig = new Rig("""
                CREATE DOMAIN word AS text NOT NULL;
                CREATE TABLE notes (id integer PRIMARY KEY, title word);
                CREATE TABLE words (id integer, k integer, r word, PRIMARY KEY (id, k));
                CREATE TABLE flags (id integer PRIMARY KEY);
                INSERT INTO notes VALUES (1, 'a'); INSERT INTO words VALUES (1, 1, 'x'), (1, 2, 'y'); INSERT INTO flags VALUES (1)""", Json.MAPPER.readTree("{\"notes\": [\"id\"], \"words\": [\"id\"], \"flags\": [\"id\"]}"));
        rig.adopt().migrate(Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["notes"],
                 "create": "CREATE TABLE terms (id integer, k integer, r word, PRIMARY KEY (id, k)); CREATE TABLE marks (id integer PRIMARY KEY)",
                 "tables": {
                   "terms": {"record_key": ["id"], "rows": "SELECT id, w.* FROM record, jsonb_to_recordset(words) w(k integer, r text)"},
                   "marks": {"record_key": ["id"], "rows": "SELECT id FROM record WHERE flags = '[{}]'"}},
                 "record": "SELECT n.*, (SELECT coalesce(jsonb_agg(to_jsonb(t) - 'id' ORDER BY k), '[]') FROM terms t WHERE t.id = n.id) AS words, (SELECT coalesce(jsonb_agg('{}'::jsonb), '[]') FROM marks m WHERE m.id = n.id) AS flags FROM notes n"}
                """)));
        String left =
                "SELECT concat_ws(' ', (SELECT string_agg(r, '') FROM words), (SELECT string_agg(r, '') FROM terms), (TABLE marks))";
        withoutTheFormsForSets(() -> {
            writeAlone(Kind.PATCH, "{\"words\": [{\"k\": 2, \"r\": \"z\"}, {\"k\": 3, \"r\": \"w\"}]}");
            rig.database.write("DELETE FROM terms WHERE k = 3");
            assertThat(rig.database.texts(left)).containsExactly("z z 1");
            writeAlone(Kind.DELETE, null);
            assertThat(rig.database.texts(left)).containsExactly("");
        });
    }

    @Test
    void releasingARowInTheMidstOfARoutedWriteLeavesItOneWrite() throws SQLException {
        start("column-of-kept-child");
        writeAlone(Kind.PATCH, "{\"lines\": [{\"line\": 3, \"item\": \"z\", \"memo\": \"new\"}]}");
        assertThat(rig.get("1").version().counter()).isEqualTo(1);
        assertThat(rig.database.texts("SELECT memo FROM memos WHERE invoice = 1"))
                .containsExactly("new");
    }

    private Rig start(String name) throws SQLException {
        return start(name, "");
    }

    private Rig start(String name, String setup) throws SQLException {
        Plan plan = Fixtures.plan(Fixtures.yaml("cases/" + name + "/plan.yaml").get("to"));
        rig = Rig.ofCase(name);
        rig.database.alter(setup);
        return rig.adopt().expand(plan).copy().verify();
    }

    private void writeAlone(Kind kind, String body) {
        Rig.served(rig.group(rig.operation(kind, List.of("1"), body)).getFirst());
    }

    /** A write that needs one of them fails. */
    private void withoutTheFormsForSets(Writes writes) throws SQLException {
        String rename = "ALTER FUNCTION switchbackfn_things.%1$s_forward RENAME TO %2$s_forward;"
                + " ALTER FUNCTION switchbackfn_things.%1$s_back RENAME TO %2$s_back";
        rig.database.alter(rename.formatted("mirror", "hidden"));
        writes.run();
        rig.database.alter(rename.formatted("hidden", "mirror"));
    }

    /** Each slip is a month, = and an amount. */
    private static String pay(List<String> slips) {
        return slips.stream()
                .map(slip -> "{\"month\": \"%s\", \"gross\": %s}".formatted((Object[]) slip.split("=")))
                .toList()
                .toString();
    }
}
