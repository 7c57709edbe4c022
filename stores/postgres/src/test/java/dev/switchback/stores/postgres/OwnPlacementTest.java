package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A trigger on {@code parts}, whose placement column is {@code thing_id}. One that may leave that value rules out a canary and a reshard. */
class OwnPlacementTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"things\": [\"id\"], \"parts\": [\"thing_id\"]}");
    private static final String SCHEMA = """
            CREATE TABLE things (id int PRIMARY KEY, boss int, total int);
            CREATE TABLE parts (id int PRIMARY KEY, thing_id int, donor int, price int);
            CREATE FUNCTION add_up(wanted int) RETURNS void LANGUAGE sql AS 'UPDATE things SET total = 0 WHERE id = wanted';
            CREATE FUNCTION add(wanted int, amount int) RETURNS void LANGUAGE sql AS 'UPDATE things SET total = amount WHERE id = wanted';
            """;

    /** Every body begins by finding its own record. */
    private static final String TRIGGER = """
            CREATE FUNCTION tally_{n}() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE own int := coalesce(NEW.thing_id, OLD.thing_id); other int := NEW.donor; v int; r record;
            BEGIN PERFORM FROM things WHERE id = NEW.thing_id; {body}; RETURN NULL; END $$;
            CREATE TRIGGER tally_{n} AFTER INSERT ON parts REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION tally_{n}();
            """;

    @Test
    void whatMayReachAnotherRecordIsNamed() throws SQLException {
        assertThat(judgedOtherwise(true, """
                UPDATE things SET total = 1 WHERE id = NEW.donor
                UPDATE public.things t SET boss = NEW.thing_id WHERE t.id = NEW.donor::int
                UPDATE things SET total = 1 WHERE id IN (NEW.thing_id, NEW.donor)
                UPDATE things SET total = 1 WHERE id = NEW.thing_id OR id = NEW.donor
                UPDATE things SET total = 1 WHERE id = other
                UPDATE things SET total = 1 WHERE boss = NEW.thing_id
                UPDATE things SET total = 1 WHERE id = (SELECT boss FROM things WHERE id = NEW.thing_id)
                SELECT boss INTO v FROM things WHERE id = NEW.thing_id; UPDATE things SET total = 1 WHERE id = v
                UPDATE things t SET total = 1 FROM added a WHERE t.id = a.donor
                PERFORM FROM things a JOIN things b ON b.id = a.boss WHERE a.id = NEW.thing_id
                PERFORM FROM things t, parts p WHERE p.thing_id = t.id AND p.price = NEW.price
                IF (SELECT count(*) FROM parts) > 9 THEN RAISE 'full'; END IF
                INSERT INTO things (boss, id) VALUES (NEW.thing_id, NEW.donor)
                UPDATE things SET total = 1 WHERE id = coalesce(NEW.donor, NEW.thing_id)
                v := NEW.donor; IF v IS NULL THEN v := NEW.thing_id; END IF; UPDATE things SET total = 1 WHERE id = v
                DELETE FROM parts WHERE id IN (SELECT id FROM parts WHERE price = NEW.price)
                UPDATE things SET total = 1 WHERE id = 0
                UPDATE things SET total = 1 WHERE id = CASE WHEN NEW.price = 0 THEN 0 ELSE NEW.thing_id END
                IF NEW.price = 0 THEN v := 0; ELSE v := NEW.thing_id; END IF; UPDATE things SET total = 1 WHERE id = v
                PERFORM add(NEW.donor, NULL)
                EXECUTE format('UPDATE %I SET price = 1 WHERE id = $1', TG_TABLE_NAME) USING NEW.donor
                UPDATE things SET total = 1 WHERE id = ANY (ARRAY[NEW.thing_id, NEW.donor])
                UPDATE things SET total = 1 WHERE id = (SELECT coalesce(boss, id) FROM things WHERE id = NEW.thing_id)
                UPDATE things SET total = 1 WHERE id = NEW.thing_id + 1
                UPDATE things SET total = 1 WHERE NOT id = NEW.thing_id
                UPDATE things SET total = 1 WHERE id >= NEW.thing_id
                UPDATE parts SET price = 1, thing_id = NEW.donor WHERE thing_id = NEW.thing_id
                PERFORM FROM things t, parts WHERE t.id = NEW.thing_id
                PERFORM FROM things t(boss, id) WHERE id = NEW.thing_id
                PERFORM FROM parts UNION SELECT FROM added WHERE thing_id = NEW.thing_id
                PERFORM FROM things WHERE id = NEW.thing_id AND EXISTS (SELECT FROM parts p WHERE added.thing_id = NEW.thing_id)
                INSERT INTO things (id) VALUES (NEW.thing_id), (NEW.donor)
                INSERT INTO parts (id, thing_id) VALUES (NEW.donor, NEW.thing_id) ON CONFLICT (id) DO UPDATE SET price = 1
                FOR r IN SELECT * FROM things LOOP UPDATE things SET total = total + r.total WHERE id = NEW.thing_id; END LOOP
                IF count(*) > 9 FROM parts THEN DELETE FROM parts WHERE thing_id = NEW.thing_id; END IF
                DO $do$ BEGIN EXECUTE 'TABLE thi' || 'ngs'; END $do$
                PERFORM query_to_xml('TABLE things', true, true, '')
                PERFORM add_up(NEW.donor)""")).isEmpty();
    }

    @Test
    void thePlainWaysOfKeepingToARecordNeedNoDeclaration() throws SQLException {
        assertThat(judgedOtherwise(false, """
                UPDATE things AS t SET total = CASE WHEN NEW.price > 0 THEN 1 ELSE 0 END WHERE NEW.thing_id = t.id
                NEW.price := NEW.price + 1
                IF NEW.price < 0 THEN RAISE 'cannot execute this order'; END IF
                UPDATE public.parts SET price = 0 WHERE thing_id = NEW.thing_id AND id = NEW.id
                UPDATE parts SET price = 0 WHERE id = NEW.id
                UPDATE things SET total = (SELECT sum(price) FROM parts WHERE thing_id = NEW.thing_id) WHERE id = NEW.thing_id
                SELECT total INTO v FROM things WHERE id = coalesce(NEW.thing_id, OLD.thing_id) FOR UPDATE
                IF EXISTS (SELECT FROM parts p WHERE p.thing_id = OLD.thing_id AND (price = 1 OR price = 2)) THEN RAISE 'twice'; END IF
                DELETE FROM parts WHERE parts.thing_id = OLD.thing_id
                INSERT INTO things (boss, id) VALUES (1, NEW.thing_id) ON CONFLICT (id) DO UPDATE SET total = things.total + 1
                DECLARE p parts%ROWTYPE; t things.total%TYPE; BEGIN NULL; END""")).isEmpty();
    }

    @Test
    void aUniqueValueThatIsYetToBeStoredMayBeAnotherRecords() throws SQLException {
        String replacing = """
                CREATE FUNCTION replace_part() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN DELETE FROM parts WHERE id = NEW.id; RETURN NEW; END';
                CREATE TRIGGER replaces BEFORE INSERT ON parts FOR EACH ROW EXECUTE FUNCTION replace_part()""";
        try (PlanningRig rig = new PlanningRig(spec("").put("setup", replacing))) {
            assertThat(rig.plan().design().noCanary()).asString().contains("replaces");
        }
    }

    @Test
    void anyOtherWayIsDeclaredForAsLongAsItsFunctionsStayAsTheyAre() throws SQLException {
        try (PlanningRig rig = new PlanningRig(spec("""
                UPDATE things SET total = (SELECT sum(price) FROM parts WHERE thing_id = things.id AND id <> NEW.id) WHERE id = own
                IF TG_OP = 'DELETE' THEN v := OLD.thing_id; ELSE v = NEW.thing_id; END IF; DELETE FROM parts WHERE thing_id = v
                IF EXISTS (SELECT FROM parts WHERE (thing_id, price) = (NEW.thing_id, NEW.price)) THEN RAISE 'twice'; END IF
                SELECT total INTO v FROM things WHERE id IS NOT DISTINCT FROM NEW.thing_id FOR UPDATE
                UPDATE things SET total = 1 WHERE id IN (OLD.thing_id, NEW.thing_id)
                UPDATE things SET total = 1 WHERE id IN (SELECT DISTINCT thing_id FROM added)
                UPDATE things t SET total = s.sum FROM (SELECT thing_id, sum(price) FROM added GROUP BY 1) s WHERE t.id = s.thing_id
                FOR r IN SELECT * FROM added LOOP UPDATE things SET total = r.price WHERE id = r.thing_id; END LOOP
                FOR v IN SELECT thing_id FROM added LOOP PERFORM add_up(v); END LOOP
                PERFORM FROM parts JOIN added USING (thing_id)
                PERFORM FROM things t JOIN parts p ON p.thing_id = t.id WHERE t.id = NEW.thing_id
                INSERT INTO things VALUES (NEW.thing_id, NEW.donor) ON CONFLICT (id) DO UPDATE SET total = things.total + 1
                INSERT INTO parts (id, thing_id) SELECT -id, thing_id FROM parts WHERE thing_id = NEW.thing_id
                UPDATE things SET total = 1 WHERE id = CASE WHEN NEW.price = 0 THEN OLD.thing_id ELSE NEW.thing_id END AND total > 0
                DELETE FROM parts WHERE id IN (SELECT id FROM parts WHERE thing_id = NEW.thing_id ORDER BY id OFFSET 5)
                v := 0; v := CASE WHEN TG_OP = 'DELETE' THEN OLD.thing_id ELSE NEW.thing_id END; DELETE FROM parts WHERE thing_id = v
                v := 0; v := NEW.thing_id; UPDATE things SET total = 1 WHERE id = v
                UPDATE things SET total = 1 WHERE id = coalesce(NEW.thing_id, OLD.thing_id, 0)
                PERFORM add(NEW.thing_id, NULL)
                PERFORM add_up(NEW.thing_id)""").put("new_shards", 2))) {
            Declaring.asRefused(rig::plan, rig.old.getFirst());
            assertThat(rig.plan().design().noCanary()).isNull();

            rig.old
                    .getFirst()
                    .alter(
                            "CREATE OR REPLACE FUNCTION add(wanted int, amount int) RETURNS void LANGUAGE sql AS 'DELETE FROM things'");
            assertThatThrownBy(rig::plan).hasMessageContaining("would miss the records");
        }
    }

    @Test
    void amendAsksToo() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES)
                .start(Json.MAPPER.createObjectNode(), 2, null)
                .fill()) {
            rig.old.alter(triggers("UPDATE things SET total = 1 WHERE id = other"));
            rig.awaitFault("schema_changed");
            Declaring.asRefused(rig::inspectAmendment, rig.old);
            assertThat(rig.amend().faults()).isEmpty();
        }
    }

    private static String triggers(String bodies) {
        List<String> each = bodies.lines().toList();
        return IntStream.range(0, each.size())
                .mapToObj(n -> TRIGGER.replace("{n}", "" + n).replace("{body}", each.get(n)))
                .collect(Collectors.joining());
    }

    private static ObjectNode spec(String bodies) {
        return Json.MAPPER
                .createObjectNode()
                .put("schema", SCHEMA + triggers(bodies))
                .set("dataset", TABLES);
    }

    private static List<String> judgedOtherwise(boolean leaves, String bodies) throws SQLException {
        List<String> each = bodies.lines().toList();
        try (PlanningRig rig = new PlanningRig(spec(bodies))) {
            String named = rig.plan().warnings().stream()
                    .filter(warning -> warning.code().equals("no_canary"))
                    .toList()
                    .toString();
            return IntStream.range(0, each.size())
                    .filter(n -> named.contains("tally_" + n + " ") != leaves)
                    .mapToObj(each::get)
                    .toList();
        }
    }
}
