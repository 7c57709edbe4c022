package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Every value of values.yaml through every step, beside a twin that gets the same writes by SQL and is never adopted. */
class ValuesTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"things\": [\"id\"], \"parts\": [\"thing\"]}");
    private static final String STAGED = Staging.schemaOf(Fixtures.DATASET);
    private static final String EXTENSIONS =
            "CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE EXTENSION ltree; CREATE EXTENSION cube";

    private Database twin;

    @BeforeEach
    void makeTwin() throws SQLException {
        twin = new Database(AwkwardValues.schema());
    }

    @AfterEach
    void close() throws SQLException {
        twin.close();
    }

    @Test
    void theTableHasEveryBuiltInType() throws SQLException {
        List<String> known = new ArrayList<>(AwkwardValues.FILE.get("types").propertyNames());
        AwkwardValues.FILE.get("bound_to_a_database").forEach(type -> known.add(type.asString()));
        assertThat(known).containsAll(twin.texts("""
                SELECT oid::regtype FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype IN ('b', 'r', 'm')
                  AND typname !~ '^_' AND typcategory <> 'Z' AND typname <> 'gtsvector'"""));
    }

    @Test
    void aMoveCarriesThemBothWays() throws SQLException {
        try (MoveRig rig = startMove()) {
            writeBoth(rig.old, AwkwardValues.turn(1) + "DELETE FROM things WHERE id = 1");
            assertThat(rig.fill().faults()).isEmpty();
            assertBothStores(rig);

            patch(rig.records(), (key, body) -> rig.send(Operation.Kind.PATCH, key, body), "before", "old");
            writeWrapped(rig, AwkwardValues.turn(2));
            rig.verify().cutOver();
            patch(rig.records(), (key, body) -> rig.send(Operation.Kind.PATCH, key, body), "old", "new");
            writeWrapped(rig, AwkwardValues.turn(3));
            assertThat(rig.rollBack().verify().faults()).isEmpty();

            rig.cutOver().contract();
            patch(rig.records(), (key, body) -> rig.send(Operation.Kind.PATCH, key, body), "new", "alone");
            assertLikeTwin(rig.next.getFirst(), "public");
        }
    }

    @Test
    void theyAreCopiedRepairedRefusedReadmittedAndAmended() throws SQLException {
        try (MoveRig rig = startMove()) {
            Database next = rig.next.getFirst();
            assertThat(rig.fill().faults()).isEmpty();
            assertBothStores(rig);

            next.alter(unseen("UPDATE parts SET raw = '{}' WHERE thing = 9;" + AwkwardValues.turn(1)));
            assertThat(rig.verify().faultyKeys("differences")).isNotEmpty();
            assertThat(rig.repair(RepairSource.AUTHORITY).faults()).isEmpty();
            assertBothStores(rig);

            writeBoth(rig.old, "ALTER TABLE parts ADD extra json; ALTER TABLE things ADD corner point");
            writeBoth(rig.old, "UPDATE parts SET extra = '{\"a\":1, \"a\":2}'; UPDATE things SET corner = '(-0,1)'");
            assertThat(rig.amend().faults()).isEmpty();
            assertBothStores(rig);

            rig.verify().cutOver();
            rig.old.alter("ALTER TABLE things ADD CHECK (name <> 'refused')");
            assertThat(rig.wrapped(AwkwardValues.turn(1) + "UPDATE things SET name = 'refused'")
                            .toString())
                    .contains("misfit");
            assertBothStores(rig);

            rig.forgetTheOldRun();
            rig.readmit().awaitRoutes();
            writeWrapped(rig, AwkwardValues.turn(4));
        }
    }

    @Test
    void aRetypeInOneStoreKeepsThem() throws SQLException {
        try (Rig rig = new Rig(AwkwardValues.schema(), TABLES).adopt()) {
            String alter =
                    "ALTER TABLE things ALTER id TYPE bigint; ALTER TABLE parts ALTER thing TYPE bigint, ALTER n TYPE bigint";
            rig.expand(rig.draft(alter)).copy().verify();
            assertThat(rig.mirror().faults()).isEmpty();
            assertLikeTwin(rig.database, STAGED);

            writeBoth(rig.database, AwkwardValues.turn(1));
            rig.cutOver();
            patch(
                    rig.records(),
                    (key, body) -> rig.batch(rig.operation(Operation.Kind.PATCH, List.of(key), body)),
                    "before",
                    "after");
            assertLikeTwin(rig.database, STAGED);
            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertLikeTwin(rig.contract().database, "public");
        }
    }

    @Test
    void aMoveThatReshapesTheRootCarriesTheTableThatItKeeps() throws SQLException {
        String plan = """
                dataset: {items: [id], parts: [item]}
                to:
                  keep: [parts]
                  create: CREATE TABLE goods (id integer PRIMARY KEY, notes json, size integer)
                  tables:
                    goods: {record_key: [id], rows: "SELECT id, notes, jsonb_array_length(parts) AS size FROM record"}
                  record: SELECT id, notes FROM goods""";
        String schema = """
                CREATE TABLE items (id integer PRIMARY KEY, notes json);
                CREATE TABLE parts (item integer, n integer, notes json, PRIMARY KEY (item, n));
                INSERT INTO items VALUES (1, '{"a":1}');
                INSERT INTO parts VALUES (1, 1, '{"a":"\\u0000"}'), (1, 2, 'null')""";
        try (Migrating run = Migrating.Way.MOVE.start(schema, plan)) {
            assertThat(run.fill().faultyKeys("misfits")).isEmpty();
            assertThat(run.newTexts("SELECT concat(size, ' ', p.notes) FROM goods, parts p ORDER BY n"))
                    .containsExactly("2 {\"a\":\"\\u0000\"}", "2 null");
        }
    }

    @Test
    void aMisfitKeepsThemThroughAnAmendment() throws SQLException {
        try (MoveRig rig = startMove()) {
            Database next = rig.next.getFirst();
            next.alter("ALTER TABLE things ADD CONSTRAINT few CHECK (id < 3)");
            rig.fill();
            writeBoth(rig.old, "ALTER TABLE parts ADD b text DEFAULT 'added'");
            rig.amend();

            // A readmit would send these to an old store that had lost them.
            rig.old.alter(
                    "SET timezone = 'UTC'; SET datestyle = 'ISO'; SET intervalstyle = 'postgres'; SET extra_float_digits = 1; SET bytea_output = 'hex'");
            SqlTemplate template = Names.of(Fixtures.DATASET).template();
            assertThat(next.texts(template.fill("SELECT record FROM ${move}.misfits ORDER BY k1")))
                    .isEqualTo(rig.old.texts(template.fill(
                            "SELECT unnest(${code}.load_old(${code}.keys_of('{3,4,5,6,7,8,9}')))::text")));
        }
    }

    @Test
    void anIndexIsShownThemAsJsonEvenOneThatAnEarlierReleaseMade() throws SQLException {
        try (Rig rig = new Rig(AwkwardValues.schema(), TABLES).adopt()) {
            Feed feed = Indexed.feed(rig);
            SqlTemplate template = Names.of(Fixtures.DATASET).template();
            rig.database.alter(rig.database
                    .texts(
                            template.fill(
                                    "SELECT replace(pg_get_functiondef('${feed}.documents_1'::regproc), 'load_shown', 'load_old')"))
                    .getFirst());
            rig.database.alter(template.fill("COMMENT ON SCHEMA ${code} IS NULL"));
            rig.follow();

            rig.database.write(AwkwardValues.turn(1));
            List<Feed.Entry> entries = feed.take(Indexed.LAYOUT, 100);
            assertThat(entries).hasSize(AwkwardValues.UNSENDABLE).allMatch(entry -> entry.source() != null);
            assertThat(entries.getLast().source()).contains("\"nul\": \"a\ufffdb\"");
        }
    }

    @Test
    void aPutGetsDefaultsThatJsonCannotTell() throws SQLException {
        String columns = "tags hstore DEFAULT 'a=>1', steps integer[] DEFAULT '[0:0]={1}', page xml DEFAULT '<a/>'";
        String schema = EXTENSIONS
                + "; CREATE TABLE things (id integer PRIMARY KEY, %s); CREATE TABLE parts (thing integer PRIMARY KEY, %1$s)"
                        .formatted(columns);
        try (Rig rig = new Rig(schema, TABLES).adopt()) {
            rig.put("1", "{\"parts\": [{}]}");
            assertThat(rig.database.texts(
                            "SELECT concat_ws(' ', tags, steps, page) FROM (TABLE things UNION ALL TABLE parts) t"))
                    .hasSize(2)
                    .containsOnly("\"a\"=>\"1\" [0:0]={1} <a/>");
        }
    }

    @Test
    void theCopyKeepsARecordThatTheNewStoreCannotReadYetAsAMisfit() throws SQLException {
        String schema = """
                CREATE TYPE mood AS ENUM ('calm');
                CREATE TABLE things (id integer PRIMARY KEY, mood mood);
                CREATE TABLE parts (thing integer PRIMARY KEY, moods mood[]);
                INSERT INTO things SELECT generate_series(1, 4), 'calm'; INSERT INTO parts SELECT id FROM things""";
        try (MoveRig rig = new MoveRig(schema, TABLES)) {
            rig.afterDesigning("ALTER TYPE mood ADD VALUE 'sad'; COMMIT; UPDATE things SET mood = 'sad' WHERE id = 1;"
                    + "UPDATE parts SET moods = '{sad}' WHERE thing = 3");
            assertThat(rig.start().fill().faultyKeys("misfits")).containsExactly("1", "3");
            assertThat(rig.next.getFirst().texts("SELECT record FROM switchbackmv_things.misfits"))
                    .allMatch(record -> record.contains("sad"));
            rig.amend().awaitNoFault();
            List<String> tables = List.of("things", "parts");
            assertThat(rig.newRows(tables)).isEqualTo(rig.old.rowsOf(tables));
        }
    }

    @Test
    void aPlanNamesADomainsCheckThatTheValuesBreak() throws SQLException {
        String schema = """
                CREATE DOMAIN grams AS integer;
                CREATE TABLE things (id integer PRIMARY KEY); CREATE TABLE parts (thing integer PRIMARY KEY, weight grams);
                INSERT INTO things VALUES (1); INSERT INTO parts VALUES (1, -1);
                ALTER DOMAIN grams ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID""";
        try (MoveRig rig = new MoveRig(schema, TABLES)) {
            assertThatThrownBy(rig::start).hasMessageContainingAll("grams", "positive", "drop the check");
        }
    }

    private static MoveRig startMove() throws SQLException {
        MoveRig rig = new MoveRig(AwkwardValues.schema(), TABLES);
        rig.next.add(Database.newStore());
        rig.next.getFirst().alter(EXTENSIONS);
        return rig.start();
    }

    /** Patches a field of each root, and then one of each row of its array, which a client must send back whole. */
    private void patch(
            Map<List<String>, String> records, BiFunction<String, String, DataReply> send, String was, String now)
            throws SQLException {
        records.forEach((key, record) -> {
            Rig.served(send.apply(key.getFirst(), "{\"name\": \"" + now + "\"}"));
            if (Integer.parseInt(key.getFirst()) != AwkwardValues.UNSENDABLE) {
                String parts = "{" + record.substring(record.indexOf("\"parts\":"));
                Rig.served(send.apply(key.getFirst(), parts.replace('"' + was + '"', '"' + now + '"')));
            }
        });
        twin.alter("UPDATE things SET name = '%s'; UPDATE parts SET label = '%1$s' WHERE thing <> %d"
                .formatted(now, AwkwardValues.UNSENDABLE));
    }

    private static String unseen(String sql) {
        return "ALTER TABLE things DISABLE TRIGGER USER; ALTER TABLE parts DISABLE TRIGGER USER;" + sql;
    }

    private void writeBoth(Database database, String sql) throws SQLException {
        twin.alter(sql);
        database.alter(sql);
    }

    private void writeWrapped(MoveRig rig, String sql) throws SQLException {
        assertBothStores(rig);
        twin.alter(sql);
        assertThat(rig.wrapped(sql)).isInstanceOf(DataReply.Served.class);
        assertBothStores(rig);
    }

    private void assertBothStores(MoveRig rig) throws SQLException {
        rig.newRows(List.of("things"));
        assertLikeTwin(rig.old, "public");
        assertLikeTwin(rig.next.getFirst(), "public");
    }

    private void assertLikeTwin(Database database, String schema) throws SQLException {
        Set<String> wanted = new HashSet<>(AwkwardValues.in(twin, "public"));
        List<String> held = AwkwardValues.in(database, schema);
        assertThat(held.stream().filter(value -> !wanted.contains(value))).isEmpty();
        assertThat(held.size()).isEqualTo(wanted.size());
    }
}
