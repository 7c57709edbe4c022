package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Keys that are equal, or in order, by something other than their text. */
class KeyEqualityTest {
    private static final String EXTENSIONS =
            "CREATE SCHEMA ext; GRANT USAGE ON SCHEMA ext TO PUBLIC; CREATE EXTENSION citext SCHEMA ext; CREATE EXTENSION ltree SCHEMA ext;";
    private static final List<String> NAMES = List.of("Ann", "bob", "Cy", "dee", "Ed", "flo");
    private static final List<String> NAMES_OTHERWISE = List.of("aNN", "BOB", "cy");

    /** The keys are in their own order, and the first three also have another spelling. */
    record Key(String setup, String type, List<String> keys, List<String> otherwise) {
        String schema() {
            return EXTENSIONS + setup + "CREATE TABLE items (id " + type + " PRIMARY KEY, code text);"
                    + Sql.lines(keys, key -> "INSERT INTO items VALUES ('" + key + "', 'old');");
        }

        @Override
        public String toString() {
            return type;
        }
    }

    static Stream<Key> keys() {
        return Stream.of(
                new Key("", "ext.citext", NAMES, NAMES_OTHERWISE),
                new Key(
                        "CREATE DOMAIN login AS ext.citext NOT NULL CHECK (length(VALUE::text) > 1);",
                        "login",
                        NAMES,
                        NAMES_OTHERWISE),
                new Key(
                        "CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);",
                        "text COLLATE loose",
                        NAMES,
                        NAMES_OTHERWISE),
                new Key("", "ext.ltree", List.of("a", "a.b", "a_a", "b", "b.a", "c"), List.of("a", "a.b", "a_a")),
                new Key("", "character(4)", List.of("a", "ab", "abc", "abcd", "b", "c"), List.of("a ", "ab  ", "abc ")),
                new Key("", "numeric", List.of("1.0", "2", "9.50", "10", "11.1", "100"), List.of("1.00", "2.0", "9.5")),
                new Key(
                        "",
                        "double precision",
                        List.of("-1.5", "0", "2", "10", "1e+100", "NaN"),
                        List.of("-1.50", "-0", "2e0")),
                new Key(
                        "",
                        "interval",
                        List.of("1 day", "2 days", "1 mon", "40 days", "2 mons", "1 year"),
                        List.of("24:00:00", "48:00:00", "30 days")));
    }

    static Stream<Arguments> migrations() {
        return keys().flatMap(key -> Stream.of(Way.values()).map(way -> Arguments.of(way, key)));
    }

    @ParameterizedTest
    @MethodSource("migrations")
    void everyRecordIsCarriedOnceHoweverItsKeyIsSpelled(Way way, Key key) throws Exception {
        try (Migrating run =
                way.adopt(key.schema(), CasesTest.replace("id", "id " + key.type() + " PRIMARY KEY, code varchar"))) {
            if (run instanceof Migrating.AcrossStores across) {
                across.rig().next.add(Database.newStore());
                run.next().alter(EXTENSIONS);
            }
            run.start();
            Rig.served(run.send(Kind.PATCH, key.otherwise().get(0), "{\"code\": \"patched\"}"));
            while (run.copyChunk(1)) {
                // Every key is a bound.
            }
            assertThat(run.newTexts(CasesTest.NEW_ROWS)).hasSize(6);
            assertAgree(run.fill());

            run.write("UPDATE items SET id = '%s' WHERE id::text = '%s'"
                    .formatted(key.otherwise().get(1), key.keys().get(1)));
            Rig.served(run.send(Kind.DELETE, key.otherwise().get(2), null));
            Rig.served(run.send(Kind.PUT, key.keys().get(2), "{\"code\": \"again\"}"));
            assertAgree(run.verify());

            run.cutOver();
            Rig.served(run.send(Kind.PUT, key.otherwise().get(2), "{\"code\": \"put\"}"));
            run.write("UPDATE goods SET id = '%s' WHERE code = 'patched'"
                    .formatted(key.otherwise().get(0)));
            assertAgree(run.verify());
            assertThat(run.contract().records().values())
                    .extracting(record -> record.replaceFirst(".*\"code\":\"(\\w+).*", "$1"))
                    .containsExactly("patched", "old", "put", "old", "old", "old");
        }
    }

    @ParameterizedTest
    @MethodSource("keys")
    void anIndexHasOneDocumentForARecordUnderTheRecordsOwnSpelling(Key key) throws Exception {
        try (Rig rig = new Rig(key.schema(), Json.MAPPER.readTree("{\"items\": [\"id\"]}")).adopt()) {
            Feed feed = Indexed.feed(rig);
            Map<String, String> index = new HashMap<>();
            send(
                    feed.documents(Indexed.LAYOUT, new Ranges.Range(1, null, null, 0, 1, Epoch.NONE), 10)
                            .entries(),
                    index);

            rig.patch(key.otherwise().get(0), "{\"code\": \"patched\"}");
            send(
                    feed.documents(
                                    Indexed.LAYOUT,
                                    List.of(List.of(key.otherwise().get(0))))
                            .entries(),
                    index);
            assertHolds(index, rig);
            rig.put(key.otherwise().get(0), "{\"code\": \"put\"}");
            assertThat(rig.database.texts("SELECT id::text FROM items WHERE code = 'put'"))
                    .containsExactly(key.keys().get(0));

            rig.database.write("UPDATE items SET id = '%s', code = 'respelled' WHERE id::text = '%s'"
                    .formatted(key.otherwise().get(1), key.keys().get(1)));
            rig.patch(key.keys().get(1), "{}");
            Rig.served(
                    rig.batch(rig.operation(Kind.DELETE, List.of(key.otherwise().get(2)), null)));
            send(
                    feed.documents(
                                    Indexed.LAYOUT,
                                    List.of(List.of(key.otherwise().get(2))))
                            .entries(),
                    index);
            assertThat(index).hasSize(5);
            rig.put(key.otherwise().get(2), "{\"code\": \"again\"}");
            feed.thin(Indexed.LAYOUT);
            for (List<Feed.Entry> taken = feed.take(Indexed.LAYOUT, 1);
                    !taken.isEmpty();
                    taken = feed.take(Indexed.LAYOUT, 1)) {
                send(taken, index);
                feed.clear(Indexed.LAYOUT, taken);
            }
            assertHolds(index, rig);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRowThatSpellsItsRecordsKeyInAnotherWayIsNamedAndNotRespelled(Way way) throws Exception {
        String schema = """
                CREATE TABLE items (id numeric PRIMARY KEY, code text); INSERT INTO items VALUES (1.0), (2.0), (3.0);
                CREATE TABLE parts (item numeric REFERENCES items, n integer, PRIMARY KEY (item, n)); INSERT INTO parts VALUES (1.0, 1), (2.00, 1)""";
        String plan = """
                dataset: {items: [id], parts: [item]}
                to:
                  keep: [items]
                  create: CREATE TABLE pieces (item numeric, n bigint, PRIMARY KEY (item, n))
                  tables: {pieces: {record_key: [item], rows: "SELECT id AS item, (p ->> 'n')::bigint AS n FROM record, jsonb_array_elements(parts) p"}}
                  record: SELECT id, code, (SELECT coalesce(jsonb_agg(jsonb_build_object('n', n) ORDER BY n), '[]') FROM pieces WHERE item = id) AS parts FROM items""";
        try (Migrating run = way.start(schema, plan).fill()) {
            Rig.served(run.send(Kind.PATCH, "2", "{\"code\": \"patched\"}"));
            assertThat(run.verify().faultyKeys("misfits"))
                    .singleElement()
                    .asString()
                    .startsWith("2.0");
            assertThat(run.old().texts("SELECT item FROM parts ORDER BY 1")).containsExactly("1.0", "2.00");
        }
    }

    private static void send(List<Feed.Entry> entries, Map<String, String> index) {
        entries.forEach(entry -> index.compute(entry.key().getFirst(), (_, _) -> entry.source()));
    }

    private static void assertHolds(Map<String, String> index, Rig rig) {
        Map<String, String> records = new HashMap<>();
        rig.records().forEach((key, record) -> records.put(key.getFirst(), record));
        assertThat(index).hasSize(6).isEqualTo(records);
    }

    private static void assertAgree(Migrating run) throws SQLException {
        assertThat(run.faultyKeys("differences")).isEmpty();
        assertThat(run.faultyKeys("misfits")).isEmpty();
        assertThat(run.newTexts(CasesTest.NEW_ROWS))
                .hasSize(6)
                .isEqualTo(run.old().texts(CasesTest.OLD_ROWS));
    }
}
