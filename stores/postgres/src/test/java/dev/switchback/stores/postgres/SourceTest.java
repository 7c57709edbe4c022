package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.Source.Change;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** A column or a table can take another's name in one transaction, which changes every record and leaves their fields as they were. */
class SourceTest {
    private static final String SCHEMA = """
            CREATE TYPE size AS (width integer, height integer);
            CREATE TABLE boxes (id integer PRIMARY KEY, size size, label text, note text, remark text, cents integer);
            CREATE TYPE grade AS ENUM ('poor', 'fair');
            CREATE TABLE lids (id integer PRIMARY KEY, colour text);
            INSERT INTO boxes VALUES (1, (2, 3), 'label', 'note', 'remark', 5);
            INSERT INTO lids VALUES (1, 'red')""";
    private static final String PARTITIONED = """
            CREATE TABLE boxes (id integer PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE early PARTITION OF boxes FOR VALUES FROM (0) TO (100)""";
    private static final IndexPlan PLAN =
            Indexed.plan("SELECT label, cents, size, lids, enum_last(NULL::grade) FROM record");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALL  | ALTER TABLE boxes DROP cents, ADD cents integer DEFAULT 500
            ALL  | ALTER TABLE boxes RENAME label TO spare; ALTER TABLE boxes RENAME note TO label; ALTER TABLE boxes RENAME spare TO note
            ALL  | ALTER TABLE lids DROP colour, ADD colour text
            ALL  | ALTER TYPE size DROP ATTRIBUTE height, ADD ATTRIBUTE height integer
            ALL  | CREATE TABLE tops (LIKE lids INCLUDING ALL); ALTER TABLE lids RENAME TO old_lids; ALTER TABLE tops RENAME TO lids
            ALL  | ALTER TYPE grade RENAME VALUE 'fair' TO 'good'
            ALL  | ALTER TYPE grade ADD VALUE 'good'
            NONE | ALTER TABLE boxes DROP remark, ADD remark text
            """)
    void whatTakesTheNameOfSomethingThatTheDocumentReadsChangesIt(Change change, String statement) throws SQLException {
        try (Rig rig = new Rig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"lids\": [\"id\"]}")).adopt()) {
            Source source = Indexed.feed(rig, PLAN.document()).source(Indexed.LAYOUT);
            source.look(PLAN).orElseThrow().keeper().keep(new Mark("history", List.of(0L)));
            assertThat(source.unchanged()).isTrue();

            rig.database.alter(statement);
            assertThat(source.unchanged()).isFalse();
            assertThat(source.look(PLAN).orElseThrow().change()).isEqualTo(change);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            ALTER TYPE grade RENAME VALUE 'fair' TO 'good'
            ALTER TYPE size ADD ATTRIBUTE depth integer
            ALTER TABLE lids ALTER colour TYPE text USING upper(colour)
            ALTER TABLE lids DISABLE TRIGGER USER
            ALTER TABLE ${state}.versions DISABLE TRIGGER USER
            UPDATE ${feed}.layouts SET source = source || jsonb_build_object('stale', true)
            DELETE FROM ${state}.boot
            """)
    void anAnswerThatIsRememberedEndsWithAnyChange(String statement) throws SQLException {
        try (Rig rig = new Rig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"lids\": [\"id\"]}")).adopt()) {
            Source source = Indexed.feed(rig, PLAN.document()).source(Indexed.LAYOUT);
            source.look(PLAN).orElseThrow().keeper().keep(new Mark("history", List.of(0L)));
            assertThat(List.of(source.unchanged(), source.unchanged())).containsOnly(true);

            rig.database.alter(rig.datasetShard().names().template().fill(statement));

            assertThat(List.of(source.unchanged(), source.unchanged())).containsOnly(false);
        }
    }

    /** Any rewrite stores a default that the rows had yet to hold, and so alters that column in the catalog. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NONE | VACUUM FULL boxes
            NONE | ALTER TABLE boxes ADD token uuid DEFAULT gen_random_uuid()
            ALL  | ALTER TABLE boxes ALTER badge TYPE integer USING badge + 1
            ALL  | ALTER TABLE boxes ALTER badge DROP DEFAULT, ALTER badge TYPE integer USING badge + 1
            """)
    void aRewriteThatOnlyStoresALazyDefaultChangesNothing(Change change, String statement) throws SQLException {
        IndexPlan plan = Indexed.plan("SELECT badge FROM record");
        String schema = SCHEMA + "; ALTER TABLE boxes ADD badge integer DEFAULT 7";
        try (Rig rig = new Rig(schema, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}")).adopt()) {
            Source source = Indexed.feed(rig, plan.document()).source(Indexed.LAYOUT);
            source.look(plan).orElseThrow().keeper().keep(new Mark("history", List.of(0L)));

            rig.database.alter(statement);
            assertThat(source.look(plan).orElseThrow().change()).isEqualTo(change);
        }
    }

    @ParameterizedTest
    @CsvSource({"boxes", "lids"})
    void soDoesAnotherExpressionOfAVirtualColumn(String table) throws SQLException {
        try (Rig rig = new Rig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"lids\": [\"id\"]}"))) {
            assumeTrue(rig.database.hasRelease(18));
            rig.database.alter("ALTER TABLE " + table + " ADD twice integer GENERATED ALWAYS AS (id * 2) VIRTUAL");
            Source source = Indexed.feed(rig.adopt(), PLAN.document()).source(Indexed.LAYOUT);
            source.look(PLAN).orElseThrow().keeper().keep(new Mark("history", List.of(0L)));
            assertThat(source.unchanged()).isTrue();

            rig.database.alter("ALTER TABLE " + table + " ALTER twice SET EXPRESSION AS (id * 3)");
            assertThat(source.unchanged()).isFalse();
            assertThat(source.look(PLAN).orElseThrow().change()).isEqualTo(Change.ALL);
            rig.followToOtherFields();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NONE | ALTER TABLE boxes ALTER cents TYPE bigint
            NONE | ALTER TABLE boxes ALTER remark TYPE varchar(20)
            NONE | ALTER TABLE lids ALTER colour TYPE varchar(20)
            ALL  | ALTER TABLE boxes ALTER cents TYPE numeric(9, 2)
            ALL  | ALTER TABLE lids ALTER colour TYPE char(9)
            """)
    void theContractOfARetypeChangesDocumentsUnlessItOnlyChangesAWidth(Change change, String alter)
            throws SQLException {
        assertThat(afterContractOf(PLAN, rig -> rig.draft(alter))).isEqualTo(change);
    }

    @ParameterizedTest
    @CsvSource({"ALL, to_hex(-cents)", "ALL, cents << 31", "NONE, cents * 2 > 7"})
    void aWideningChangesTheDocumentsThatShowTheWidth(Change change, String value) throws SQLException {
        IndexPlan index = Indexed.plan("SELECT to_hex(id), " + value + " AS value FROM record");
        assertThat(afterContractOf(index, rig -> rig.draft("ALTER TABLE boxes ALTER cents TYPE bigint")))
                .isEqualTo(change);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NONE |
            ALL  | SELECT id, size, coalesce(label, '') AS label, note, remark, cents, lids FROM record
            """)
    void theContractOfASplitChangesDocumentsOnlyIfItNormalizes(Change change, String normalize) throws SQLException {
        ObjectNode to = Json.MAPPER.readValue("""
                {"keep": ["boxes", "lids"], "drop_at_contract": ["boxes.label"],
                 "create": "CREATE TABLE labels (id integer PRIMARY KEY, label text)",
                 "tables": {"labels": {"record_key": ["id"], "rows": "SELECT id, label FROM record"}},
                 "record": "SELECT id, size, labels.label, note, remark, cents, (SELECT coalesce(jsonb_agg(to_jsonb(l) - 'id'), '[]') FROM lids l WHERE l.id = boxes.id) AS lids FROM boxes LEFT JOIN labels USING (id)"}
                """, ObjectNode.class);
        assertThat(afterContractOf(PLAN, _ -> Fixtures.plan(normalize == null ? to : to.put("normalize", normalize))))
                .isEqualTo(change);
    }

    /** A look from before the cutover is kept after the contract, as a slow agent would. */
    private static Change afterContractOf(IndexPlan index, Function<Rig, Plan> plan) throws SQLException {
        try (Rig rig = new Rig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"lids\": [\"id\"]}")).adopt()) {
            Source source = Indexed.feed(rig, index.document()).source(Indexed.LAYOUT);
            rig.expand(plan.apply(rig)).copy().verify();
            Source.Keeper early = source.look(index).orElseThrow().keeper();
            early.keep(new Mark("history", List.of(0L)));
            rig.cutOver().contract();
            early.keep(new Mark("history", List.of(0L)));
            return source.look(index).orElseThrow().change();
        }
    }

    @ParameterizedTest
    @CsvSource({"ALL, 150", "NONE, 50"})
    void aPartitionThatCameAndWentCountsIfDocumentsWereReadFromIt(Change change, int id) throws SQLException {
        IndexPlan plan = Indexed.plan("TABLE record");
        try (Rig rig = new Rig(PARTITIONED, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}")).adopt()) {
            Feed feed = Indexed.feed(rig);
            Source source = feed.source(Indexed.LAYOUT);
            Source.Keeper early = source.look(plan).orElseThrow().keeper();
            early.keep(new Mark("history", List.of(0L)));

            rig.database.alter("CREATE TABLE brief PARTITION OF boxes FOR VALUES FROM (100) TO (200)");
            rig.database.write("INSERT INTO boxes VALUES (" + id + ")");
            feed.clear(Indexed.LAYOUT, feed.take(Indexed.LAYOUT, 10));
            rig.database.alter("DROP TABLE brief");
            early.keep(new Mark("history", List.of(0L)));

            Source.State state = source.look(plan).orElseThrow();
            assertThat(state.change()).isEqualTo(change);
            state.keeper().keep(new Mark("history", List.of(0L)));
            assertThat(source.unchanged()).isTrue();
        }
    }

    @Test
    void aFunctionThatComesToReadATableStopsSearchesAndPuttingItBackIsNotEnough() throws SQLException {
        String pure = "CREATE OR REPLACE FUNCTION taxed(integer) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT $1'";
        IndexPlan plan = Indexed.plan("SELECT taxed(cents) FROM record");
        try (Rig rig = new Rig(
                        SCHEMA + "; CREATE TABLE rates (rate integer);" + pure,
                        Json.MAPPER.readTree("{\"boxes\": [\"id\"]}"))
                .adopt()) {
            Source source = Indexed.feed(rig, plan.document()).source(Indexed.LAYOUT);
            source.look(plan).orElseThrow().keeper().keep(new Mark("history", List.of(0L)));

            rig.database.alter(pure.replace("SELECT $1", "SELECT $1 * rate FROM public.rates"));
            assertThat(source.unchanged()).isFalse();
            assertThat(source.look(plan).orElseThrow().obstacle()).contains("reads table public.rates");

            rig.database.alter(pure);
            assertThat(source.unchanged()).isFalse();
            Source.State state = source.look(plan).orElseThrow();
            assertThat(state.change()).isEqualTo(Change.ALL);
            state.keeper().keep(new Mark("history", List.of(0L)));
            assertThat(source.unchanged()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"ALL, 150", "NONE, 50"})
    void aPartitionThatOurRoleReadsOnlyThroughItsTableIsFollowed(Change change, int id) throws SQLException {
        IndexPlan plan = Indexed.plan("TABLE record");
        try (Rig rig = new Rig(PARTITIONED, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}")).adopt()) {
            Feed feed = Indexed.feed(rig);
            Source source = feed.source(Indexed.LAYOUT);
            source.look(plan).orElseThrow().keeper().keep(new Mark("history", List.of(0L)));

            rig.database.alterAsSuperuser("CREATE TABLE late PARTITION OF boxes FOR VALUES FROM (100) TO (200)");
            rig.database.write("INSERT INTO boxes VALUES (" + id + ")");

            feed.clear(Indexed.LAYOUT, feed.take(Indexed.LAYOUT, 10));
            assertThat(source.look(plan).orElseThrow().change()).isEqualTo(change);
        }
    }
}
