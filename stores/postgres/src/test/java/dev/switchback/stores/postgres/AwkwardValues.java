package dev.switchback.stores.postgres;

import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The tables {@code things} and {@code parts}, each with every type and value of values.yaml. */
final class AwkwardValues {
    static final JsonNode FILE = Fixtures.yaml("values.yaml");

    /** More than any type has values, so that each column also has a NULL. */
    static final int RECORDS = 8;

    /** The record after those, which holds what no client can send. */
    static final int UNSENDABLE = RECORDS + 1;

    private static final List<String> TYPES = List.copyOf(FILE.get("types").propertyNames());

    private AwkwardValues() {}

    static String schema() {
        String columns = Sql.each(", ", TYPES.size(), i -> "c%d %s, a%1$d %2$s[]".formatted(i, TYPES.get(i)));
        return FILE.get("setup").asString()
                + """
                CREATE TABLE things (id integer PRIMARY KEY, name text, raw json, %s);
                CREATE TABLE parts (
                  thing integer REFERENCES things ON DELETE CASCADE, n integer, label text, raw json, %1$s, PRIMARY KEY (thing, n));
                INSERT INTO things (id) SELECT generate_series(1, %d);
                INSERT INTO parts (thing, n, label) SELECT id, n, 'before' FROM things, generate_series(1, 2) n;
                UPDATE things SET raw = %s WHERE id = %2$d;
                UPDATE parts SET raw = %3$s WHERE thing = %2$d;
                """.formatted(
                                columns,
                                UNSENDABLE,
                                Sql.literal(FILE.get("only_as_json").asString()))
                + turn(0);
    }

    /** Statements that give each record the values of the one so many places on. Neighbours are often equal to = or as JSON. */
    static String turn(int places) {
        return Sql.lines(IntStream.rangeClosed(1, UNSENDABLE).boxed().toList(), id -> {
            String assignments = Sql.each(", ", TYPES.size(), i -> assign(i, (id + places) % RECORDS));
            return "UPDATE things SET %s WHERE id = %d; UPDATE parts SET %1$s WHERE thing = %2$d AND n = 1;"
                    .formatted(assignments, id);
        });
    }

    private static String assign(int column, int place) {
        String type = TYPES.get(column);
        JsonNode given = FILE.get("types").get(type).get(place);
        if (given == null) {
            return "c%d = NULL, a%1$d = NULL".formatted(column);
        }
        String value = Sql.literal(given.asString()) + "::" + type;
        return "c%d = %s, a%1$d = %s"
                .formatted(column, value, type.endsWith("[]") ? value : "array_fill(" + value + ", '{2}', '{0}')");
    }

    /** Each value twice, since a cast to text and the type's own output may each leave something out. */
    static List<String> in(Database database, String schema) throws SQLException {
        List<String> values = new ArrayList<>();
        for (String table : List.of("things", "parts")) {
            List<String> columns =
                    database.texts("SELECT attname FROM pg_attribute WHERE attnum > 0 AND attrelid = '%s.%s'::regclass"
                            .formatted(schema, table));
            values.addAll(database.texts("SELECT concat_ws(' ', %s, v) FROM %s.%s, unnest(ARRAY[%s]) v"
                    .formatted(
                            table.equals("things") ? "id" : "thing, n",
                            schema,
                            table,
                            Sql.list(columns, column -> "'%s ' || ROW(%1$s, %1$s::text)::text".formatted(column)))));
        }
        return values;
    }
}
