package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.LadderTest.Write;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every form of write, drawn at random, ends as it does on an untouched twin, reaches the other layout, and raises the
 * version of each record that it changes, by which an index hears of it. The forms are those of forms/writes.sql, where
 * {@code @t} is the table, {@code @a} and {@code @b} are records, and {@code @n} and {@code @s} a row's number and state.
 */
class WriteFormsTest {
    private static final List<Write> FORMS = Write.in("forms/writes.sql");
    private static final List<String> STATES = List.of("open", "paid", "void");
    private static final String ROWS = "SELECT (owner, n, state, cents)::text FROM %s ORDER BY 1";
    private static final String CONTENT =
            "SELECT owner || ' ' || array_agg(s ORDER BY n, state)::text FROM slips s GROUP BY owner";
    private static final String VERSIONS = Names.of(Fixtures.DATASET)
            .template()
            .fill("SELECT concat_ws(' ', k1, epoch, counter) FROM ${state}.versions");
    private static final String RUNNERS = Fixtures.text("forms/runners.sql");
    private static final String PLAN = """
            dataset: {owners: [id], slips: [owner]}
            to:
              keep: [owners]
              create: |
                -- stubs
              tables: {stubs: {record_key: [owner], rows: 'SELECT r.id AS owner, s.* FROM record r, jsonb_to_recordset(r.slips) s(n integer, state text, cents integer)'}}
              record: |
                SELECT id, (SELECT coalesce(jsonb_agg(to_jsonb(s) - 'owner' ORDER BY n, state), '[]') FROM stubs s WHERE owner = o.id) AS slips
                FROM owners o
            """;

    private final Set<Write> effective = new HashSet<>();
    private Random random;
    private Database twin;

    enum Shape {
        PLAIN(";"),
        BY_STATE(" PARTITION BY LIST (state); CREATE TABLE @t_open PARTITION OF @t FOR VALUES IN ('open');"
                + " CREATE TABLE @t_rest PARTITION OF @t DEFAULT;"),
        NESTED(" PARTITION BY HASH (owner); CREATE TABLE @t_0 PARTITION OF @t FOR VALUES WITH (MODULUS 2, REMAINDER 0);"
                + " CREATE TABLE @t_rest PARTITION OF @t FOR VALUES WITH (MODULUS 2, REMAINDER 1) PARTITION BY LIST (state);"
                + " CREATE TABLE @t_open PARTITION OF @t_rest FOR VALUES IN ('open');"
                + " CREATE TABLE @t_shut PARTITION OF @t_rest DEFAULT;");

        private final String partitions;

        Shape(String partitions) {
            this.partitions = partitions;
        }

        String table(String name) {
            return ("CREATE TABLE @t (owner integer REFERENCES owners ON DELETE CASCADE ON UPDATE CASCADE, n integer,"
                            + " state text, cents integer, PRIMARY KEY (owner, n, state))" + partitions)
                    .replace("@t", name);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "SPLIT, PLAIN, 1",
        "SPLIT, BY_STATE, 2",
        "SPLIT, NESTED, 3",
        "MOVE, PLAIN, 4",
        "MOVE, BY_STATE, 5",
        "MOVE, NESTED, 6"
    })
    void noFormOfWriteGoesUnseen(Way way, Shape shape, long seed) throws SQLException {
        String schema = Fixtures.text("forms/schema.sql").replace("-- slips", shape.table("slips"));
        String plan = way == Way.SPLIT
                ? PLAN.replace("-- stubs", shape.table("stubs"))
                : "{dataset: {owners: [id], slips: [owner]}, to: {}}";
        String newTable = way == Way.SPLIT ? "stubs" : "slips";
        try (Migrating adopted = way.adopt(schema, plan);
                Database untouched = new Database(schema)) {
            random = new Random(seed);
            twin = untouched;
            twin.alter(RUNNERS);
            adopted.old().alter(RUNNERS);
            exercise(shape, adopted.old(), "slips", adopted.old()::write, () -> {});
            adopted.start().fill();
            if (way == Way.MOVE) {
                adopted.next().alter(RUNNERS);
            }
            Check mirrored = () -> {
                List<String> expected = twin.texts(ROWS.formatted("slips"));
                assertThat(adopted.newTexts(ROWS.formatted(newTable))).isEqualTo(expected);
                assertThat(adopted.old().texts(ROWS.formatted("slips"))).isEqualTo(expected);
            };
            exercise(shape, adopted.old(), "slips", adopted::write, mirrored);
            adopted.verify().cutOver();
            exercise(shape, adopted.next(), newTable, adopted::write, mirrored);
            assertThat(effective).containsAll(formsOf(shape));
        }
    }

    private interface Writer {
        void write(String sql) throws SQLException;
    }

    private interface Check {
        void run() throws SQLException;
    }

    private static List<Write> formsOf(Shape shape) {
        return FORMS.stream()
                .filter(form -> shape != Shape.PLAIN || !form.sql().contains("@t_"))
                .toList();
    }

    private void exercise(Shape shape, Database store, String table, Writer writer, Check mirrored)
            throws SQLException {
        List<Write> forms = new ArrayList<>(formsOf(shape));
        Collections.shuffle(forms, random);
        for (Write form : forms) {
            // Until it changes something, which a draw that finds no row or breaks a rule does not.
            for (int tries = 0; tries < 8; tries++) {
                Map<String, String> content = byRecord(twin, CONTENT);
                Map<String, String> versions = byRecord(store, VERSIONS);
                String sql = draw(form);
                assertThat(outcome(writer, sql.replace("@t", table)))
                        .as(sql)
                        .isEqualTo(outcome(twin::write, sql.replace("@t", "slips")));
                List<String> changed = differing(content, byRecord(twin, CONTENT));
                assertThat(differing(versions, byRecord(store, VERSIONS)))
                        .as(sql)
                        .containsAll(changed);
                if (!changed.isEmpty()) {
                    mirrored.run();
                    effective.add(form);
                    break;
                }
            }
        }
    }

    private String draw(Write form) {
        String sql = form.sql()
                .replace("@a", "" + (1 + random.nextInt(12)))
                .replace("@b", "" + (1 + random.nextInt(12)))
                .replace("@n", "" + (1 + random.nextInt(3)))
                .replace("@c", "" + (100 + random.nextInt(100_000)))
                .replace("@s", STATES.get(random.nextInt(STATES.size())));
        return switch (sql.startsWith("COPY") ? 0 : random.nextInt(6)) {
            case 1 -> "INSERT INTO to_run VALUES (" + Sql.literal(sql) + ")";
            case 2 -> "DO $do$ BEGIN " + sql + "; END $do$";
            case 3 -> "INSERT INTO @t SELECT 0, 0, '', 0 WHERE ran(" + Sql.literal(sql) + ") IS NULL";
            default -> sql;
        };
    }

    private static String outcome(Writer writer, String sql) {
        try {
            writer.write(sql);
            return "done";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static Map<String, String> byRecord(Database database, String query) throws SQLException {
        Map<String, String> values = new HashMap<>();
        database.texts(query).forEach(line -> values.put(line.split(" ", 2)[0], line));
        return values;
    }

    private static List<String> differing(Map<String, String> before, Map<String, String> after) {
        Set<String> records = new HashSet<>(before.keySet());
        records.addAll(after.keySet());
        records.removeIf(record -> before.getOrDefault(record, "").equals(after.get(record)));
        return List.copyOf(records);
    }
}
