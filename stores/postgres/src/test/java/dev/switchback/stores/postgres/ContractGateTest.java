package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What stays behind, and still needs what contract takes away. */
class ContractGateTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
    private static final String SCHEMA = """
            CREATE SEQUENCE ids; COMMENT ON SEQUENCE ids IS 'switchback: any value will do';
            CREATE TABLE items (id integer PRIMARY KEY DEFAULT nextval('ids'), code text);
            CREATE TABLE sales (id integer PRIMARY KEY DEFAULT nextval('ids'), items integer);
            GRANT USAGE ON ids TO application;
            INSERT INTO items (code) VALUES ('a');""";
    private static final Plan TO_GOODS = Fixtures.plan(Json.MAPPER.readTree("""
            {"create": "CREATE TABLE goods (id bigint PRIMARY KEY, code text)", "tables": {"goods": {"record_key": ["id"]}},
             "record": "TABLE goods"}"""));
    private static final String ON_SALES = """
            CREATE OR REPLACE FUNCTION sold() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE items integer; BEGIN %s; RETURN NEW; END $$;
            CREATE OR REPLACE TRIGGER sold BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION sold()""";

    @Test
    void aJobThatWroteTheOldLayoutLastNightBlocksContractForTheWholeWindow() throws SQLException {
        ObjectNode plan = Json.MAPPER.<ObjectNode>valueToTree(TO_GOODS).put("reversible_for", "PT48H");
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt().migrate(Json.MAPPER.treeToValue(plan, Plan.class))) {
            String backdate = "SELECT setval('switchback_things.old_layout_written_at', last_value - %d * 3600000)"
                    + " FROM switchback_things.old_layout_written_at";
            rig.database.write("UPDATE items SET code = 'b'");

            rig.database.alter(backdate.formatted(20));
            assertThat(rig.mirror().contractBlockers())
                    .extracting(Blocker::code)
                    .containsExactly("old_layout_written");

            rig.database.alter(backdate.formatted(29));
            assertThat(rig.mirror().contractBlockers()).isEmpty();
        }
    }

    @Test
    void soDoesATriggerOnATableThatStaysUntilItNoLongerUsesATableThatGoes() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + ON_SALES.formatted("NEW.items := (SELECT count(*) FROM public.Items)"), TABLES)
                .adopt()
                .migrate(TO_GOODS)) {
            assertThat(rig.mirror().contractBlockers())
                    .singleElement()
                    .asString()
                    .contains("sold on sales", "public.items");

            rig.database.alter(
                    ON_SALES.formatted(
                            "/* FROM items */ SELECT count(*) INTO items FROM goods WHERE 0 IS DISTINCT FROM items; NEW.items := items"));
            assertThat(rig.mirror().contractBlockers()).isEmpty();
            rig.verify().contract().database.write("INSERT INTO sales DEFAULT VALUES");
        }
    }

    @Test
    void andWhateverElseStaysAndReachesItThroughFunctions() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + """
                CREATE FUNCTION stock() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM items); END $$;
                CREATE FUNCTION spare() RETURNS integer RETURN stock() - 1;
                CREATE FUNCTION stocked() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM spare(); RETURN NULL; END $$;
                CREATE TRIGGER stocked AFTER INSERT ON items EXECUTE FUNCTION stocked();
                CREATE SCHEMA shop; CREATE FUNCTION shop.stock() RETURNS integer RETURN 0; GRANT USAGE ON SCHEMA shop TO PUBLIC;
                CREATE TABLE shop.items (); ALTER FUNCTION stock SET search_path = shop2, public;
                CREATE FUNCTION archived() RETURNS bigint LANGUAGE sql SET search_path = shop, public AS 'SELECT count(*) FROM items';
                CREATE VIEW archive AS SELECT archived();
                """ + ON_SALES.formatted("/* spare() */ NEW.items := shop.stock()"), TABLES)
                .adopt()
                .migrate(TO_GOODS)) {
            assertThat(rig.mirror().contractBlockers()).isEmpty();

            rig.database.alter(ON_SALES.formatted("NEW.items := Spare ()") + """
                    ; ALTER TABLE sales ALTER items SET DEFAULT stock(), ADD CONSTRAINT in_stock CHECK (items <= spare());
                    CREATE POLICY few ON sales USING (stock() < 9); CREATE VIEW summary AS SELECT stock()""");

            assertThat(rig.mirror().contractBlockers())
                    .singleElement()
                    .asString()
                    .contains("sold on sales", "default value", "in_stock", "policy few", "view summary", "in stock()");
        }
    }

    @Test
    void aFunctionsOwnSearchPathMayBeSpelledWithoutSpaces() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + """
                SELECT set_config('search_path', 'audit,public', true);
                CREATE FUNCTION stock() RETURNS integer LANGUAGE plpgsql SET search_path FROM CURRENT
                AS $$ BEGIN RETURN (SELECT count(*) FROM items); END $$;
                CREATE VIEW summary AS SELECT stock()""", TABLES).adopt().migrate(TO_GOODS)) {
            assertThat(rig.mirror().contractBlockers())
                    .singleElement()
                    .asString()
                    .contains("view summary");
        }
    }

    @Test
    void aTableThatATriggerNamesInAStringThatItRunsIsInUse() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt().migrate(TO_GOODS)) {
            for (String statement : List.of(
                    "'SELECT count(*) FROM items WHERE code = ''a'''", "format('SELECT count(*) FROM %I', 'items')")) {
                rig.database.alter(ON_SALES.formatted("EXECUTE " + statement + " INTO NEW.items"));
                assertThat(rig.mirror().contractBlockers())
                        .extracting(Blocker::code)
                        .contains("dependents");
            }

            rig.database.alter(
                    ON_SALES.formatted("EXECUTE format('SELECT %I, $1 FROM %I', 'items', 'sales') USING 'from items'"));
            assertThat(rig.mirror().contractBlockers())
                    .extracting(Blocker::code)
                    .doesNotContain("dependents");
        }
    }

    @Test
    void aHelperIsFoundOnItsCallersSearchPath() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + """
                CREATE SCHEMA billing;
                CREATE FUNCTION billing.counted() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM public.items); END $$;
                CREATE FUNCTION billing.checked() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN counted(); END $$;
                CREATE FUNCTION checked() RETURNS integer LANGUAGE sql AS 'SELECT 1';
                CREATE FUNCTION stock() RETURNS integer LANGUAGE plpgsql SET search_path = billing, public AS $$ BEGIN RETURN checked(); END $$;
                CREATE VIEW summary AS SELECT stock();
                CREATE FUNCTION other() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN checked(); END $$;
                CREATE SCHEMA tenant;
                CREATE FUNCTION tenant.counted() RETURNS integer LANGUAGE sql AS 'SELECT 1';
                CREATE FUNCTION tenant.own() RETURNS integer LANGUAGE plpgsql SET search_path = tenant AS $$ BEGIN RETURN counted(); END $$;
                CREATE VIEW unrelated AS SELECT other(), tenant.own()""", TABLES).adopt().migrate(TO_GOODS)) {
            assertThat(rig.mirror().contractBlockers())
                    .singleElement()
                    .asString()
                    .contains("view summary")
                    .doesNotContain("unrelated");
        }
    }

    @Test
    void aSequenceThatStaysNeverReachesTheIdsOfAMovesNewStore() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill().cutOver().contract()) {
            Database next = rig.next.getFirst();
            next.alter("INSERT INTO items DEFAULT VALUES");
            long given = Long.parseLong(next.texts("SELECT max(id) FROM items").getFirst());
            rig.old.write("INSERT INTO sales DEFAULT VALUES");

            rig.old.alter("SELECT setval('ids', " + (given - 1) + ")");

            assertThatThrownBy(() -> rig.old.write("INSERT INTO sales DEFAULT VALUES"))
                    .hasMessageContaining("reached maximum value");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTriggerThatComputesTheTablesNameBlocksContractToo() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + ON_SALES.formatted("EXECUTE format('SELECT FROM %I', 'item' || 's')"), TABLES)
                .adopt()
                .migrate(TO_GOODS)) {
            assertThat(rig.mirror().contractBlockers()).isNotEmpty();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesAReaderOfTheOldLayout() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt().migrate(TO_GOODS)) {
            rig.database.write("TABLE items");

            assertThat(rig.mirror().contractBlockers()).isNotEmpty();
        }
    }
}
