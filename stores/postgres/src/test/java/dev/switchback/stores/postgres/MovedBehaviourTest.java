package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** Defaults and triggers that could do something else in a move's new store, though they are copied exactly. */
class MovedBehaviourTest {
    private static final String NUMBERED = "ALTER TABLE things ALTER id SET DEFAULT nextval('counter');";
    private static final String TRIGGER = """
            CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
            CREATE TRIGGER fill BEFORE INSERT ON things FOR EACH ROW EXECUTE FUNCTION fill(%s)""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE things ALTER code SET DEFAULT 'A-' || lpad(nextval('counter')::text, 6, '0')",
                "ALTER TABLE things ALTER code SET DEFAULT to_char(nextval('counter'), 'FM000000')",
                "ALTER TABLE things ALTER code TYPE varchar(8), ALTER code SET DEFAULT 'A-' || nextval('counter')",
                "ALTER TABLE things ALTER number SET DEFAULT nextval('counter') * 7919 % 1000000",
                "ALTER TABLE things ALTER number SET DEFAULT nextval('counter'), ADD shown text GENERATED ALWAYS AS (lpad(number::text, 6, '0')) STORED",
                "ALTER SEQUENCE counter OWNED BY things.code",
                "NEW.number := nextval('counter'); NEW.code := lpad(NEW.number::text, 6, '0')",
                "NEW.number := nextval('counter'); UPDATE things SET code = lpad(NEW.number::text, 6, '0') WHERE id = NEW.id",
                "NEW.number := nextval('counter'); UPDATE things SET code = to_char(number, 'FM000000') WHERE id = NEW.id",
                "NEW.number := nextval('counter'); SELECT right('00000' || NEW.number, 6) INTO NEW.code",
                "NEW.number := nextval('counter'); NEW.code := NEW.number % 1000000",
                "DECLARE n bigint; BEGIN NEW.number := nextval('counter'); n := NEW.number; NEW.code := lpad(n::text, 6, '0'); END",
                "NEW.number := nextval('counter'); DECLARE a bigint := NEW.number; b bigint; BEGIN SELECT a + 1 INTO b; NEW.code := b % 1000000; END",
                "NEW.code := formatted(nextval('counter'))",
                "NEW.code := to_char(now(), 'YY') || lpad(currval('counter')::text, 6, '0')",
                "NEW.code := right('000000' || nextval('public.counter'), 6)",
                "NEW.code := lpad(nextval('counter')::text, 6, '0') || '-' || NEW.id % 10",
                "DECLARE drawn bigint := nextval('counter'); BEGIN NEW.number := drawn; END",
                "DECLARE a bigint; number bigint; BEGIN SELECT nextval('counter') INTO a; number = a + 1; NEW.number := number; END",
                "DECLARE n bigint := nextval('counter'); BEGIN NEW.code := to_char(now(), 'YY') || lpad(n::text, 6, '0'); END",
                "NEW.code := lpad((nextval('counter') % 1000000)::text, 6, '0')",
                "DECLARE n bigint := nextval('counter'); BEGIN n := n * 10 + n % 7; NEW.code := lpad(n::text, 8, '0'); END",
                "DECLARE n bigint := nextval('counter'); BEGIN NEW.code := n % 7 || to_char(n, 'FM000000'); END"
            })
    void aNumberOfFixedWidthNeedsASequenceThatKnowsIt(String numbering) throws SQLException {
        try (PlanningRig rig = rig(numbering.startsWith("ALTER") ? numbering : TRIGGER.formatted(numbering, ""))) {
            assertThatThrownBy(rig::plan)
                    .hasMessageContainingAll(
                            numbering.startsWith("ALTER") ? "things." : "fill()", "public.counter MAXVALUE");

            rig.old.getFirst().alter("ALTER SEQUENCE counter MAXVALUE 999999");
            rig.expand();

            assertThat(rig.next.getFirst().texts("SELECT nextval('counter') BETWEEN 1000 AND 500000"))
                    .containsExactly("t");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE lines ADD shown text GENERATED ALWAYS AS (lpad(thing::text, 6, '0')) STORED",
                "NEW.label := to_char(NEW.thing, 'FM000000')",
                "DECLARE n text := NEW.thing::text; BEGIN NEW.label := right(n, 6); END",
                "DECLARE n bigint; BEGIN SELECT number FROM things WHERE code = NEW.label INTO n; NEW.label := n % 1000; END"
            })
    void aNumberThatAChildTableCutsShortIsRefused(String numbering) throws SQLException {
        try (PlanningRig rig = withChild(numbering)) {
            assertThatThrownBy(rig::plan)
                    .hasMessageContainingAll(
                            numbering.startsWith("ALTER") ? "lines.shown" : "fill()", "public.counter MAXVALUE");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NEW.label := (SELECT upper(code) FROM things WHERE number = NEW.thing)",
                "DECLARE c text; BEGIN SELECT code INTO c FROM things WHERE number = NEW.thing; NEW.label := left(c, 3); END",
                "DECLARE c text := (SELECT code FROM things WHERE number = NEW.thing); BEGIN NEW.label := left(c, 3); END"
            })
    void aChildThatOnlyLooksItsParentUpCutsNothing(String lookUp) throws SQLException {
        try (PlanningRig rig = withChild(lookUp)) {
            assertThatCode(rig::plan).doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            notes.shown ! CREATE TABLE notes (thing integer REFERENCES things, shown text GENERATED ALWAYS AS (lpad(thing::text, 6, '0')) STORED)
            notes.shown ! CREATE TABLE notes (thing integer, shown integer GENERATED ALWAYS AS (thing % 100000) STORED)
            padded(     ! CREATE FUNCTION padded(n bigint) RETURNS text LANGUAGE sql AS $$ SELECT right('000000' || n, 6) $$
            padded(     ! CREATE FUNCTION padded(n bigint) RETURNS text RETURN to_char(abs(n), 'FM0000000')
            labels      ! CREATE VIEW labels AS SELECT lpad(coalesce(id, 0)::text, 8, '0') FROM things
            """)
    void aFixedWidthIsAskedAboutHoweverTheNumberGetsThere(String named, String code) throws SQLException {
        try (PlanningRig rig = rig(NUMBERED + code)) {
            assertThatThrownBy(rig::plan).hasMessageContainingAll(named, "public.counter MAXVALUE");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE bills (id serial, shown text GENERATED ALWAYS AS (lpad(id::text, 6, '0')) STORED)",
                "CREATE FUNCTION padded(n bigint) RETURNS text RETURN lpad(n::text, 12, '0') || to_char(n, 'FM9990.00')",
                "SELECT setval('counter', 10000); CREATE FUNCTION padded(n bigint) RETURNS text RETURN lpad(n::text, 4, '0')"
            })
    void butNotOneThatIsAnotherSequencesOrWideEnoughOrOutgrown(String code) throws SQLException {
        try (PlanningRig rig = rig(NUMBERED + code)) {
            assertThatCode(rig::plan).doesNotThrowAnyException();
        }
    }

    private static PlanningRig withChild(String code) throws SQLException {
        ObjectNode spec = spec("""
                ALTER TABLE things ALTER number SET DEFAULT nextval('counter'), ADD UNIQUE (id, number);
                CREATE TABLE lines (id integer PRIMARY KEY REFERENCES things, thing bigint, label text,
                                    FOREIGN KEY (id, thing) REFERENCES things (id, number));
                """
                + (code.startsWith("ALTER")
                        ? code
                        : TRIGGER.replace("ON things", "ON lines").formatted(code, "")));
        spec.withObjectProperty("dataset").putArray("lines").add("id");
        return new PlanningRig(spec);
    }

    @Test
    void aNumberThatMayGrowIsNotRefused() throws SQLException {
        try (PlanningRig rig = rig(
                "ALTER TABLE things ALTER code TYPE varchar(255), ALTER code SET DEFAULT 'A-' || nextval('counter')")) {
            assertThat(rig.plan().warnings()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NEW.number := nextval('counter')",
                "IF NEW.number IS NULL THEN SELECT nextval('\"counter\"'::regclass) INTO new.\"number\"; END IF",
                "NEW.number := nextval('counter'); UPDATE things SET code = to_char(now(), 'YY') WHERE number = NEW.number",
                "NEW.number = coalesce(NEW.number, nextval('counter'))"
            })
    void theBlockFitsAColumnThatATriggerFills(String statement) throws SQLException {
        try (PlanningRig rig = rig(TRIGGER.formatted(statement, ""))) {
            rig.expand();
            rig.next.getFirst().alter("INSERT INTO things (id) VALUES (1)");
            assertThat(rig.next.getFirst().texts("SELECT number > 1000 FROM things"))
                    .containsExactly("t");
        }
    }

    @Test
    void whatIsDeclaredToTakeAnyNumberDoesNotNarrowIt() throws SQLException {
        try (PlanningRig rig = rig(
                TRIGGER.formatted("""
                DECLARE n bigint := nextval('counter'); y text := to_char(now(), 'YYYY'); turn bigint := nextval('counter');
                BEGIN NEW.digit := n % 10; NEW.digit := nextval('counter') % 4; turn := turn % 4; NEW.digit := turn;
                NEW.digit := (nextval('counter') - 1) % 4 + 1; NEW.digit := cast(nextval('counter') / 100 AS int) % (SELECT 4);
                NEW.digit := mod(1 + nextval('counter'), 4);
                NEW.block := n / 1000000; NEW.letter := n % 7; NEW.code := y || to_char(now(), 'MM') || n; END""", "")
                        + "; ALTER TABLE things ADD digit smallint, ADD block smallint, ADD letter char(1), ALTER code TYPE text")) {
            Declaring.asRefused(rig::plan, rig.old.getFirst());
            rig.expand();
            assertThat(rig.next.getFirst().texts("SELECT nextval('counter') > 1000000000"))
                    .containsExactly("t");
        }
    }

    @Test
    void aSequenceThatNoTableUsesMayBeDeclaredToStay() throws SQLException {
        try (PlanningRig rig = rig("SELECT nextval('counter')")) {
            Declaring.asRefused(rig::plan, rig.old.getFirst());
            rig.expand();
            assertThat(rig.next.getFirst().texts("SELECT to_regclass('counter') IS NULL"))
                    .containsExactly("t");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            current_setting('shop.region', true)        | shop.region                | 'north'
            to_tsvector('Wohnungen')::text              | default_text_search_config | 'pg_catalog.german'
            current_date::text                          | timezone                   | 'Asia/Tokyo'
            '03/04/25'::text::date::text                | DateStyle                  | 'ISO, DMY'
            current_schema()                            | search_path                | sales, public
            """)
    void aSettingThatTheTablesReadMustBeTheSame(String expression, String setting, String value) throws SQLException {
        String giving =
                "DO $$ BEGIN EXECUTE format($sql$ALTER DATABASE %%I SET %s = %s$sql$, current_database()); END $$"
                        .formatted(setting, value);
        try (PlanningRig rig = new PlanningRig(
                spec(TRIGGER.formatted("NEW.code := " + expression, "")).put("as_superuser", giving))) {
            assertThatThrownBy(rig::plan).hasMessageContaining("SET " + setting + " = " + value);

            rig.next.getFirst().alterAsSuperuser(giving);

            assertThat(rig.plan().warnings()).isEmpty();
        }
    }

    @Test
    void aSequenceThatOnlyTheApplicationCallsIsRefusedUntilAColumnOwnsIt() throws SQLException {
        try (PlanningRig rig = rig(
                "CREATE SEQUENCE things_seq INCREMENT 50; SELECT nextval('things_seq'); CREATE TABLE other (id serial); INSERT INTO other DEFAULT VALUES")) {
            assertThatThrownBy(rig::plan).hasMessageContaining("public.things_seq OWNED BY");

            rig.old.getFirst().alter("ALTER SEQUENCE things_seq OWNED BY public.things.id");

            assertThat(rig.plan().warnings()).isEmpty();
            rig.expand();
            assertThat(rig.next.getFirst().texts("SELECT nextval('things_seq') > 1000"))
                    .containsExactly("t");
        }
    }

    @Test
    void theNewStoreMustHaveTheHistoryOfASchemaTool() throws SQLException {
        String history =
                "CREATE TABLE flyway_schema_history (version text); INSERT INTO flyway_schema_history VALUES ('1')";
        try (PlanningRig rig = rig(history)) {
            assertThatThrownBy(rig::plan).hasMessageContainingAll("public.flyway_schema_history", "pg_dump");

            rig.next.getFirst().alter(history);

            assertThat(rig.plan().warnings()).isEmpty();
        }
    }

    @Test
    void aTableInATriggersArgumentsCountsAsOneInItsBody() throws SQLException {
        try (PlanningRig rig = rig("CREATE TABLE changes (id integer);"
                + TRIGGER.formatted(
                        "EXECUTE format('INSERT INTO %I VALUES ($1)', TG_ARGV[0]) USING NEW.id", "'changes'"))) {
            assertThat(rig.plan().warnings())
                    .extracting(Blocker::message)
                    .singleElement()
                    .asString()
                    .contains("trigger fill on public.things uses public.changes");
        }
    }

    @Test
    void aNameThatIsPutTogetherIsNamed() throws SQLException {
        try (PlanningRig rig = rig(TRIGGER.formatted("EXECUTE 'DELETE FROM ' || TG_TABLE_NAME || '_log'", ""))) {
            assertThat(rig.plan().warnings())
                    .extracting(Blocker::message)
                    .satisfiesExactlyInAnyOrder(
                            first -> assertThat(first).contains("public.fill()"),
                            second -> assertThat(second).contains("no canary"));
        }
    }

    private static PlanningRig rig(String setup) throws SQLException {
        return new PlanningRig(spec(setup));
    }

    private static ObjectNode spec(String setup) {
        return ((ObjectNode) Json.MAPPER.readTree("{\"dataset\": {\"things\": [\"id\"]}, \"on_shard\": []}"))
                .put(
                        "schema",
                        "CREATE SEQUENCE counter; CREATE TABLE things (id integer PRIMARY KEY, code text, number numeric(9));")
                .put("setup", setup + ";");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW labels AS SELECT left(id::text, 6) FROM things",
                "CREATE VIEW labels AS SELECT lpad(id::text, length('000000'), '0') FROM things",
                "CREATE VIEW labels AS SELECT id & 1048575 FROM things",
                "CREATE VIEW open AS TABLE things; CREATE MATERIALIZED VIEW labels AS SELECT (id * 31 + 7) % 997 FROM open",
                "CREATE FUNCTION labels() RETURNS SETOF text LANGUAGE sql AS 'SELECT substr(id::text, 1, 3) FROM things'",
                "CREATE FUNCTION labels() RETURNS text RETURN (SELECT right(max(id)::text, 2) FROM things)"
            })
    void anyCutInCodeThatReadsTheColumnIsRefused(String code) throws SQLException {
        try (PlanningRig rig = rig(NUMBERED + code)) {
            assertThatThrownBy(rig::plan).hasMessageContainingAll("public.labels", "public.counter MAXVALUE");
        }
    }

    @Test
    void butNotACutOfSomethingElse() throws SQLException {
        try (PlanningRig rig = rig(NUMBERED + """
                CREATE VIEW labels AS SELECT id, left(code, 6), to_char(now(), 'YYYY') FROM things WHERE code LIKE 'id %';
                CREATE TABLE others (id integer); CREATE VIEW odd AS SELECT id % 2 FROM others;
                CREATE FUNCTION label(n things.id%TYPE) RETURNS text LANGUAGE sql AS 'SELECT left(code, 3) FROM things WHERE id = n'""")) {
            assertThatCode(rig::plan).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCutOfAFunctionsArgumentIsRefused() throws SQLException {
        try (PlanningRig rig = rig(NUMBERED + "CREATE FUNCTION label(n bigint) RETURNS text RETURN left(n::text, 6)")) {
            assertThatThrownBy(rig::plan).hasMessageContaining("public.counter MAXVALUE");
        }
    }
}
