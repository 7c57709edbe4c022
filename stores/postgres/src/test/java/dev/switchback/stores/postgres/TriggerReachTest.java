package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** A trigger on {@code parts}, whose placement column is {@code thing_id}. One that may leave that value rules out a canary and a reshard. */
class TriggerReachTest {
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
    void eachStatementIsJudgedByItself() throws SQLException {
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
                PERFORM add_up(NEW.donor)""")).isEmpty();
    }

    @Test
    void theUsualWaysOfKeepingToARecordPass() throws SQLException {
        assertThat(judgedOtherwise(false, """
                UPDATE things SET total = (SELECT sum(price) FROM parts WHERE thing_id = things.id AND id <> NEW.id) WHERE id = own
                UPDATE things AS t SET total = CASE WHEN NEW.price > 0 THEN 1 ELSE 0 END WHERE NEW.thing_id = t.id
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
                UPDATE parts SET price = 0 WHERE id = NEW.id
                INSERT INTO things VALUES (NEW.thing_id, NEW.donor) ON CONFLICT (id) DO UPDATE SET total = things.total + 1
                INSERT INTO parts (id, thing_id) SELECT -id, thing_id FROM parts WHERE thing_id = NEW.thing_id
                UPDATE things SET total = 1 WHERE id = CASE WHEN NEW.price = 0 THEN OLD.thing_id ELSE NEW.thing_id END AND total > 0
                DELETE FROM parts WHERE id IN (SELECT id FROM parts WHERE thing_id = NEW.thing_id ORDER BY id OFFSET 5)
                v := 0; v := CASE WHEN TG_OP = 'DELETE' THEN OLD.thing_id ELSE NEW.thing_id END; DELETE FROM parts WHERE thing_id = v
                v := 0; v := NEW.thing_id; UPDATE things SET total = 1 WHERE id = v
                UPDATE things SET total = 1 WHERE id = coalesce(NEW.thing_id, OLD.thing_id, 0)
                PERFORM add(NEW.thing_id, NULL)
                PERFORM add_up(NEW.thing_id)""")).isEmpty();
    }

    private static List<String> judgedOtherwise(boolean leaves, String bodies) throws SQLException {
        ObjectNode spec =
                (ObjectNode) Json.MAPPER.readTree("{\"dataset\": {\"things\": [\"id\"], \"parts\": [\"thing_id\"]}}");
        List<String> each = bodies.lines().toList();
        String triggers = IntStream.range(0, each.size())
                .mapToObj(n -> TRIGGER.replace("{n}", "" + n).replace("{body}", each.get(n)))
                .collect(Collectors.joining());
        try (PlanningRig rig = new PlanningRig(spec.put("schema", SCHEMA + triggers))) {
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
