package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.orders.MigrationOrders;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group of tables through a move, with a real agent. */
class GroupTest {
    static final String SHOP = """
            CREATE TYPE mood AS ENUM ('sad', 'glad');
            CREATE TABLE team (id serial PRIMARY KEY, name text UNIQUE, lead int);
            CREATE TABLE person (id int PRIMARY KEY, team int NOT NULL REFERENCES team ON DELETE CASCADE ON UPDATE CASCADE,
                                 mood mood, twice int GENERATED ALWAYS AS (id * 2) STORED);
            ALTER TABLE team ADD FOREIGN KEY (lead) REFERENCES person;
            CREATE INDEX ON person (team);
            GRANT USAGE ON SEQUENCE team_id_seq TO PUBLIC;
            CREATE TABLE history (what text, mood mood);
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN INSERT INTO history VALUES (TG_OP, NEW.mood); RETURN NULL; END $$;
            CREATE TRIGGER note AFTER INSERT OR UPDATE ON person FOR EACH ROW EXECUTE FUNCTION note();
            CREATE TABLE sale (id int, day date, amount numeric, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE sale_early PARTITION OF sale FOR VALUES FROM (MINVALUE) TO ('2025-01-01');
            CREATE TABLE sale_late PARTITION OF sale DEFAULT;
            CREATE TABLE unused (id int PRIMARY KEY);
            INSERT INTO team (name) SELECT 'team ' || n FROM generate_series(1, 5) n;
            INSERT INTO person SELECT n, n % 5 + 1, 'sad' FROM generate_series(1, 50) n;
            INSERT INTO sale SELECT n, date '2024-12-01' + n % 60, n FROM generate_series(1, 3000) n""";

    @Test
    void nullsInATableWithNoKeyDoNotStopContract() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("CREATE TABLE log (what text); INSERT INTO log VALUES (NULL), (NULL)")) {
            rig.start().fill().cutOver().contract();
            assertThat(rig.next.getFirst().texts("SELECT count(*) FROM log")).containsExactly("2");
        }
    }

    @Test
    void keepsEveryWriteThroughCutoverRollbackAndContract() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start()) {
            served(rig, "UPDATE person SET mood = 'glad' WHERE id < 5; DELETE FROM sale WHERE id > 2990");
            rig.fill();
            served(rig, "DELETE FROM team WHERE id = 5; INSERT INTO unused VALUES (1)");
            assertEqual(rig);

            rig.cutOver();
            for (String sql : List.of(
                    "WITH t AS (INSERT INTO team (name, lead) VALUES ('ring', 100) RETURNING id) INSERT INTO person SELECT 100, id FROM t",
                    "UPDATE team SET id = 44 WHERE id = 4",
                    "DELETE FROM team WHERE id = 3",
                    "UPDATE team SET name = 'x' WHERE id = 1; UPDATE team SET name = 'team 1' WHERE id = 2; UPDATE team SET name = 'team 2' WHERE id = 1",
                    "DELETE FROM history WHERE ctid = (SELECT min(ctid) FROM history WHERE what = 'INSERT')",
                    "UPDATE history SET mood = NULL WHERE mood = 'glad'",
                    "UPDATE sale SET day = day + 45 WHERE id < 10; DELETE FROM sale_early WHERE id = 10",
                    "MERGE INTO sale USING (SELECT 11) s(id) ON s.id = sale.id WHEN MATCHED THEN UPDATE SET day = 'infinity'")) {
                served(rig, sql);
                assertEqual(rig);
            }
            rig.rollBack();
            served(rig, "INSERT INTO person VALUES (101, 1, 'sad')");
            assertThat(rig.verify().faults()).isEmpty();

            List<String> tables = rig.old.tables();
            List<String> rows = rig.old.rowsOf(tables);
            rig.cutOver().contract();
            assertThat(rig.next.getFirst().rowsOf(tables)).containsExactlyInAnyOrderElementsOf(rows);
            assertThat(
                            rig.next
                                    .getFirst()
                                    .texts(
                                            "SELECT conname FROM pg_constraint WHERE contype = 'f' AND connamespace = 'public'::regnamespace"))
                    .containsExactlyInAnyOrder("person_team_fkey", "team_lead_fkey");
            assertThat(rig.next.getFirst().texts("SELECT indexname FROM pg_indexes WHERE tablename = 'history'"))
                    .isEmpty();
        }
    }

    @Test
    void whatBreaksAForeignKeyIsRefused() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start().fill().cutOver()) {
            assertThatThrownBy(() -> rig.wrapped("INSERT INTO unused VALUES (1); INSERT INTO person VALUES (99, 99)"))
                    .hasFieldOrPropertyWithValue("SQLState", "23503");
            assertThat(rig.newRows(List.of("unused"))).isEmpty();
            assertEqual(rig);
        }
    }

    /** A range of keys that missed a row would lose it, and verification would miss it too. */
    @Test
    void keysOfEveryKindSortAsTheirTablesIndexesDo() throws SQLException {
        String schema = """
                CREATE TYPE mood AS ENUM ('sad', 'glad');
                CREATE SCHEMA "Odd.%s";
                GRANT USAGE ON SCHEMA "Odd.%s" TO PUBLIC;
                CREATE TABLE "Odd.%s"."a ""b" ("k%" text PRIMARY KEY, k xml, t money, r int[]);
                INSERT INTO "Odd.%s"."a ""b" SELECT v, '<?xml version="1.0"?><a/>', 1.5, '[0:1]={1,2}'
                  FROM unnest(ARRAY['', 'a', 'B', 'a b', '"', ')"(', E'\\\\', 'é', 'null']) v;
                GRANT ALL ON "Odd.%s"."a ""b" TO PUBLIC;
                CREATE TABLE numbers (k numeric PRIMARY KEY);
                INSERT INTO numbers SELECT unnest('{-Infinity, -10, -9.5, 0, 1.10, 9, 10, Infinity, NaN}'::numeric[]);
                CREATE TABLE times (k timestamptz, b boolean, c char(3), PRIMARY KEY (k, b, c));
                INSERT INTO times SELECT k, b, c FROM unnest('{-infinity, 0044-03-15 BC, 2024-01-01 00:00:00.000001+02, 2024-01-01, 12024-01-01, infinity}'::timestamptz[]) k,
                  unnest('{t, f}'::boolean[]) b, unnest('{a, ab}'::text[]) c;
                CREATE TABLE ids (k uuid NOT NULL UNIQUE);
                INSERT INTO ids SELECT md5(n::text)::uuid FROM generate_series(1, 20) n;
                CREATE TABLE bytes (k bytea, c text COLLATE "C", m mood, PRIMARY KEY (k, c, m));
                INSERT INTO bytes SELECT sha224(n::text::bytea), n, m FROM generate_series(1, 9) n, unnest(enum_range(NULL::mood)) m;
                CREATE TABLE moods (k mood PRIMARY KEY);
                INSERT INTO moods VALUES ('sad'), ('glad');
                CREATE TABLE loose (n numeric, j json) PARTITION BY HASH (n);
                CREATE TABLE loose_0 PARTITION OF loose FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE loose_1 PARTITION OF loose FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                INSERT INTO loose VALUES (1.0, '{ }'), (1.00, '{ }'), (1.0, '{ }'), (2, '{}'), (3, '1'), (NULL, NULL), (NULL, NULL)""";
        try (MoveRig rig = MoveRig.ofGroup(schema).start().fill()) {
            assertThat(rig.faults()).isEmpty();
            assertEqual(rig);
            String between = "switchbackfn_" + Fixtures.DATASET + ".keys_between";
            assertThat(rig.old.texts("""
                    WITH RECURSIVE walk(key) AS (
                      SELECT (%1$s(NULL, NULL, 1))[1] UNION ALL SELECT (%1$s(key, NULL, 1))[1] FROM walk WHERE (key).k1 IS NOT NULL)
                    SELECT key FROM walk WHERE (key).k1 IS NOT NULL LIMIT 1000""".formatted(between)))
                    .hasSize(86)
                    .isEqualTo(rig.old.texts("SELECT unnest(" + between + "(NULL, NULL, NULL)) ORDER BY 1"));

            rig.cutOver();
            for (String table : rig.old.tables()) {
                served(rig, "DELETE FROM %1$s WHERE ctid = (SELECT min(ctid) FROM %1$s)".formatted(table));
            }
            served(rig, "UPDATE numbers SET k = 1.1000 WHERE k = 1.1");
            assertEqual(rig);
        }
    }

    @Test
    void verificationFindsAndRepairsEachKindOfDifference() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start().fill()) {
            rig.next.getFirst().alter("""
                    BEGIN; SET LOCAL switchback.storing = 0;
                    UPDATE sale SET amount = 0 WHERE id = 7; INSERT INTO unused VALUES (3);
                    DELETE FROM person WHERE id = 2; INSERT INTO history VALUES ('INSERT', 'sad'); COMMIT""");

            assertThat(rig.verify().faultyKeys("differences"))
                    .hasSize(4)
                    .contains("public.person/[2]", "public.unused/[3]");
            assertThat(rig.repair(MigrationOrders.RepairSource.OLD).faults()).isEmpty();
            assertEqual(rig);
        }
    }

    @Test
    void anOldStoreOnAnEarlierDiskIsGivenWhatItLacks() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP)) {
            Database.Backup beforeTheMove = rig.backUp(rig.old);
            rig.start().fill().cutOver();
            served(rig, "WITH t AS (INSERT INTO team VALUES (9, 'ring', 100)) INSERT INTO person VALUES (100, 9)");
            served(rig, "DELETE FROM team WHERE id = 3");
            List<String> rows = rig.old.rowsOf(rig.old.tables());

            rig.restore(beforeTheMove);

            assertThat(rig.old.rowsOf(rig.old.tables())).isEqualTo(rows);
            assertEqual(rig);
        }
    }

    @Test
    void aDetachedStoreCatchesUpAfterTombstonesWereCollected() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start().fill()) {
            served(rig, "DELETE FROM sale WHERE id < 5");
            rig.awaitMark().sweep().sweep().detach();
            rig.old.write("DELETE FROM team WHERE id = 3; INSERT INTO person VALUES (100, 1)");

            assertThat(rig.attachAgain().fill().faults()).isEmpty();
            assertEqual(rig);
        }
    }

    @Test
    void aMoveThatIsRemovedLeavesNothingBehind() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP)) {
            String indexes = "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1";
            List<String> before = rig.old.texts(indexes);
            rig.start().fill();
            assertThat(rig.old.texts(indexes)).hasSize(before.size() + 1);

            rig.remove();

            assertThat(rig.old.texts(indexes)).isEqualTo(before);
        }
    }

    /** A group lacks the record API's functions, and the server misses one only when it is called. */
    @Test
    void everyFunctionThatItsFunctionsCallIsThere() throws SQLException {
        String missing = """
                SELECT DISTINCT proname || ' calls ' || called[1]
                FROM pg_proc, regexp_matches(pg_get_functiondef(oid), '("?switchbackfn_\\w+"?\\.\\w+)\\(', 'g') called
                WHERE pronamespace::regnamespace::text LIKE 'switchback%' AND prokind = 'f'
                  -- Only the record API reaches these callers, and amend makes those callees.
                  AND proname !~ '^(warm_|park$)' AND called[1] NOT LIKE '%owed%'
                  AND NOT EXISTS (SELECT FROM pg_proc f WHERE f.proname = split_part(called[1], '.', 2))""";
        try (MoveRig rig = MoveRig.ofGroup(SHOP, "team", "person", "history", "sale")) {
            assertThat(rig.old.texts(missing)).isEmpty();
            rig.start();
            assertThat(rig.old.texts(missing)).isEmpty();
            assertThat(rig.next.getFirst().texts(missing)).isEmpty();
            assertThat(rig.old.texts("SELECT switchbackfn_" + Fixtures.DATASET + ".holds_transactions(0)"))
                    .containsExactly("f");
            assertThat(rig.next.getFirst().tables()).hasSize(6).doesNotContain("public.unused");
        }
    }

    static void served(MoveRig rig, String sql) throws SQLException {
        assertThat(rig.wrapped(sql)).as(sql).isInstanceOf(DataReply.Served.class);
    }

    static void assertEqual(MoveRig rig) throws SQLException {
        List<String> tables = rig.old.tables();
        assertThat(rig.next.getFirst().rowsOf(tables).stream().sorted().toList())
                .isEqualTo(rig.old.rowsOf(tables).stream().sorted().toList());
    }
}
