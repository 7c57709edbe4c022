package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Schemas and data with which other migration tools have failed, within one store and in a move. */
class CasesTest {
    static final String ITEMS = """
            CREATE TABLE items (id serial PRIMARY KEY, code text);
            GRANT USAGE ON items_id_seq TO application;
            INSERT INTO items (code) SELECT 'c' || i FROM generate_series(1, 6) i;""";
    static final String TO_GOODS =
            replace("id", "id bigint PRIMARY KEY DEFAULT nextval('items_id_seq'), code text UNIQUE");
    static final String OLD_ROWS = "SELECT t::text FROM items t ORDER BY t";
    static final String NEW_ROWS = "SELECT t::text FROM goods t ORDER BY t";

    /** A plan that replaces {@code items} by {@code goods}, with these columns. */
    static String replace(String key, String columns) {
        return """
                dataset: {items: [%s]}
                to:
                  create: |
                    CREATE TABLE goods (%s)
                  tables: {goods: {record_key: [%1$s]}}
                  record: TABLE goods""".formatted(key, columns);
    }

    static void assertLayoutsAgree(Migrating run) throws SQLException {
        assertThat(run.newTexts(NEW_ROWS)).isEqualTo(run.old().texts(OLD_ROWS));
    }

    @ParameterizedTest
    @EnumSource
    void textKeysUnderAnIcuCollationAreCopiedAndVerifiedOneAtATime(Way way) throws SQLException {
        String columns = "id text COLLATE \"und-x-icu\" PRIMARY KEY, code text";
        try (Migrating run = way.start(
                "CREATE TABLE items (" + columns
                        + "); INSERT INTO items SELECT unnest('{a, B, é, \"a b\", 😀, Z, \"\", e\u0301, ｚ}'::text[])",
                replace("id", columns))) {
            for (int copied = 1; copied <= 9; copied++) {
                run.copyChunk(1);
                assertThat(run.newTexts(NEW_ROWS)).hasSize(copied);
            }
            assertLayoutsAgree(run.fill());
            assertThat(run.faultyKeys("differences")).isEmpty();

            tamper(run, "UPDATE goods SET code = 'wrong'");
            assertThat(run.verify().faultyKeys("differences"))
                    .containsExactlyInAnyOrderElementsOf(run.old().texts("SELECT id FROM items"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aWrongRowAmongKeysThatShareTheirFirstColumnIsFound(Way way) throws SQLException {
        String columns = "shop uuid, id integer, code text, PRIMARY KEY (shop, id)";
        String shop = "00000000-0000-0000-0000-00000000000a";
        try (Migrating run = way.start(
                "CREATE TABLE items (%s); INSERT INTO items SELECT '%s', generate_series(1, 4)"
                        .formatted(columns, shop),
                replace("shop, id", columns))) {
            while (run.copyChunk(1)) {
                // Every bound falls inside the one shop.
            }
            assertLayoutsAgree(run.fill());
            tamper(run, "UPDATE goods SET code = 'wrong' WHERE id = 2");
            assertThat(run.verify().faultyKeys("differences")).containsExactly(shop + "/2");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aKeyMayChangeToEitherSideOfTheCopy(Way way) throws SQLException {
        try (Migrating run = way.start(ITEMS + "UPDATE items SET id = id * 10", TO_GOODS)) {
            run.copyChunk(3);
            run.write("UPDATE items SET id = 15 WHERE id = 50; UPDATE items SET id = 55 WHERE id = 20");
            assertLayoutsAgree(run.fill());
            assertThat(run.newTexts(NEW_ROWS))
                    .containsExactly("(10,c1)", "(15,c5)", "(30,c3)", "(40,c4)", "(55,c2)", "(60,c6)");
        }
    }

    @ParameterizedTest
    @EnumSource
    void duplicatesUnderANewUniqueRuleAreNamedAndALaterOneIsNotAcknowledged(Way way) throws SQLException {
        try (Migrating run = way.start(ITEMS + "UPDATE items SET code = 'c2' WHERE id = 5", TO_GOODS)) {
            assertThat(run.fill().faultyKeys("misfits")).containsExactly("5");
            assertThat(run.records()).hasSize(6);

            run.write("UPDATE items SET code = 'c5' WHERE id = 5");
            run.verify().cutOver();
            assertThatThrownBy(() -> run.write("INSERT INTO goods VALUES (7, 'c1')"))
                    .hasMessageContaining("goods_code_key");
            assertLayoutsAgree(run);
            assertThat(run.records()).hasSize(6);
        }
    }

    @ParameterizedTest
    @EnumSource
    void numbersStayExactInColumnsAndDocuments(Way way) throws SQLException {
        String columns = "id bigint PRIMARY KEY, tenth float8, price numeric, long numeric, document jsonb";
        String fields = "\"tenth\":0.1,\"price\":1.10,\"long\":123456789012345678901234567890.5,"
                + "\"document\":[9007199254740993, 0.1, 1.10, 123456789012345678901234567890.5]}";
        try (Migrating run = way.adopt("CREATE TABLE items (" + columns + ")", replace("id", columns))) {
            Rig.served(run.send(Kind.PUT, "9007199254740993", "{" + fields));
            run.start().fill();
            Rig.served(run.send(Kind.PUT, "9007199254740995", "{" + fields));
            Rig.served(run.cutOver().send(Kind.PUT, "9007199254740997", "{" + fields));

            assertLayoutsAgree(run);
            assertThat(run.records())
                    .hasSize(3)
                    .allSatisfy(
                            (key, record) -> assertThat(record).isEqualTo("{\"id\":" + key.getFirst() + "," + fields));
        }
    }

    /** In New York, 01:30 comes twice on that day. */
    @ParameterizedTest
    @EnumSource
    void microsecondsAndAnAmbiguousHourStayExactInEveryZone(Way way) throws SQLException {
        String columns = "id integer PRIMARY KEY, at timestamptz, wall timestamp, span interval";
        String insert = "SET LOCAL timezone = '%s'; INSERT INTO %s VALUES (%d, '2026-11-01 01:30:00.000001%s',"
                + " '2026-03-08 02:30:00.999999', '1 mon -1 day 0.000001 s')";
        String exact = "SELECT concat_ws(' ', extract(epoch FROM at), extract(epoch FROM wall),"
                + " extract(day FROM span), extract(microseconds FROM span)) FROM %s ORDER BY id";
        try (Migrating run = way.adopt("CREATE TABLE items (" + columns + ")", replace("id", columns))) {
            run.old().write(insert.formatted("America/New_York", "items", 1, "-04"));
            run.start().fill().write(insert.formatted("America/New_York", "items", 2, "-05"));
            run.cutOver().write(insert.formatted("Australia/Lord_Howe", "goods", 3, "-04"));
            Rig.served(run.send(Kind.PUT, "4", run.records().get(List.of("2")).replace("\"id\":2", "\"id\":4")));

            String first = "1793511000.000001 1772937000.999999 -1 1";
            String second = "1793514600.000001 1772937000.999999 -1 1";
            assertThat(run.newTexts(exact.formatted("goods"))).containsExactly(first, second, first, second);
            assertThat(run.old().texts(exact.formatted("items"))).containsExactly(first, second, first, second);
        }
    }

    @ParameterizedTest
    @EnumSource
    void identityKeysAndGeneratedColumnsAreCopiedAndMirrored(Way way) throws SQLException {
        String columns = "id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code text,"
                + " loud text GENERATED ALWAYS AS (upper(code)) STORED";
        String plan = """
                dataset: {items: [id]}
                to:
                  keep: [items]
                  drop_at_contract: [items.extra]
                  create: CREATE TABLE goods (id integer PRIMARY KEY, extra text, size integer GENERATED ALWAYS AS (length(extra)) STORED)
                  tables: {goods: {record_key: [id], rows: 'SELECT id, extra FROM record WHERE extra IS NOT NULL'}}
                  record: SELECT id, code, loud, goods.extra FROM items LEFT JOIN goods USING (id)""";
        try (Migrating run = way.start(
                "CREATE TABLE items (" + columns + ", extra text); INSERT INTO items (code, extra) VALUES ('a', 'x')",
                plan)) {
            run.fill().write("INSERT INTO items (code, extra) VALUES ('b', 'xx')");
            run.cutOver()
                    .write("INSERT INTO items (code) VALUES ('c'); INSERT INTO goods SELECT max(id), 'xxx' FROM items");
            assertThat(run.newTexts("SELECT loud || size FROM items JOIN goods USING (id) ORDER BY id"))
                    .containsExactly("A1", "B2", "C3");
            assertThat(run.old().texts("SELECT loud || extra FROM items ORDER BY id"))
                    .containsExactly("Ax", "Bxx", "Cxxx");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLargeValueIsUnchangedWhileAnotherColumnChanges(Way way) throws SQLException {
        String columns = "id integer PRIMARY KEY, code text, body text, scan bytea";
        String digest = "SELECT md5(body) || md5(scan) FROM %s ORDER BY id";
        try (Migrating run = way.start("""
                CREATE TABLE items (%s);
                INSERT INTO items SELECT size, 'a', body, decode(body, 'hex')
                FROM unnest('{320, 200000}'::integer[]) size, LATERAL (SELECT string_agg(md5(i::text), '') FROM generate_series(1, size) i) b(body)
                """.formatted(columns), replace("id", columns))) {
            List<String> before = run.old().texts(digest.formatted("items"));
            run.copyChunk(1);
            run.write("UPDATE items SET code = 'b'");
            run.fill().cutOver().write("UPDATE goods SET code = 'c'");
            Rig.served(run.send(Kind.PATCH, "320", "{\"code\": \"d\"}"));

            assertThat(run.newTexts(digest.formatted("goods"))).isEqualTo(before);
            assertThat(run.old().texts(digest.formatted("items"))).isEqualTo(before);
            assertThat(run.old().texts("SELECT code FROM items ORDER BY id")).containsExactly("d", "c");
        }
    }

    @ParameterizedTest
    @EnumSource
    void noDefaultIdIsUsedTwiceAcrossCutoverAndRollback(Way way) throws SQLException {
        try (Migrating run = way.start(ITEMS, TO_GOODS).fill()) {
            run.write("INSERT INTO items (code) VALUES ('before')");
            run.cutOver().write("INSERT INTO goods (code) VALUES ('cut over')");
            run.rollBack().write("INSERT INTO items (code) VALUES ('rolled back')");
            run.cutOver().write("INSERT INTO goods (code) VALUES ('again')");
            assertLayoutsAgree(run);
            assertThat(run.records()).hasSize(10);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aCascadeIsMirroredAndTruncateIsRefused(Way way) throws SQLException {
        String shops = """
                CREATE TABLE shops (id integer PRIMARY KEY); INSERT INTO shops VALUES (1), (2);
                CREATE TABLE items (id integer PRIMARY KEY, shop integer REFERENCES shops ON DELETE CASCADE);
                INSERT INTO items VALUES (1, 1), (2, 1), (3, 2)""";
        try (Migrating run = way.start(shops, replace("id", "id bigint PRIMARY KEY, shop integer"))
                .fill()) {
            run.write("DELETE FROM shops WHERE id = 1");
            assertThat(run.newTexts(NEW_ROWS)).containsExactly("(3,2)");
            for (String truncate : List.of("TRUNCATE items", "TRUNCATE shops CASCADE")) {
                assertThatThrownBy(() -> run.write(truncate)).hasMessageContaining("cannot be truncated");
            }
            assertThatThrownBy(() -> run.cutOver().write("TRUNCATE goods")).hasMessageContaining("cannot be truncated");
            assertLayoutsAgree(run);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aKeyOrViewThatPointsAtAnOldTableIsNamedAndNothingIsDropped(Way way) throws SQLException {
        String dependents =
                "CREATE TABLE carts (item integer REFERENCES items); CREATE VIEW codes AS SELECT code FROM items;";
        try (Migrating run = way.start(ITEMS + dependents, TO_GOODS).fill().cutOver()) {
            switch (run) {
                case Migrating.InOneStore split ->
                    assertThatThrownBy(split::contract).hasMessageContainingAll("carts_item_fkey", "view codes");
                case Migrating.AcrossStores move ->
                    move.rig().commitContract().awaitWaiting("constraint carts_item_fkey on table carts; view codes");
            }
            run.old().alter("SET switchback.stale_reads = on");
            assertThat(run.old().texts("TABLE codes")).hasSize(6);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aNewTableWithNoKeyIsRefused(Way way) throws SQLException {
        try (Migrating run = way.adopt(ITEMS, replace("id", "id bigint, code text"))) {
            assertThatThrownBy(run::start)
                    .hasMessageContaining("no table of the layout has exactly one row for each record");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aValueThatFitsOnlyTheNewLayoutWaitsForContract(Way way) throws SQLException {
        try (Migrating run = way.start(ITEMS, TO_GOODS).fill().cutOver()) {
            String wide = "INSERT INTO goods VALUES (2147483648, 'wide')";
            assertThatThrownBy(() -> run.write(wide)).isInstanceOf(SQLException.class);
            assertLayoutsAgree(run);

            run.verify().contract().next().write(wide);
            assertThat(run.records()).containsKey(List.of("2147483648"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRecordThatTheMappingRejectsIsNamedAndStopsNoOther(Way way) throws SQLException {
        String plan = """
                dataset: {items: [id]}
                to:
                  create: CREATE TABLE goods (id bigint PRIMARY KEY, number integer)
                  tables: {goods: {record_key: [id], rows: 'SELECT id, substr(code, 2)::integer AS number FROM record'}}
                  record: SELECT id, 'c' || number AS code FROM goods""";
        try (Migrating run = way.start(ITEMS + "UPDATE items SET code = 'none' WHERE id = 3", plan)) {
            run.write("UPDATE items SET code = code || '0' WHERE id IN (3, 4)");
            assertThat(run.fill().faultyKeys("misfits")).containsExactly("3");
            assertThat(run.newTexts(NEW_ROWS)).containsExactly("(1,1)", "(2,2)", "(4,40)", "(5,5)", "(6,6)");
        }
    }

    /** Writes the new layout past our triggers. */
    private static void tamper(Migrating run, String sql) throws SQLException {
        run.next().alter("BEGIN; SET LOCAL switchback.storing = 0; " + sql + "; COMMIT");
    }
}
