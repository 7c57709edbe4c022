package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets the server explain a query, through a view that lasts only for the call. Nothing here parses SQL.
 *
 * @param what the query's place in the plan file, for errors
 */
public record QueryDescriber(Session session, Names names, String what, String query) {
    /** A query names a column of a table, or only the table. */
    public record Use(String table, @Nullable String column) {}

    private static final Pattern LITERAL = Pattern.compile("'(?:[^']|'')*'");
    private static final Pattern READS_INPUT =
            Pattern.compile("[\\w\"]\\.[\\p{L}_\"*]|SubPlan|InitPlan|\\$\\d|\\b(?:count|OVER)\\b");

    /** For a query that reads the relation {@code record}. */
    public static QueryDescriber overRecord(
            Session session, Names names, String what, List<Column> fields, String query) {
        return new QueryDescriber(
                session,
                names,
                what,
                "WITH record AS (SELECT * FROM jsonb_to_recordset('[]') r(%s)) SELECT * FROM (\n%s\n) q"
                        .formatted(Sql.list(fields, Column::definition), query));
    }

    /** The fields of {@code record} that the query reads, by name or through a star. The planner drops the others. */
    public static List<Column> fieldsRead(Session session, List<Column> fields, String query) {
        Function<Column, String> marker = field -> "'switchback.field_" + fields.indexOf(field) + "'";
        String plan = plan(
                session,
                fields,
                field -> "current_setting(%s, true)::%s".formatted(marker.apply(field), field.baseType()),
                query);
        return fields.stream()
                .filter(field -> plan.contains(marker.apply(field)))
                .toList();
    }

    /** Whether the query is as valid with these integers as numerics. If not, it has a function or an operator that knows their width. */
    public static boolean takesAsNumbers(Session session, List<Column> fields, List<Column> integers, String query) {
        return failureToPlan(session, fields, field -> integers.contains(field) ? "numeric" : field.baseType(), query)
                .isEmpty();
    }

    /** The server's reason, if it does not take this query over {@code record}. */
    public static Optional<String> failureToPlan(Session session, List<Column> fields, String query) {
        return failureToPlan(session, fields, Column::baseType, query);
    }

    private static Optional<String> failureToPlan(
            Session session, List<Column> fields, Function<Column, String> type, String query) {
        try {
            plan(session, fields, field -> "current_setting('switchback.field', true)::" + type.apply(field), query);
            return Optional.empty();
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static String plan(Session session, List<Column> fields, Function<Column, String> value, String query) {
        String record = Sql.list(fields, field -> value.apply(field) + " AS " + Sql.identifier(field.name()));
        return String.join(
                "\n",
                session.plainQuery(
                        "EXPLAIN (VERBOSE) WITH record AS NOT MATERIALIZED (SELECT %s) SELECT to_json(q.*) FROM (\n%s\n) q"
                                .formatted(record, query),
                        row -> row.getString(1)));
    }

    public List<Column> columns() {
        return throughView(view -> Table.columnsOf(session, view));
    }

    public List<Use> uses() {
        return throughView(
                view -> session.records(new SqlTemplate().render("catalog/catalog#columns_used"), Use.class, view));
    }

    /** The query as the server writes it, with the given schema's tables unqualified. */
    public String unqualified(String schema) {
        return throughView(view -> {
            String path = session.texts("SHOW search_path").getFirst();
            session.texts("SELECT set_config('search_path', ?, true)", path + ", " + Sql.identifier(schema));
            String text = session.texts("SELECT rtrim(pg_get_viewdef(?::regclass), ';')", view)
                    .getFirst();
            session.texts("SELECT set_config('search_path', ?, true)", path);
            return text;
        });
    }

    /** Whether the column's value depends on no input row, as a constant or {@code now()} does not. */
    public boolean ignoresInput(String column) {
        String explain =
                "EXPLAIN (VERBOSE, FORMAT JSON) SELECT probed.%s, other.n FROM (\n%s\n) probed, generate_series(1, 2) other(n)"
                        .formatted(Sql.identifier(column), query);
        String plan = session.plainQuery(explain, row -> row.getString(1)).getFirst();
        String output = Json.MAPPER.readTree(plan).at("/0/Plan/Output/0").asString();
        return !READS_INPUT.matcher(LITERAL.matcher(output).replaceAll("")).find();
    }

    private <T> T throughView(Function<String, T> look) {
        String view = names.state() + ".probed";
        try {
            session.execute("SAVEPOINT probing; CREATE VIEW " + view + " AS SELECT * FROM (\n" + query + "\n) q");
        } catch (StoreException e) {
            throw Refusals.ofSql(what, e);
        }
        T seen = look.apply(view);
        // Dropping it keeps the locks on its tables.
        if (!DeferredDrops.allows(() -> session.execute("DROP VIEW " + view + "; RELEASE probing"))) {
            session.execute("ROLLBACK TO probing; RELEASE probing");
        }
        return seen;
    }
}
