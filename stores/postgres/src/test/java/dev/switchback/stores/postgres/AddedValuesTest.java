package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is acknowledged in a column that was added during a move outlasts that store's disk, with no amend in between. */
class AddedValuesTest {
    private static final String TABLES = """
            CREATE TABLE boxes (id integer PRIMARY KEY, weight integer);
            CREATE TABLE parts (box integer REFERENCES boxes INITIALLY DEFERRED, n integer, PRIMARY KEY (box, n))""";
    private static final String SCHEMA =
            TABLES + "; INSERT INTO boxes VALUES (1, 0), (2, 0); INSERT INTO parts VALUES (1, 1), (1, 2)";
    private static final String ADD =
            "ALTER TABLE boxes ADD \"Colour's\" text DEFAULT 'grey'; ALTER TABLE parts ADD ratio float8[]";
    private static final String ADD_AS_DJANGO_DOES =
            "ALTER TABLE boxes ADD colour text NOT NULL DEFAULT 'grey'; ALTER TABLE boxes ALTER colour DROP DEFAULT";
    private static final String INSERT =
            "INSERT INTO boxes VALUES (3, 0, 'red'), (4, 0, 'blue'); INSERT INTO parts VALUES (3, 1)";
    private static final String WRITE = """
            UPDATE boxes SET weight = 9, "Colour's" = CASE id WHEN 1 THEN 'red "é"' END;
            UPDATE parts SET ratio = '{0.1234567890123456,NaN}' WHERE n = 2; INSERT INTO parts VALUES (2, 1, '{}')""";
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final long ABOVE_THE_FIRST_FLOOR = 105;
    private static final String ROWS = "SELECT b::text FROM boxes b UNION ALL SELECT p::text FROM parts p ORDER BY 1";

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void theOtherStoreGivesThemBack(boolean inOld, boolean backupHasColumns) throws SQLException {
        try (MoveRig rig = moving()) {
            Database store = inOld ? rig.old : rig.cutOver().next.getFirst();
            store.alter(backupHasColumns ? ADD : "");
            Database.Backup backup = rig.backUp(store);
            store.alter(backupHasColumns ? "" : ADD);
            Rig.served(rig.wrapped(WRITE));
            Rig.served(rig.send(Operation.Kind.PATCH, "1", "{\"weight\": 10}"));
            var written = store.texts(ROWS);

            rig.restore(backup);
            store.alter(backupHasColumns ? "" : ADD);

            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.old.texts(ROWS)).isEqualTo(written);
            assertThat(rig.next.getFirst().texts(ROWS)).isEqualTo(written);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteAtThePortTakesThemAlongThoughItsTablesHaveBeenLockedSince(boolean isGroup) throws SQLException {
        try (MoveRig rig = isGroup ? MoveRig.ofGroup(SCHEMA).start().fill() : moving()) {
            rig.old.alter(ADD);
            Database.Backup backup = rig.backUp(rig.old);
            rig.stopAgent();
            try (PortSession writer = new PortSession(rig.old, "main");
                    PortSession migration = new PortSession(rig.old.connectOwner(), "main", Fixtures.DATASET)) {
                for (String write : List.of(WRITE, INSERT, "DELETE FROM boxes WHERE id = 4")) {
                    writer.begin().run(write).call("before_commit()");
                    writer.run("COMMIT");
                }
                migration.begin().run("LOCK boxes, parts");

                var taken = rig.side(true).outbox().take(List.of());
                rig.side(false).outbox().land(taken.parcel());
            }
            var written = rig.old.texts(ROWS);

            rig.startAgent().awaitEntries(0);
            rig.restore(backup);
            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.old.texts(ROWS)).isEqualTo(written);
            assertThat(rig.next.getFirst().texts(ROWS)).isEqualTo(written);
        }
    }

    @Test
    void thoseWhoseColumnIsGoneAreSavedAndReplaceNoLaterValue() throws SQLException {
        try (MoveRig rig = moving()) {
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter(ADD);
            Rig.served(rig.wrapped(WRITE));
            rig.restore(backup);
            assertThat(rig.old.texts(
                            "SELECT rows FROM " + Names.of(Fixtures.DATASET).state() + ".repairs"))
                    .anyMatch(saved -> saved.contains("red"));

            rig.old.alter(ADD);
            Rig.served(rig.wrapped("UPDATE boxes SET \"Colour's\" = 'blue' WHERE id = 1"));

            assertThat(rig.amend().records().toString())
                    .contains("blue", "0.1234567890123456")
                    .doesNotContain("red");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noneReachesARecordThatWasMadeAgainAndHasComeToTheSameCounter(boolean amended) throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            Database next = rig.next.getFirst();
            next.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (3, 0, 'red')"));
            patchUpTo(rig, "3", ABOVE_THE_FIRST_FLOOR);
            Rig.served(rig.rollBack().wrapped("DELETE FROM boxes WHERE id = 3"));
            // A tombstone of an earlier epoch goes whatever its counter.
            rig.beginReadmit().awaitRoutes().sweep();
            rig.old.alter(amended ? "ALTER TABLE boxes ADD colour text" : "");
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (3, 0" + (amended ? ", 'blue')" : ")")));
            patchUpTo(rig, "3", ABOVE_THE_FIRST_FLOOR - 1);
            Rig.served(rig.wrapped("UPDATE boxes SET weight = 2 WHERE id = 3"));
            if (amended) {
                rig.amend();
            }
            assertThat(next.texts("SELECT coalesce(colour, 'none') FROM boxes WHERE id = 3"))
                    .containsExactly(amended ? "blue" : "none");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SQL", "lone", "batch"})
    void norOneThatWasDeletedMeanwhileAndHasNoneOfItsOwn(String way) throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            rig.next.getFirst().alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (3, 0, 'red'), (4, 0, 'blue')"));
            rig.rollBack();
            Operation delete = rig.operation(Operation.Kind.DELETE, List.of("3"), null);
            Operation patch = rig.operation(Operation.Kind.PATCH, List.of("4"), "{\"weight\": 1}");
            Rig.served(
                    switch (way) {
                        case "SQL" -> rig.wrapped("DELETE FROM boxes WHERE id = 3; UPDATE boxes SET weight = 1");
                        case "lone" -> rig.batch(List.of(delete));
                        default -> rig.batch(List.of(delete, patch));
                    });
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (3, 0)"));
            rig.old.alter("ALTER TABLE boxes ADD colour text");

            assertThat(rig.amend().old.texts(ROWS)).contains("(3,0,)").anyMatch(row -> row.endsWith("blue)"));
        }
    }

    @Test
    void norARowThatWasMadeAgainWithinItsRecord() throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            rig.next.getFirst().alter("ALTER TABLE parts ADD colour text");
            Rig.served(rig.wrapped("UPDATE parts SET colour = 'red'"));
            Rig.served(rig.rollBack().wrapped("DELETE FROM parts WHERE n = 1; INSERT INTO parts VALUES (1, 1)"));
            rig.old.alter("ALTER TABLE parts ADD colour text");

            assertThat(rig.amend().old.texts(ROWS)).contains("(1,1,)", "(1,2,red)");
            assertThat(rig.next.getFirst().texts(ROWS)).contains("(1,1,)", "(1,2,red)");
        }
    }

    private static void patchUpTo(MoveRig rig, String key, long counter) {
        long reached;
        do {
            reached = Rig.served(rig.send(Operation.Kind.PATCH, key, "{\"weight\": 1}"))
                    .getFirst()
                    .version()
                    .counter();
        } while (reached < counter);
        assertThat(reached).isEqualTo(counter);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostRowComesBackThoughItsColumnHasNoDefault(boolean inOld) throws SQLException {
        try (MoveRig rig = moving()) {
            Database store = inOld ? rig.old : rig.cutOver().next.getFirst();
            store.alter(ADD_AS_DJANGO_DOES);
            Database.Backup backup = rig.backUp(store);
            Rig.served(rig.wrapped(INSERT));
            var written = store.texts(ROWS);

            rig.restore(backup);

            assertThat(store.texts(ROWS)).isEqualTo(written);
            assertThatThrownBy(() -> store.alter("INSERT INTO boxes VALUES (5, 0)"))
                    .hasMessageContaining("not-null");
        }
    }

    @Test
    void soDoesOneWhoseCommitWasLost() throws SQLException {
        try (MoveRig rig = moving().cutOver()) {
            Database store = rig.next.getFirst();
            store.alter(ADD_AS_DJANGO_DOES);

            rig.lose(INSERT);
            rig.rollBack();

            assertThat(store.texts(ROWS)).contains("(3,0,red)", "(4,0,blue)");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "false, false"})
    void rowsComeBackThoughARuleTiesThemToTheirAddedValues(boolean inOld, boolean restored) throws SQLException {
        try (MoveRig rig = moving()) {
            Database store = inOld ? rig.old : rig.cutOver().next.getFirst();
            store.alter("""
                    ALTER TABLE boxes ADD gone text, ADD label jsonb CHECK (weight = 0 OR label ->> 'kg' IS NOT NULL);
                    ALTER TABLE boxes DROP gone, ADD code serial UNIQUE; ALTER TABLE boxes ALTER code DROP DEFAULT;
                    ALTER TABLE parts ADD twice integer CHECK (n < 3 OR twice IS NOT DISTINCT FROM 2 * n)""");
            String write = """
                    UPDATE boxes SET weight = 1, label = '{"kg": 1}' WHERE id = 1; INSERT INTO parts VALUES (1, 3, 6), (1, 4, 8);
                    INSERT INTO boxes VALUES (3, 3, '{"kg": 3}', 30), (4, 0, NULL, 40)""";
            String triggers = "SELECT tgname FROM pg_trigger WHERE tgname LIKE '%lent%'";

            if (restored) {
                Database.Backup backup = rig.backUp(store);
                Rig.served(rig.wrapped(write));
                rig.restore(backup);
            } else {
                rig.lose(write);
                rig.rollBack();
            }

            assertThat(store.texts("SELECT concat_ws(' ', id, weight, label -> 'kg', code) FROM boxes ORDER BY id"))
                    .containsExactly("1 1 1 1", "2 0 2", "3 3 3 30", "4 0 40");
            assertThat(store.texts("SELECT twice FROM parts WHERE n > 2 ORDER BY n"))
                    .containsExactly("6", "8");
            assertThat(store.texts(triggers)).isEmpty();
        }
    }

    @Test
    void soDoThoseOfAPartitionWithItsOwnRuleAndOrderOfColumns() throws SQLException {
        String schema = """
                CREATE TABLE boxes (id integer PRIMARY KEY, weight integer) PARTITION BY RANGE (id);
                CREATE TABLE low (weight integer, id integer NOT NULL);
                ALTER TABLE boxes ATTACH PARTITION low FOR VALUES FROM (0) TO (10); INSERT INTO boxes VALUES (1, 0)""";
        try (MoveRig rig = new MoveRig(schema, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}"))
                .start()
                .fill()) {
            rig.old.alter(
                    "ALTER TABLE boxes ADD colour text; ALTER TABLE low ADD CHECK (weight = 0 OR colour IS NOT NULL)");
            Database.Backup backup = rig.backUp(rig.old);
            Rig.served(rig.wrapped(
                    "UPDATE boxes SET weight = 7, colour = 'red'; INSERT INTO boxes VALUES (2, 8, 'blue')"));

            rig.restore(backup);

            assertThat(rig.old.texts("SELECT b::text FROM boxes b ORDER BY id"))
                    .containsExactly("(1,7,red)", "(2,8,blue)");
        }
    }

    @Test
    void aValueThatNoUpdateCanGiveComesBackWithItsRow() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ADD ticket integer GENERATED ALWAYS AS IDENTITY");
            Database.Backup backup = rig.backUp(rig.old);
            Rig.served(rig.wrapped("INSERT INTO boxes OVERRIDING SYSTEM VALUE VALUES (3, 0, 777)"));

            rig.restore(backup);

            assertThat(rig.old.texts("SELECT ticket FROM boxes WHERE id = 3")).containsExactly("777");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aDroppedColumnsValuesReachNoNamesakeAtAmend(boolean inOld, boolean addedInBoth) throws SQLException {
        try (MoveRig rig = moving()) {
            Database first = inOld ? rig.old : rig.cutOver().next.getFirst();
            first.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red'"));
            first.alter("ALTER TABLE boxes DROP colour");
            Database second = inOld ? rig.verify().cutOver().next.getFirst() : rig.rollBack().old;

            second.alter("ALTER TABLE boxes ADD colour text");
            first.alter(addedInBoth ? "ALTER TABLE boxes ADD colour text" : "");

            assertThat(rig.amend().records().toString()).contains("colour").doesNotContain("red");
        }
    }

    @Test
    void norAfterADumpWhichForgetsTheDrop() throws Exception {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red'"));
            rig.old.alter("ALTER TABLE boxes DROP colour");
            rig.verify().restore(rig.old.dumpFor("")).verify().cutOver();

            rig.next.getFirst().alter("ALTER TABLE boxes ADD colour text");

            assertThat(rig.amend().records().toString()).contains("colour").doesNotContain("red");
        }
    }

    @Test
    void norIfTheDropComesAfterADumpsRestore() throws Exception {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red'"));
            rig.awaitFault("schema_changed").restore(rig.old.dumpFor(""));
            rig.old.alter("ALTER TABLE boxes DROP colour");
            rig.verify().cutOver();

            rig.next.getFirst().alter("ALTER TABLE boxes ADD colour text");

            assertThat(rig.amend().records().toString()).contains("colour").doesNotContain("red");
        }
    }

    @Test
    void norIfNoLookSawTheColumnBeforeTheDump() throws Exception {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red'"));
            rig.stopAgent();
            rig.old.alter(NAMES.fill("TRUNCATE ${code}.seen_origins"));
            rig.old.dumpFor("").restore();
            rig.startAgent().readmit().awaitRoutes();
            rig.old.alter("ALTER TABLE boxes DROP colour");
            rig.verify().cutOver();

            rig.next.getFirst().alter("ALTER TABLE boxes ADD colour text");

            assertThat(rig.amend().records().toString()).contains("colour").doesNotContain("red");
        }
    }

    @Test
    void thoseThatARestoredDumpCannotTellFromANamesakesAreSavedAndKeepItClosed() throws Exception {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ADD shade text, ADD colour text");
            Database.Backup dump = rig.awaitFault("schema_changed").old.dumpFor("");
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red', shade = 'dark' WHERE id = 1"));
            rig.stopAgent();
            dump.restore("ALTER TABLE public.boxes DROP colour, ADD colour text");

            rig.startAgent().readmit().awaitWaitingOf(0, "unproven_values");

            assertThat(rig.old.texts(ROWS)).contains("(1,0,dark,)");
            assertThat(rig.old.texts(NAMES.fill("DELETE FROM ${state}.repairs RETURNING rows")))
                    .anyMatch(saved -> saved.contains("unproven_values") && saved.contains("red"));
            rig.awaitRoutes();
        }
    }

    @Test
    void aDiskFromBeforeAColumnWasMadeAgainWaitsWhileAmendHasYetToCarryIt() throws SQLException {
        String again = "ALTER TABLE boxes DROP colour, ADD colour text";
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ADD colour text");
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red'"));
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.alter(again);
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'blue' WHERE id = 2"));
            rig.inspectAmendment().stopAgent();
            rig.refit(false);
            rig.refit(true);
            backup.restore();

            rig.startAgent().readmit().awaitWaitingOf(0, "public.boxes.colour was dropped and added again");
            rig.old.alter(again);

            assertThat(rig.awaitRoutes().verify().faults()).isEmpty();
            assertThat(rig.old.texts(ROWS)).contains("(1,0,)", "(2,0,blue)");
            assertThat(rig.next.getFirst().texts(ROWS)).isEqualTo(rig.old.texts(ROWS));
        }
    }

    @Test
    void norAtARestoreWhileThoseOfAnotherColumnComeBack() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter("ALTER TABLE boxes ADD colour text, ADD shade text");
            Database.Backup backup = rig.backUp(rig.old);
            Rig.served(rig.wrapped("UPDATE boxes SET colour = 'red', shade = 'dark' WHERE id = 1"));

            rig.restore(backup.writtenAtOnce("ALTER TABLE boxes DROP colour, ADD colour text"));

            assertThat(rig.old.texts(ROWS)).contains("(1,0,dark,)");
        }
    }

    @Test
    void aFreshCopyHasThem() throws SQLException {
        try (MoveRig rig = started()) {
            rig.old.alter(
                    "ALTER TABLE boxes ADD code text DEFAULT random(); ALTER TABLE parts ADD code text DEFAULT random()");
            Rig.served(rig.wrapped("UPDATE boxes SET code = 'written' WHERE id = 1"));
            var written = rig.old.texts(ROWS);

            rig.fill()
                    .restore(rig.backUpTablesAlone("boxes, parts").writtenAtOnce("DROP TABLE boxes, parts;" + TABLES));
            rig.old.alter("ALTER TABLE boxes ADD code text; ALTER TABLE parts ADD code text");

            assertThat(rig.amend().faults()).isEmpty();
            assertThat(rig.old.texts(ROWS)).isEqualTo(written);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, NOT NULL", "false, NOT NULL", "true, CHECK (VALUE IS NOT NULL)"})
    void aLostRowComesBackThoughItsColumnsDomainTakesNoNull(boolean inOld, String rule) throws SQLException {
        try (MoveRig rig = moving()) {
            Database store = inOld ? rig.old : rig.cutOver().next.getFirst();
            store.alter("CREATE DOMAIN hue AS text " + rule + ";" + ADD_AS_DJANGO_DOES.replace("text NOT NULL", "hue"));
            Database.Backup backup = rig.backUp(store);
            Rig.served(rig.wrapped(INSERT));
            var written = store.texts(ROWS);

            rig.restore(backup);

            assertThat(store.texts(ROWS)).isEqualTo(written);
            assertThatThrownBy(() -> store.alter("INSERT INTO boxes VALUES (5, 0)"))
                    .hasMessageContaining("domain hue");
        }
    }

    private static MoveRig moving() throws SQLException {
        return started().fill();
    }

    private static MoveRig started() throws SQLException {
        return new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"parts\": [\"box\"]}")).start();
    }
}
