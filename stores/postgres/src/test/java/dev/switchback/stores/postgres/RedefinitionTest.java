package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A definition that is added, changed or dropped is named, outlasts {@code verify}, and ends up in both layouts. */
class RedefinitionTest {
    private static final String TABLES = "{\"boxes\": [\"id\"]}";
    private static final String BOXES = """
            CREATE TYPE mood AS ENUM ('calm', 'wild');
            CREATE DOMAIN grams AS integer CONSTRAINT positive CHECK (VALUE > 0);
            CREATE TABLE boxes (
              id integer PRIMARY KEY, label text DEFAULT 'plain' NOT NULL, size integer DEFAULT 1, weight grams, mood mood, touches integer,
              CONSTRAINT small CHECK (size < 9));
            CREATE INDEX by_label ON boxes (label);
            CREATE INDEX by_size ON boxes (size);
            COMMENT ON INDEX by_label IS 'for lists';
            COMMENT ON INDEX by_size IS 'for reports';
            INSERT INTO boxes SELECT i, 'l' || i, 1, i, 'calm', 0 FROM generate_series(1, 5) i;
            ALTER TABLE boxes ADD CONSTRAINT named CHECK (label <> '') NOT VALID, ADD CONSTRAINT late CHECK (id < 999) NOT VALID;
            CREATE FUNCTION step() RETURNS integer LANGUAGE sql AS 'SELECT 1';
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.touches := coalesce(NEW.touches, 0) + step(); RETURN NEW; END';
            CREATE TRIGGER touch BEFORE UPDATE ON boxes FOR EACH ROW EXECUTE FUNCTION touch();
            CREATE POLICY few ON boxes USING (id < 99);
            """;
    private static final String ORDINARY_CHANGES = """
            ALTER TYPE mood ADD VALUE 'sad' BEFORE 'wild';
            ALTER TABLE boxes ALTER size SET DEFAULT 7, ALTER label DROP DEFAULT, ALTER label DROP NOT NULL;
            ALTER TABLE boxes DROP CONSTRAINT small, SET (fillfactor = 70), ALTER label SET STATISTICS 50;
            DROP INDEX by_size;
            CREATE OR REPLACE FUNCTION step() RETURNS integer LANGUAGE sql AS 'SELECT 10';
            CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.label := NEW.label || ''!''; RETURN NEW; END';
            REVOKE ALL ON FUNCTION shout FROM PUBLIC;
            CREATE TRIGGER shout BEFORE INSERT ON boxes FOR EACH ROW WHEN (NEW.id > 5) EXECUTE FUNCTION shout();
            CREATE OR REPLACE TRIGGER touch BEFORE INSERT OR UPDATE ON boxes FOR EACH ROW EXECUTE FUNCTION touch();
            REVOKE DELETE ON boxes FROM application;
            GRANT SELECT (label) ON boxes TO PUBLIC;
            ALTER POLICY few ON boxes USING (id < 50);
            ALTER DOMAIN grams DROP CONSTRAINT positive;
            COMMENT ON COLUMN boxes.label IS 'it''s what''s on the lid';
            """;
    private static final String DEFINITIONS = """
            SELECT concat_ws(' ', relacl, reloptions) FROM pg_class WHERE oid = 'boxes'::regclass
            UNION ALL SELECT concat_ws(' ', attname, attnotnull, attstattarget, attacl, pg_get_expr(adbin, adrelid), col_description(attrelid, attnum))
                      FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'boxes'::regclass AND attnum > 0
            UNION ALL SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'boxes'::regclass OR contypid = 'grams'::regtype
            UNION ALL SELECT concat(pg_get_indexdef(indexrelid), obj_description(indexrelid)) FROM pg_index WHERE indrelid = 'boxes'::regclass
            UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'boxes'::regclass AND tgname !~ 'switchback'
            UNION ALL SELECT concat(pg_get_functiondef(oid), has_function_privilege('application', oid, 'EXECUTE')) FROM pg_proc WHERE pronamespace = 'public'::regnamespace
            UNION ALL SELECT pg_get_expr(polqual, polrelid) FROM pg_policy
            UNION ALL SELECT enum_range(NULL::mood)::text ORDER BY 1""";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMoveEndsAsIfTheChangesHadComeBeforeIt(boolean inOldStore) throws SQLException {
        String changes = ORDINARY_CHANGES + (inOldStore ? """
                ALTER TABLE boxes VALIDATE CONSTRAINT named, DROP CONSTRAINT late;
                COMMENT ON INDEX by_label IS 'for people'""" : "");
        try (MoveRig rig = moving();
                Database twin = new Database(BOXES + changes)) {
            (inOldStore ? rig.old : rig.cutOver().next.getFirst()).alter(changes);
            assertThat(rig.verify().faults()).extracting(Blocker::code).containsExactly("schema_changed");

            assertThat(rig.amend().faults()).isEmpty();
            Rig.served(rig.send(Operation.Kind.PUT, "6", "{\"label\": \"six\", \"mood\": \"sad\"}"));
            assertThat(rig.newRows(List.of("boxes"))).contains("boxes(6,six!,7,,sad,10)");
            assertThat(rig.old.rowsOf(List.of("boxes"))).contains("boxes(6,six!,7,,sad,10)");

            rig.cutOver().verify().contract();
            assertThat(rig.next.getFirst().texts(DEFINITIONS)).isEqualTo(twin.texts(DEFINITIONS));
        }
    }

    @Test
    void aNewOwnerTakesTheTablesSequencesAlong() throws SQLException {
        String schema = "CREATE TABLE boxes (id serial PRIMARY KEY, n integer GENERATED ALWAYS AS IDENTITY)";
        try (MoveRig rig =
                new MoveRig(schema, Json.MAPPER.readTree(TABLES)).start().fill()) {
            Database next = rig.next.getFirst();
            String makeRole = """
                    CREATE ROLE packer;
                    GRANT CREATE ON SCHEMA public TO packer;
                    DO $$ BEGIN EXECUTE format('GRANT packer TO %s', (SELECT relowner::regrole FROM pg_class WHERE oid = 'boxes'::regclass)); END $$""";
            rig.old.alterAsSuperuser(makeRole);
            next.alterAsSuperuser(makeRole);
            rig.old.alter("ALTER TABLE boxes OWNER TO packer");
            rig.awaitFault("schema_changed");

            assertThat(rig.amend().faults()).isEmpty();
            rig.cutOver().verify().contract();
            assertThat(next.texts("SELECT DISTINCT relowner::regrole FROM pg_class WHERE relname ~ '^boxes'"))
                    .containsExactly("packer");
        }
    }

    @Test
    void eachChangeIsNamedUntilItIsTakenBack() throws SQLException {
        List<List<String>> changes = List.of(
                List.of(
                        "ALTER TABLE boxes ALTER size SET DEFAULT 2",
                        "the default of size in public.boxes has changed",
                        "ALTER TABLE boxes ALTER size SET DEFAULT 1"),
                List.of(
                        "REVOKE DELETE ON boxes FROM application",
                        "the rights for application in public.boxes has changed",
                        "GRANT DELETE ON boxes TO application"),
                List.of(
                        "CREATE OR REPLACE FUNCTION step() RETURNS integer LANGUAGE sql AS 'SELECT 2'",
                        "the function public.step() has changed",
                        "CREATE OR REPLACE FUNCTION step() RETURNS integer LANGUAGE sql AS 'SELECT 1'"),
                List.of(
                        "ALTER TABLE boxes DISABLE TRIGGER touch",
                        "the trigger touch of public.boxes has changed",
                        "ALTER TABLE boxes ENABLE TRIGGER touch"),
                List.of(
                        "DROP INDEX by_label",
                        "public.boxes lost the index by_label",
                        "CREATE INDEX by_label ON boxes (label); COMMENT ON INDEX by_label IS 'for lists'"));
        try (MoveRig rig = moving()) {
            for (List<String> change : changes) {
                rig.old.alter(change.get(0));
                assertThat(rig.awaitFault("schema_changed").faults().toString()).contains(change.get(1));
                rig.old.alter(change.get(2));
                rig.awaitNoFault();
            }
        }
    }

    @Test
    void aRecordWithANewEnumValueWaitsForAmendAndARenamedOneIsCarried() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TYPE mood ADD VALUE 'sad'");
            Rig.served(rig.wrapped("UPDATE boxes SET mood = 'sad' WHERE id = 1"));
            assertThat(rig.awaitFault("misfits").faultyKeys("misfits")).containsExactly("1");
            assertThat(rig.next
                            .getFirst()
                            .texts("SELECT record FROM switchbackmv_things.misfits")
                            .getFirst())
                    .contains("sad");
            rig.amend().awaitNoFault();
            rig.old.alter("ALTER TYPE mood RENAME VALUE 'calm' TO 'still'");
            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.next.getFirst().texts("SELECT DISTINCT mood::text FROM boxes"))
                    .containsExactlyInAnyOrder("sad", "still");
        }
    }

    @Test
    void aRenamedEnumValueWhoseLabelIsUsedAgainIsNotTakenForAnAddedOne() throws SQLException {
        String change =
                "ALTER TYPE mood RENAME VALUE 'calm' TO 'still'; ALTER TYPE mood ADD VALUE 'calm' AFTER 'still'";
        try (MoveRig rig = moving()) {
            rig.old.alter(change);
            assertThatThrownBy(rig::amend).hasMessageContaining("both added and renamed");
            rig.next.getFirst().alter(change);
            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.detach().attachAgain().fill().next.getFirst().texts("SELECT enum_range(NULL::mood)"))
                    .containsExactly("{still,calm,wild}");
        }
    }

    @Test
    void norIsAnAddedOneTakenForARenamedOneAfterADump() throws Exception {
        try (MoveRig rig = moving()) {
            Rig.served(rig.send(Operation.Kind.PATCH, "1", "{\"mood\": \"wild\"}"));
            Database.Backup before = rig.backUp(rig.old);
            for (Database store : List.of(rig.old, rig.next.getFirst())) {
                store.alter("ALTER TYPE mood ADD VALUE 'sad' BEFORE 'wild'");
            }

            rig.restore(rig.old.dumpFor("")).amend().restore(before);

            assertThat(rig.old.texts("SELECT mood FROM boxes WHERE id = 1")).containsExactly("wild");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void aDiskThatStillHasADroppedPartitionSetsItAside() throws SQLException {
        try (MoveRig rig = new MoveRig("""
                CREATE TABLE logs (id integer PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE early PARTITION OF logs FOR VALUES FROM (0) TO (10);
                CREATE TABLE late PARTITION OF logs FOR VALUES FROM (10) TO (20);
                INSERT INTO logs VALUES (1), (11)""", Json.MAPPER.readTree("{\"logs\": [\"id\"]}"))) {
            Database.Backup backup = rig.start().fill().backUp(rig.old);
            rig.old.alter("DROP TABLE early");
            assertThatThrownBy(rig::amend).hasMessageContaining("cannot be carried");
            rig.next.getFirst().alter("DROP TABLE early");

            assertThat(rig.amend().restore(backup).verify().faults()).isEmpty();
            assertThat(rig.records()).containsOnlyKeys(List.of(List.of("11")));
            assertThat(rig.old.texts("TABLE early")).containsExactly("1");
            rig.old.alter("DELETE FROM early; DROP TABLE early");
            assertThat(rig.detach().attachAgain().fill().faults()).isEmpty();
        }
    }

    @Test
    void aStoreThatMissedSeveralAmendmentsOfAnEnumGoesThroughEach() throws SQLException {
        try (MoveRig rig = moving()) {
            Database.Backup backup = rig.backUp(rig.old);
            for (String change : List.of(
                    "RENAME VALUE 'calm' TO 'still'",
                    "ADD VALUE 'calm' BEFORE 'still'",
                    "RENAME VALUE 'wild' TO '$amendment3$'")) {
                rig.old.alter("ALTER TYPE mood " + change);
                assertThat(rig.amend().faults()).isEmpty();
            }
            Rig.served(rig.send(Operation.Kind.PATCH, "1", "{\"mood\": \"calm\"}"));
            String moods = "SELECT concat(enum_range(NULL::mood), string_agg(mood::text, ' ' ORDER BY id)) FROM boxes";
            List<String> expected = List.of("{calm,still,$amendment3$}calm still still still still");

            assertThat(rig.restore(backup).old.texts(moods)).isEqualTo(expected);
            assertThat(rig.detach().attachAgain().fill().next.getFirst().texts(moods))
                    .isEqualTo(expected);
        }
    }

    @Test
    void afterCutoverOnlyTheWriteWithANewEnumValueIsRefused() throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            rig.next.getFirst().alter("ALTER TYPE mood ADD VALUE 'sad'");
            assertThat(rig.send(Operation.Kind.PATCH, "1", "{\"mood\": \"sad\"}")
                            .toString())
                    .contains("status=422");
            Rig.served(rig.send(Operation.Kind.PATCH, "2", "{\"mood\": \"wild\"}"));
            Rig.served(rig.amend().send(Operation.Kind.PATCH, "1", "{\"mood\": \"sad\"}"));
        }
    }

    @Test
    void whatChangesBetweenTheDesignAndTheOldStoresJoiningIsNamedAndKept() throws SQLException {
        try (MoveRig rig = new MoveRig(BOXES, Json.MAPPER.readTree(TABLES))) {
            rig.afterDesigning("REVOKE DELETE ON boxes FROM application; DROP TRIGGER touch ON boxes")
                    .start()
                    .fill();
            assertThat(rig.faults().toString()).contains("lost the trigger touch", "the rights for application");
            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.next.getFirst().texts("SELECT tgname FROM pg_trigger WHERE tgname = 'touch'"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | VACUUM FULL boxes                       | public.boxes was rewritten in the old store
            false | VACUUM FULL boxes                       | public.boxes was rewritten in the new store
            true  | REVOKE DELETE ON boxes FROM application | the rights for application
            false | REVOKE DELETE ON boxes FROM application | the rights for application
            """)
    void aHandoffIsDeclinedForWhatCameAfterTheGate(boolean inOldStore, String change, String words)
            throws SQLException {
        try (MoveRig rig = moving()) {
            (inOldStore ? rig.old : rig.next.getFirst()).alter(change);
            assertThat(rig.awaitFault(change.startsWith("VACUUM") ? "verdict_void" : "schema_changed")
                            .faults()
                            .toString())
                    .contains(words);
            assertThat(rig.isHandoffDeclined()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE boxes DROP cents CASCADE, ADD cents integer             | the column cents of public.boxes
            ALTER TYPE size DROP ATTRIBUTE height, ADD ATTRIBUTE height integer | the type public.size
            """)
    void whatIsDroppedAndAddedAgainVoidsTheVerdict(String change, String words) throws SQLException {
        String schema = """
                CREATE TYPE size AS (width integer, height integer);
                CREATE TABLE boxes (id integer PRIMARY KEY, size size, cents integer);
                INSERT INTO boxes VALUES (1, (2, 3), 5)""";
        try (MoveRig rig = new MoveRig(schema, Json.MAPPER.readTree(TABLES))) {
            rig.start().fill().old.alter(PinnedViews.lettingCascadesThrough(Names.of(Fixtures.DATASET)) + change);
            assertThat(rig.awaitFault("verdict_void").faults().toString()).contains(words);
        }
    }

    @Test
    void aColumnMayComeWithATypeOfItsOwn() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter("CREATE TYPE colour AS ENUM ('red'); ALTER TABLE boxes ADD colour colour DEFAULT 'red'");
            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.cutOver().records().get(List.of("1"))).contains("red");
        }
    }

    @Test
    void aChangeAfterTheInspectionIsNeitherWrittenOverNorTakenAsAgreed() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ALTER size SET DEFAULT 2");
            rig.inspectAmendment().old.alter("REVOKE DELETE ON boxes FROM application");
            assertThat(rig.verify().faults())
                    .extracting(Blocker::message)
                    .containsExactly("the rights for application in public.boxes has changed");

            rig.next.getFirst().alter("REVOKE UPDATE ON boxes FROM application");
            assertThatThrownBy(rig::amend).hasMessageContaining("has been changed in different ways");
        }
    }

    @Test
    void aTriggerThatReadsATableWhichStaysWaitsForThatTable() throws SQLException {
        String log = "CREATE TABLE log (id integer);";
        try (MoveRig rig = moving()) {
            rig.old.alter(
                    log
                            + "CREATE OR REPLACE FUNCTION step() RETURNS integer LANGUAGE sql AS 'SELECT count(*)::integer FROM log'");
            assertThatThrownBy(rig::amend).hasMessageContaining("the table public.log cannot be carried");
            rig.next.getFirst().alter(log);
            assertThat(rig.amend().faults()).isEmpty();
        }
    }

    @Test
    void withNoMigrationARoutedWriteGetsThePresentDefault() throws SQLException {
        try (Rig rig = new Rig(BOXES, Json.MAPPER.readTree(TABLES)).adopt()) {
            rig.database.alter("ALTER TABLE boxes ALTER size SET DEFAULT 7");
            rig.follow();
            rig.put("6", "{}");
            rig.database.alter("ALTER TABLE boxes ALTER size DROP DEFAULT");
            rig.follow();
            rig.put("7", "{}");
            assertThat(rig.database.texts("SELECT size FROM boxes WHERE id > 5 ORDER BY id"))
                    .containsExactly("7", null);
        }
    }

    @Test
    void afterContractADroppedDefaultIsNotRemembered() throws SQLException {
        Plan plan = Fixtures.plan(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE crates (id integer PRIMARY KEY, size integer DEFAULT 1)",
                 "tables": {"crates": {"record_key": ["id"]}}, "record": "SELECT id, size FROM crates"}"""));
        try (Rig rig = new Rig(
                "CREATE TABLE boxes (id integer PRIMARY KEY, size integer DEFAULT 1)", Json.MAPPER.readTree(TABLES))) {
            rig.adopt().migrate(plan).contract().database.alter("ALTER TABLE crates ALTER size DROP DEFAULT");
            rig.follow();
            assertThat(rig.put("1", "{}").record()).contains("null");
        }
    }

    @Test
    void aReplacementDoesNotBringBackWhatWasDropped() throws SQLException {
        String changes = """
                ALTER TABLE boxes DROP CONSTRAINT small, ALTER label DROP DEFAULT, ALTER label DROP NOT NULL, ALTER size SET DEFAULT 70;
                DROP INDEX by_size;""";
        String schema = BOXES + "ALTER TABLE boxes DROP CONSTRAINT named, DROP CONSTRAINT late;";
        try (Rig rig = new Rig(schema, Json.MAPPER.readTree(TABLES)).adopt();
                Database twin = new Database(schema + changes)) {
            rig.migrate(rig.draft("ALTER TABLE boxes ALTER touches TYPE bigint"))
                    .database
                    .alter(changes);
            assertThat(rig.verify().mirror().faults().toString()).contains("public.boxes lost the constraint small");

            assertThat(rig.amend().verify().put("6", "{}").record()).contains("70");
            assertThat(rig.contract().database.texts(DEFINITIONS)).isEqualTo(twin.texts(DEFINITIONS));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            REVOKE DELETE ON orders FROM application        | the rights for application in public.orders has changed
            ALTER TABLE orders ALTER note SET DEFAULT 'new' | default of note
            """)
    void aChangeToATableThatContractDropsNeedsTheOperatorsWord(String change, String words) throws SQLException {
        try (Rig rig = Rig.ofCase("serial-to-bigint").adopt()) {
            rig.migrate(Fixtures.plan(
                            Fixtures.yaml("cases/serial-to-bigint/plan.yaml").get("to")))
                    .database
                    .alter(change);
            assertThat(rig.verify().mirror().faults().toString()).contains(words);
            assertThatThrownBy(rig::amend).hasMessageContaining("only you can say");
        }
    }

    private static MoveRig moving() throws SQLException {
        return new MoveRig(BOXES, Json.MAPPER.readTree(TABLES)).start().fill();
    }
}
