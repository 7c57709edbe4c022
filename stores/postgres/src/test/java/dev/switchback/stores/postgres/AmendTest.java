package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code amend} carries, and what it refuses. */
class AmendTest {
    private static final String TABLES = "{\"boxes\": [\"id\"], \"parts\": [\"box\"]}";
    private static final String AS_THE_THIRD_RELEASE =
            Names.of(Fixtures.DATASET).template().fill("COMMENT ON SCHEMA ${code} IS '{\"format\": 3}';");
    private static final String BOXES = """
            CREATE TABLE boxes (id integer PRIMARY KEY, label text, weight integer);
            CREATE TABLE parts (box integer NOT NULL, n integer, size integer, PRIMARY KEY (box, n));
            INSERT INTO boxes SELECT i, 'l' || i, i FROM generate_series(1, 5) i;
            INSERT INTO parts SELECT i, 1, i FROM generate_series(1, 5) i;
            """;

    @Test
    void aReplacedTableAndItsReplacementEachGetTheOthersColumn() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter(
                    "ALTER TABLE boxes ADD colour text DEFAULT 'grey'; UPDATE boxes SET colour = 'red' WHERE id = 1");
            rig.database.alter("ALTER TABLE %1$s ADD price numeric; UPDATE %1$s SET price = 1.50 WHERE id = 2"
                    .formatted(staged()));

            assertThat(rig.amend().verify().mirror().faults()).isEmpty();

            assertThat(rig.get("1").record()).contains("red");
            assertThat(rig.database.texts("SELECT colour || price FROM boxes WHERE id = 2"))
                    .containsExactly("grey1.50");
            assertThat(rig.rollBack().get("2").record()).contains("1.50");
        }
    }

    @Test
    void aReplacementKeepsTheColumnThroughContract() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter("ALTER TABLE boxes ADD colour text; UPDATE boxes SET colour = 'red' WHERE id = 1");
            assertThat(rig.amend().verify().contract().get("1").record()).contains("red");
        }
    }

    @Test
    void theLockLastsForNoScanAndWhatIsWrittenAfterTheScanIsCarried() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter("ALTER TABLE boxes ADD colour text; UPDATE boxes SET colour = 'red' WHERE id IN (1, 2)");
            rig.inspectAmendment().prepareRefit();
            rig.database.alter("""
                    UPDATE boxes SET colour = NULL WHERE id = 2; UPDATE boxes SET colour = 'blue' WHERE id = 3;
                    UPDATE %s SET colour = 'green' WHERE id = 4""".formatted(staged()));
            // No trigger sees this one, so only another scan could carry it.
            rig.database.alter("""
                    ALTER TABLE boxes DISABLE TRIGGER switchback_update; UPDATE boxes SET colour = 'unseen' WHERE id = 5;
                    ALTER TABLE boxes ENABLE ALWAYS TRIGGER switchback_update""");

            rig.refit();

            assertThat(rig.database.texts("SELECT id || colour FROM " + staged() + " WHERE colour IS NOT NULL"))
                    .containsExactlyInAnyOrder("1red", "3blue", "4green");
            assertThat(rig.verify().mirror().faults())
                    .flatExtracting(Blocker::keys)
                    .containsExactly("5");
        }
    }

    @Test
    void existingValuesAreCarriedAfterTheLockAndNoReadOrWriteMissesThem() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            String carried = "SELECT id FROM " + staged() + " WHERE colour = 'red'";
            rig.database.alter("ALTER TABLE boxes ADD colour text; UPDATE boxes SET colour = 'red' WHERE id < 5");

            rig.inspectAmendment().swapFunctions();

            assertThat(rig.database.texts(carried)).isEmpty();
            assertThat(rig.mirror().faults()).extracting(Blocker::code).contains("schema_changed");
            assertThat(rig.get("1").record()).contains("red");
            rig.patch("2", "{\"weight\": 7}");
            rig.database.write("UPDATE boxes SET weight = 7 WHERE id = 3");
            String throughNew = "UPDATE " + staged() + " SET weight = 7 WHERE id = ";
            rig.database.alter(throughNew + 5);
            assertThatThrownBy(() -> rig.database.alter(throughNew + 4))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));

            rig.refit().database.alter(throughNew + 4);

            assertThat(rig.database.texts(carried)).containsExactlyInAnyOrder("1", "2", "3", "4");
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    @Test
    void aRollbackDoesNotOvertakeTheValuesThatAMoveHasYetToCarry() throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            Database next = rig.next.getFirst();
            String code = Names.of(Fixtures.DATASET).code();
            next.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("INSERT INTO boxes (id, colour) SELECT generate_series(6, 1005), 'red'"));
            // A backlog for a link that nobody serves makes the carrying wait.
            String outbox = Names.of(Fixtures.DATASET).move() + ".outbox";
            next.alter("INSERT INTO " + outbox + " SELECT 9, generate_series(1, 1001), 0, 0, 0");

            rig.inspectAmendment().beginAmending();

            Rig.served(rig.wrapped("UPDATE boxes SET weight = 7 WHERE id = 1"));
            assertThat(next.texts("SELECT count(*) FROM " + code + ".owed")).containsExactly("1000");
            assertThat(rig.rollBack().old.texts("SELECT count(colour) FROM boxes"))
                    .containsExactly("1000");
            assertThat(rig.fill().faults()).isEmpty();
        }
    }

    @Test
    void aValueThatTheOldStoreRefusesIsSavedAndHoldsUpNoRollback() throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            Database next = rig.next.getFirst();
            next.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("INSERT INTO boxes (id, colour) SELECT generate_series(6, 35), 'red'"));
            rig.old.alter("""
                    CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END';
                    CREATE TRIGGER refuse BEFORE UPDATE ON %s.versions FOR EACH ROW WHEN (NEW.k1 = 30) EXECUTE FUNCTION refuse()""".formatted(Names.of(Fixtures.DATASET).state()));

            rig.inspectAmendment().beginAmending().rollBack();

            assertThat(rig.old.texts("SELECT count(colour) FROM boxes")).containsExactly("29");
            assertThat(next.texts("SELECT label FROM %s.repairs WHERE rows::text ~ 'red'"
                            .formatted(Names.of(Fixtures.DATASET).state())))
                    .containsExactly("30");
        }
    }

    @Test
    void anAuthorityThatAReadmitHasYetToOpenKeepsTheValuesThatItOwes() throws SQLException {
        try (MoveRig rig = moving()) {
            SqlTemplate names = Names.of(Fixtures.DATASET).template();
            rig.forgetTheOldRun();
            rig.readmit().awaitRoutes();
            rig.old.alter(
                    "ALTER TABLE boxes ADD colour text; INSERT INTO boxes (id, colour) SELECT generate_series(6, 1005), 'red'");
            rig.awaitEntries(0);
            rig.old.alter(names.fill("INSERT INTO ${move}.outbox SELECT 9, generate_series(1, 1001), 0, 0, 0"));
            rig.inspectAmendment().beginAmending().stopAgent();
            rig.old.alter(names.fill("UPDATE ${move}.fences SET authority = false; DELETE FROM ${move}.outbox"));

            assertThat(rig.carryValues(true)).isFalse();

            rig.old.alter(names.fill("UPDATE ${move}.fences SET authority = true"));
            assertThat(rig.carryValues(true)).isTrue();
            assertThat(rig.old.texts(names.fill("SELECT label FROM ${state}.repairs")))
                    .isEmpty();
        }
    }

    @Test
    void aValueThatDoesNotFitAfterCutoverIsNamedAndHoldsUpNoOther() throws SQLException {
        try (Rig rig = withAValueThatDoesNotFit()) {
            assertThat(rig.database.texts("SELECT id FROM " + staged() + " WHERE colour = 'red'"))
                    .containsExactlyInAnyOrder("1", "3", "4", "5");
            assertThat(rig.faultyKeys("misfits")).containsExactly("2");
            assertThat(rig.get("2").record()).contains("mauve");
            String throughNew = "UPDATE " + staged() + " SET weight = 7 WHERE id = ";
            rig.database.alter(throughNew + 3);
            assertThatThrownBy(() -> rig.database.alter(throughNew + 2)).hasMessageContaining("yet to carry");
            assertThatThrownBy(rig::contract).hasMessageContaining("nothing was dropped");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE boxes SET colour = 'pink' WHERE id = 2", "ALTER TABLE %s DROP CONSTRAINT plain"})
    void anotherAmendmentGoesPastThatValueWhichIsCarriedOnceItFits(String mend) throws SQLException {
        try (Rig rig = withAValueThatDoesNotFit()) {
            rig.database.alter("ALTER TABLE boxes ADD price integer; UPDATE boxes SET price = 1 WHERE id = 1");
            assertThat(rig.amend().faultyKeys("misfits")).containsExactly("2");
            assertThat(rig.database.texts("SELECT sum(price) FROM " + staged())).containsExactly("1");

            rig.database.alter(mend.formatted(staged()));

            assertThat(rig.refit().verify().mirror().faults()).isEmpty();
            assertThat(rig.database.texts("SELECT count(colour) FROM " + staged()))
                    .containsExactly("5");
        }
    }

    @Test
    void anotherAmendmentDoesNotWriteOverThatValue() throws SQLException {
        try (Rig rig = withAValueThatDoesNotFit()) {
            rig.database.alter("ALTER TABLE %1$s ADD price integer DEFAULT 1; ALTER TABLE %1$s ALTER price DROP DEFAULT"
                    .formatted(staged()));

            assertThatThrownBy(rig::amend).hasMessageContaining("records 2;");

            assertThat(rig.database.texts("SELECT colour FROM boxes WHERE id = 2"))
                    .containsExactly("mauve");
        }
    }

    private static Rig withAValueThatDoesNotFit() throws SQLException {
        Rig rig = replacingBoxes();
        rig.database.alter("""
                ALTER TABLE boxes ADD colour text; UPDATE boxes SET colour = CASE id WHEN 2 THEN 'mauve' ELSE 'red' END;
                ALTER TABLE %s ADD colour text CONSTRAINT plain CHECK (colour <> 'mauve')""".formatted(staged()));
        return rig.amend();
    }

    @Test
    void aMoveCarriesManyChunksOfValuesAndThenAnotherColumn() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter(
                    "ALTER TABLE boxes ADD colour text; INSERT INTO boxes (id, colour) SELECT generate_series(6, 1005), 'red'");
            rig.inspectAmendment().beginAmending();
            rig.old.alter("ALTER TABLE boxes ADD price integer; UPDATE boxes SET price = 1 WHERE id < 4");

            assertThat(rig.amend().faults()).isEmpty();

            assertThat(rig.next.getFirst().texts("SELECT count(colour) || ' ' || count(price) FROM boxes"))
                    .containsExactly("1000 3");
        }
    }

    @Test
    void anAmendmentThatIsGivenUpLeavesNoTriggerOnTheVersions() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.rollBack().database.alter("ALTER TABLE boxes ADD colour text");
            rig.inspectAmendment().prepareRefit();
            String triggers = "SELECT tgname FROM pg_trigger WHERE tgname = 'amending'";
            assertThat(rig.database.texts(triggers)).hasSize(1);

            assertThat(rig.discard().database.texts(triggers)).isEmpty();
        }
    }

    @Test
    void valuesThatClashAreLeftAsTheyAreUntilSomeoneDecides() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter("""
                    ALTER TABLE boxes ADD colour text; UPDATE boxes SET colour = 'red' WHERE id = 1;
                    ALTER TABLE %1$s ADD colour text; UPDATE %1$s SET colour = 'blue' WHERE id = 1""".formatted(staged()));
            assertThatThrownBy(rig::amend)
                    .hasMessageContaining("different values")
                    .hasMessageContaining("records 1;");

            rig.database.alter("UPDATE boxes SET colour = NULL");
            assertThat(rig.amend().verify().mirror().faults()).isEmpty();
            assertThat(rig.database.texts("SELECT colour FROM boxes WHERE id = 1"))
                    .containsExactly("blue");
        }
    }

    @Test
    void aMoveCarriesAChildsColumnAndEveryKindOfRule() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter("""
                    ALTER TABLE parts ADD colour text; UPDATE parts SET colour = 'red' WHERE box = 1;
                    ALTER TABLE boxes ADD CONSTRAINT one UNIQUE (label), ADD CONSTRAINT light CHECK (weight < 9), ALTER weight SET NOT NULL;
                    CREATE INDEX by_colour ON parts (colour)""");

            assertThat(rig.amend().faults()).isEmpty();

            assertThat(rig.newRows(List.of("parts"))).contains("parts(1,1,1,red)", "parts(2,1,2,)");
            assertThat(rig.next.getFirst().texts("""
                    SELECT conname::text FROM pg_constraint WHERE conrelid = 'boxes'::regclass AND convalidated AND contype IN ('c', 'u')
                    UNION SELECT attname FROM pg_attribute WHERE attrelid = 'boxes'::regclass AND attnotnull AND attnum > 1
                    UNION SELECT indexname FROM pg_indexes WHERE indexname LIKE 'by%'""")).containsExactlyInAnyOrder("one", "light", "weight", "by_colour");
        }
    }

    @Test
    void aParcelFromBeforeAnAmendmentDoesNotLandAfterIt() throws SQLException {
        try (MoveRig rig = moving()) {
            Parcel late = rig.side(true).contents().pack(List.of(List.of("1")));
            rig.old.alter("ALTER TABLE parts ADD colour text");
            rig.amend();
            assertThatThrownBy(() -> rig.side(false).outbox().land(late)).hasMessageContaining("amendment");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void valuesThatARollbackLeftInTheMirrorComeBackWithTheAmendment(boolean readmitted) throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            rig.next.getFirst().alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red' WHERE id = 1"));
            rig.rollBack();
            if (readmitted) {
                rig.forgetTheOldRun();
                rig.readmit().awaitRoutes();
            }

            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.records().get(List.of("1"))).contains("red");
        }
    }

    @Test
    void anAmendmentMayComeBeforeTheCopy() throws SQLException {
        String change = "ALTER TABLE boxes ADD colour text; UPDATE boxes SET colour = 'red' WHERE id = 1";
        try (Rig rig = new Rig(BOXES, Json.MAPPER.readTree(TABLES)).adopt()) {
            rig.expand(rig.draft("ALTER TABLE boxes ALTER weight TYPE bigint"))
                    .database
                    .alter(change);
            assertThat(rig.amend().copy().verify().cutOver().get("1").record()).contains("red");
        }
        try (MoveRig rig = new MoveRig(BOXES, Json.MAPPER.readTree(TABLES)).start()) {
            rig.old.alter(change);
            assertThat(rig.amend().cutOver().records().get(List.of("1"))).contains("red");
        }
    }

    @Test
    void aChangeThatCameAfterTheInspectionIsNotSealedIn() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter("ALTER TABLE boxes ADD colour text");
            rig.inspectAmendment().database.alter("ALTER TABLE parts ADD width integer");
            assertThatThrownBy(rig::refit).hasMessageContaining("altered again");
            assertThat(rig.amend().verify().mirror().faults()).isEmpty();
        }
    }

    @Test
    void functionsOfALaterReleaseAreRefused() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter("COMMENT ON SCHEMA " + Names.of(Fixtures.DATASET).code() + " IS '{\"format\": 99}'");
            assertThatThrownBy(rig::mirror).hasMessageContaining("has format 99, and this release knows only 1 to");
        }
    }

    @Test
    void aMisfitOutlastsAnAmendment() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.next.getFirst().alter("ALTER TABLE boxes ADD CHECK (weight < 9)");
            Rig.served(rig.wrapped("UPDATE boxes SET weight = 10 WHERE id = 1"));
            rig.old.alter("ALTER TABLE boxes ADD colour text DEFAULT 'grey'");

            assertThat(rig.amend().faultyKeys("misfits")).containsExactly("1");
            assertThat(rig.side(false)
                            .contents()
                            .pack(List.of(List.of("1")))
                            .parts()
                            .toString())
                    .contains("(1,l1,10,grey,");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE boxes RENAME label TO title                     | boxes.label was renamed
            ALTER TABLE boxes ADD seen timestamptz DEFAULT now()        | boxes.seen must allow NULL or have a constant default
            ALTER TABLE boxes ADD CONSTRAINT c CHECK (id > 3) NOT VALID | the constraint c of public.boxes cannot be added
            ALTER TABLE parts ADD FOREIGN KEY (box) REFERENCES boxes    | parts_box_fkey of public.parts cannot be added
            """)
    void aMoveRefusesWhatItCannotCarry(String change, String words) throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter(change);
            assertThatThrownBy(rig::amend).isInstanceOf(ProblemException.class).hasMessageContaining(words);
        }
    }

    @Test
    void theServersColumnStampThatEarlierFunctionsNotedIsNoChange() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter(Names.of(Fixtures.DATASET).template().fill("""
                    INSERT INTO ${code}.agreed (holder, kind, name, definition, root)
                    VALUES ('public.boxes', 'setting of', 'id: pg_attver', '(pg_attver = ''1'')', 'public.boxes');
                    COMMENT ON SCHEMA ${code} IS '{"format": 3}'"""));
            assertThat(rig.refit().verify().mirror().faults()).isEmpty();
        }
    }

    @Test
    void anUpgradeDoesNotWaitForAmendAndHidesNoChange() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter(AS_THE_THIRD_RELEASE + """
                    ALTER TABLE boxes ADD colour text, ALTER label SET DEFAULT 'new'; ALTER TABLE parts ADD grade integer;
                    UPDATE boxes SET colour = 'red' WHERE id = 1; UPDATE parts SET grade = 7 WHERE box = 1""");
            List<Blocker> faults = rig.mirror().faults();

            assertThat(formatOf(rig.refit().database)).isEqualTo(CodeVersion.FORMAT);

            assertThat(rig.mirror().faults()).isEqualTo(faults).hasSize(1);
            rig.put("1", "{\"weight\": 9, \"parts\": [{\"n\": 1, \"size\": 2}]}");
            rig.database.write("UPDATE boxes SET weight = 3 WHERE id = 2");
            assertThat(rig.amend().verify().contract().get("1").record()).contains("red", "\"grade\":7");
        }
    }

    @Test
    void norDoesItInAMove() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter(AS_THE_THIRD_RELEASE + """
                    ALTER TABLE parts ADD grade integer; UPDATE parts SET grade = 7 WHERE box = 1; CREATE INDEX by_label ON boxes (label)""");

            rig.awaitUntil(() -> formatOf(rig.old) == CodeVersion.FORMAT);

            rig.old.write("UPDATE parts SET size = 8");
            assertThat(rig.awaitFault("schema_changed").faults().toString()).contains("grade", "by_label");
            assertThat(rig.amend().cutOver().newRows(List.of("parts")))
                    .containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(List.of("parts")));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void norWhereAPlanTakesEveryColumn(int format) throws SQLException {
        try (Rig rig = new Rig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0), (2, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            rig.adopt().migrate(Fixtures.plan(Json.MAPPER.readTree("""
                    {"create": "CREATE TABLE tasks (id integer PRIMARY KEY, tries integer)", "tables": {"tasks": {"record_key": ["id"]}},
                     "record": "SELECT t.* FROM tasks t WHERE t::text <> ')'"}""")));
            rig.database.alter(asRelease(format) + """
                    ALTER TABLE jobs ADD note text NOT NULL DEFAULT '', ADD CONSTRAINT few CHECK (tries < 99);
                    ALTER TABLE tasks ADD note text NOT NULL DEFAULT ''; UPDATE tasks SET note = 'kept' WHERE id = 1""");

            assertThat(formatOf(rig.refit().database)).isEqualTo(CodeVersion.FORMAT);

            assertThat(rig.mirror().faults().toString()).contains("jobs gained the column note", "tasks gained", "few");
            assertThat(rig.put("1", "{\"tries\": 5}").record()).isEqualTo("{\"id\":1,\"tries\":5}");
            rig.database.write("UPDATE tasks SET tries = 6 WHERE id = 1");
            assertThat(rig.database.texts(
                            "SELECT concat(j.tries, t.note) FROM jobs j JOIN tasks t USING (id) WHERE id = 1"))
                    .containsExactly("6kept");
        }
    }

    @ParameterizedTest
    @CsvSource({"3, label, title", "3, id, number", "2, label, title"})
    void norWhereAColumnWasRenamed(int format, String was, String now) throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter(asRelease(format) + "ALTER TABLE boxes RENAME %s TO %s".formatted(was, now));

            assertThat(formatOf(rig.refit().database)).isEqualTo(CodeVersion.FORMAT);

            assertThat(rig.mirror().faults().toString()).contains(was + " was renamed to " + now);
            rig.database.write("UPDATE boxes SET weight = 77 WHERE %s IS NOT NULL".formatted(now));
            assertThat(rig.patch("1", "{\"label\": \"kept\"}").record()).contains("\"label\":\"kept\"", "77");
            rig.database.alter("ALTER TABLE boxes RENAME %s TO %s".formatted(now, was));
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            parts DROP CONSTRAINT parts_pkey, ALTER n DROP NOT NULL            | parts ADD PRIMARY KEY (box, n)
            parts DROP CONSTRAINT parts_pkey, ADD PRIMARY KEY (box, size, n)   | parts DROP CONSTRAINT parts_pkey, ADD PRIMARY KEY (box, n)
            parts DROP CONSTRAINT parts_pkey, ADD serial serial PRIMARY KEY    | parts DROP serial, ADD PRIMARY KEY (box, n)
            boxes DROP CONSTRAINT boxes_pkey CASCADE                           | boxes ADD PRIMARY KEY (id)""")
    void norWhereAKeyWasChanged(String change, String undoing) throws SQLException {
        String parts = "[{\"n\":1,\"size\":9},{\"n\":2,\"size\":3}]";
        try (Rig rig = replacingBoxes()) {
            rig.database.alter(AS_THE_THIRD_RELEASE + "ALTER TABLE " + change);
            List<Blocker> faults = rig.mirror().faults();

            assertThat(formatOf(rig.refit().database)).isEqualTo(CodeVersion.FORMAT);

            assertThat(rig.mirror().faults()).isEqualTo(faults).isNotEmpty();
            assertThat(rig.patch("1", "{\"parts\": " + parts + "}").record()).contains(parts);
            rig.database.alter("ALTER TABLE " + undoing);
            assertThat(rig.get("1").record()).contains(parts);
        }
    }

    /** The last two leave no note of the earlier key: any of several may have served, and a shared table's change is agreed. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | PRIMARY KEY (box, n)                | ALTER TABLE parts ALTER size TYPE bigint
            3 | UNIQUE (box, n), UNIQUE (box, size) | ALTER TABLE parts ALTER size TYPE bigint
            3 | PRIMARY KEY (box, n)                |""")
    void norWhereOnlyTheEarlierFunctionsTellWhichKeyServed(int format, String keys, @Nullable String change)
            throws SQLException {
        String parts = "[{\"n\":1,\"size\":9},{\"n\":2,\"size\":3}]";
        try (Rig rig = new Rig("""
                CREATE TABLE boxes (id integer PRIMARY KEY, weight integer); INSERT INTO boxes VALUES (1, 1);
                CREATE TABLE parts (box integer NOT NULL, n integer NOT NULL, size integer NOT NULL, CONSTRAINT served %s)""".formatted(keys), Json.MAPPER.readTree(TABLES)).adopt()) {
            rig.migrate(change != null ? rig.draft(change) : Fixtures.plan(Json.MAPPER.readTree("""
                    {"create": "CREATE TABLE weights (id integer PRIMARY KEY, weight integer)",
                     "keep": ["boxes", "parts"], "drop_at_contract": ["boxes.weight"],
                     "tables": {"weights": {"record_key": ["id"], "rows": "SELECT id, weight FROM record"}},
                     "record": "SELECT b.id, w.weight FROM boxes b LEFT JOIN weights w USING (id)"}""")));
            rig.database.alter(asRelease(format) + "ALTER TABLE parts DROP CONSTRAINT served");
            rig.mirror();

            assertThat(formatOf(rig.refit().database)).isEqualTo(CodeVersion.FORMAT);

            assertThat(rig.patch("1", "{\"parts\": " + parts + "}").record()).contains(parts);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | CREATE TABLE crates () INHERITS (boxes)                               | DROP TABLE crates
            3 | CREATE TABLE crates () INHERITS (boxes)                               | DROP TABLE crates
            3 | ALTER TABLE parts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY | ALTER TABLE parts DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY""")
    void norWhereRowsMayBeHiddenFromUs(int format, String change, String undoing) throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter(asRelease(format) + change);

            assertThat(formatOf(rig.refit().database)).isEqualTo(CodeVersion.FORMAT);

            assertThat(rig.mirror().faults().toString()).contains("the inheritance or row security of");
            rig.database.alter(undoing);
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    @Test
    void norWhereAMovingTableHasGainedAChild() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter(AS_THE_THIRD_RELEASE + "CREATE TABLE crates () INHERITS (boxes)");

            rig.awaitUntil(() -> formatOf(rig.old) == CodeVersion.FORMAT);

            assertThat(rig.awaitFault("schema_changed").faults().toString())
                    .contains("the inheritance or row security of");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE crates () INHERITS (boxes)      | uses inheritance
            ALTER TABLE parts DROP CONSTRAINT parts_pkey | has no primary key""")
    void norWhereATableThatIsNotMigratingCouldNoLongerBeAdopted(String change, String flaw) throws SQLException {
        try (Rig rig = new Rig(BOXES, Json.MAPPER.readTree(TABLES)).adopt()) {
            PostgresShard shard = new PostgresShard(rig.datasetShard());
            rig.database.alter(AS_THE_THIRD_RELEASE + change);

            shard.apply(rig.orders(), Rig.PATIENT);

            assertThat(formatOf(rig.database)).isEqualTo(CodeVersion.FORMAT);
            assertThatThrownBy(() -> shard.apply(rig.orders(), Rig.PATIENT)).hasMessageContaining(flaw);
        }
    }

    @Test
    void norWhereAnAddedColumnMakesThePlansQueryAmbiguous() throws SQLException {
        try (Rig rig = new Rig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            rig.adopt().migrate(Fixtures.plan(Json.MAPPER.readTree("""
                    {"create": "CREATE TABLE tasks (id integer PRIMARY KEY); CREATE TABLE runs (id integer PRIMARY KEY, tries integer)",
                     "tables": {"tasks": {"record_key": ["id"]}, "runs": {"record_key": ["id"], "rows": "SELECT id, tries FROM record"}},
                     "record": "SELECT id, tries FROM tasks JOIN runs USING (id)"}""")));
            rig.database.alter(AS_THE_THIRD_RELEASE + "ALTER TABLE tasks ADD tries text DEFAULT 'other'");

            assertThat(formatOf(rig.refit().database)).isEqualTo(CodeVersion.FORMAT);

            assertThat(rig.mirror().faults().toString()).contains("tasks gained the column tries");
            assertThat(rig.put("1", "{\"tries\": 5}").record()).isEqualTo("{\"id\":1,\"tries\":5}");
        }
    }

    /** Its table takes no write, whichever release made the functions. */
    @Test
    void butItWaitsForTheRemovalWhereAColumnWasDropped() throws SQLException {
        try (Rig rig = replacingBoxes()) {
            rig.database.alter(PinnedViews.lettingCascadesThrough(Names.of(Fixtures.DATASET)));
            rig.database.alter(AS_THE_THIRD_RELEASE + "ALTER TABLE boxes DROP label CASCADE");

            assertThat(formatOf(rig.refit().database)).isEqualTo(3);

            assertThatThrownBy(() -> rig.database.write("UPDATE boxes SET weight = 1"))
                    .hasMessageContaining("switchback");
            assertThat(formatOf(rig.discard().database)).isEqualTo(CodeVersion.FORMAT);
        }
    }

    /** The second release noted only the columns and the rules, as {@code sealed}. */
    private static String asRelease(int format) {
        return format != 2
                ? AS_THE_THIRD_RELEASE
                : Names.of(Fixtures.DATASET).template().fill("""
                COMMENT ON SCHEMA ${code} IS '{"format": 2}'; ALTER TABLE ${code}.agreed RENAME TO noted_facts;
                CREATE VIEW ${code}.sealed AS SELECT holder AS relation, kind, name, definition AS type FROM ${code}.noted_facts;""");
    }

    private static int formatOf(Database shard) {
        Names names = Names.of(Fixtures.DATASET);
        try {
            return CodeVersion.parse(shard.texts(CodeVersion.query(names)).getFirst(), names)
                    .format();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String staged() {
        return Sql.identifier(Staging.schemaOf(Fixtures.DATASET)) + ".boxes";
    }

    private static Rig replacingBoxes() throws SQLException {
        Rig rig = new Rig(BOXES, Json.MAPPER.readTree(TABLES)).adopt();
        return rig.migrate(rig.draft("ALTER TABLE boxes ALTER weight TYPE bigint"));
    }

    private static MoveRig moving() throws SQLException {
        return new MoveRig(BOXES, Json.MAPPER.readTree(TABLES)).start().fill();
    }
}
