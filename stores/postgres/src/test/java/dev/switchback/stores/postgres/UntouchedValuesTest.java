package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write costs by what it changes: it stores no large value again, and plans for no other row's partition. */
class UntouchedValuesTest {
    private static final String SCHEMA = """
            CREATE TABLE scans (id integer PRIMARY KEY, views integer, body text COLLATE "C", title varchar(40000), raw jsonb, pages text[]);
            INSERT INTO scans SELECT i, 0, v, v, to_jsonb(v), ARRAY[v]
            FROM generate_series(1, 2) i, (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n) large(v)""";
    private static final String TABLES = "{\"scans\": [\"id\"]}";

    @Test
    void inOneDatabase() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, Json.MAPPER.readTree(TABLES)).adopt()) {
            rig.expand(rig.draft("ALTER TABLE scans ALTER views TYPE bigint"))
                    .copy()
                    .verify();
            List<String> before = largeValues(rig.database);

            rig.patch("1", "{\"views\": 1}");
            rig.group(
                    rig.operation(Kind.PATCH, List.of("1"), "{\"views\": 2}"),
                    rig.operation(Kind.PATCH, List.of("2"), "{\"views\": 2}"));
            rig.database.write("UPDATE scans SET views = views + 1 WHERE id = 1");

            assertThat(largeValues(rig.database)).isEqualTo(before);
            assertThat(rig.patch("1", "{\"raw\": 1.10}").record()).contains("\"views\":3", "\"raw\":1.10");
            assertThat(rig.patch("1", "{\"raw\": 1.100}").record()).contains("\"raw\":1.100");
        }
    }

    @Test
    void inAMove() throws SQLException {
        try (MoveRig rig =
                new MoveRig(SCHEMA, Json.MAPPER.readTree(TABLES)).start().fill()) {
            List<String> inOld = largeValues(rig.old);
            List<String> inNew = largeValues(rig.next.getFirst());

            Rig.served(rig.send(Kind.PATCH, "1", "{\"views\": 1}"));
            Rig.served(rig.cutOver().send(Kind.PATCH, "1", "{\"views\": 2}"));

            assertThat(largeValues(rig.old)).isEqualTo(inOld);
            assertThat(largeValues(rig.next.getFirst())).isEqualTo(inNew);
        }
    }

    @Test
    void anUpdateLocksOnlyItsRowsPartitionForWriting() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TABLE scans (id integer PRIMARY KEY, views integer, locked text) PARTITION BY LIST (id);
                CREATE TABLE part_1 PARTITION OF scans FOR VALUES IN (1); CREATE TABLE part_2 PARTITION OF scans FOR VALUES IN (2);
                INSERT INTO scans VALUES (1, 0), (2, 0);
                CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  SELECT string_agg(DISTINCT relname::text, ' ') INTO NEW.locked FROM pg_locks JOIN pg_class c ON c.oid = relation
                  WHERE pid = pg_backend_pid() AND mode LIKE 'Row%' AND relname LIKE 'part__';
                  RETURN NEW;
                END $$;
                CREATE TRIGGER tell BEFORE UPDATE ON scans FOR EACH ROW EXECUTE FUNCTION tell()""", Json.MAPPER.readTree(TABLES)).adopt()) {
            assertThat(rig.patch("2", "{\"views\": 1}").record()).contains("\"locked\":\"part_2\"");
        }
    }

    @Test
    void aWriteWithNoConditionDoesNotAskWhetherTagsStand() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, Json.MAPPER.readTree(TABLES)).adopt()) {
            rig.database.alter(
                    rig.datasetShard()
                            .names()
                            .template()
                            .fill(
                                    "CREATE OR REPLACE FUNCTION ${code}.tags_stand() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END'"));

            Rig.served(rig.batch(
                    rig.operation(Kind.PATCH, List.of("1"), "{\"views\": 2}"),
                    rig.operation(Kind.DELETE, List.of("2"), null)));
        }
    }

    /** The bytes that each table of that name has for them. */
    private static List<String> largeValues(Database store) throws SQLException {
        List<String> sizes = store.texts(
                "SELECT pg_relation_size(reltoastrelid) FROM pg_class WHERE relname = 'scans' ORDER BY oid");
        assertThat(sizes).isNotEmpty().doesNotContain("0");
        return sizes;
    }
}
