package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Defaults and triggers that could do something else in a move's new store, though they are copied exactly. */
class MovedBehaviourTest {
    private static final String NUMBERED = "ALTER TABLE things ALTER id SET DEFAULT nextval('counter');";
    private static final String OWNED = "ALTER SEQUENCE counter OWNED BY things.id;";
    private static final String TRIGGER = """
            CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
            CREATE TRIGGER fill BEFORE INSERT ON things FOR EACH ROW EXECUTE FUNCTION fill(%s)""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                NUMBERED,
                NUMBERED + "CREATE FUNCTION label(n bigint) RETURNS text RETURN left(n::text, 6)",
                NUMBERED + OWNED + "CREATE TABLE stays (n bigint DEFAULT nextval('counter'))",
                NUMBERED + OWNED
                        + "CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('counter') $$",
                "ALTER TABLE things ALTER code SET DEFAULT 'A-' || lpad(nextval('counter')::text, 6, '0')",
                "NEW.code := right('000000' || nextval('public.counter'), 6)"
            })
    void aSequenceThatJumpsNeedsALimitOrADeclarationWhateverIsDoneWithIt(String numbering) throws SQLException {
        try (PlanningRig rig = rig(numbering.startsWith("ALTER") ? numbering : TRIGGER.formatted(numbering, ""))) {
            assertThatThrownBy(rig::plan).hasMessageContainingAll("public.counter MAXVALUE", "any value will do");

            rig.old.getFirst().alter("ALTER SEQUENCE counter MAXVALUE 999999");
            rig.expand();

            assertThat(rig.next.getFirst().texts("SELECT nextval('counter') BETWEEN 1000 AND 500000"))
                    .containsExactly("t");
        }
    }

    @Test
    void soDoesOneThatSeveralShardsDrawAndItsDeclarationKeepsItsComment() throws SQLException {
        String comment = "COMMENT ON SEQUENCE counter IS 'switchback: any shard will do'";
        try (PlanningRig rig = new PlanningRig(
                spec(NUMBERED + OWNED + comment).put("new_shards", 2).put("may_jump", false))) {
            assertThatThrownBy(rig::plan)
                    .hasMessageContaining("public.things.id, jump in the new store, since several");

            Declaring.asRefused(rig::plan, rig.old.getFirst());

            assertThatCode(rig::plan).doesNotThrowAnyException();
        }
    }

    @Test
    void oneThatChangesHandsNeedsNoneButForACanary() throws SQLException {
        try (PlanningRig rig = rig(OWNED.replace("things.id", "things.number")
                + "CREATE VIEW labels AS SELECT left(number::text, 6) FROM things")) {
            Blocker noCanary = rig.plan().design().noCanary();
            assertThat(noCanary.message()).contains("public.counter go on where they are");

            Declaring.asAdvised(List.of(noCanary), rig.old.getFirst());

            assertThat(rig.plan().design().noCanary()).isNull();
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
            Declaring.asRefused(rig::plan, rig.old.getFirst());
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
}
