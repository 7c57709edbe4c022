package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Map;
import java.util.function.Function;

/**
 * Tables that will have traded names by the end of the transaction. Functions for that time are made before it, while the
 * application still runs, so whatever the server binds at once must be given the names of now.
 *
 * @param names of each table, the one that it trades with
 * @param waitingSchema where the tables are that names without a schema will mean
 */
public record TradedNames(Map<String, String> names, String waitingSchema) {
    public static final TradedNames NONE = new TradedNames(Map.of(), "");

    private static final String RESTORE_PATH =
            "\nSELECT set_config('search_path', current_setting('switchback.untraded_path'), true);\n";

    public String of(String table) {
        return names.getOrDefault(table, table);
    }

    /** The key as it will be called if it stays on its tables. */
    public Table.ForeignKey of(Table.ForeignKey key) {
        return new Table.ForeignKey(
                of(key.table()),
                key.name(),
                SqlText.renamed(key.definition(), names),
                key.columns(),
                of(key.parent()),
                key.parentColumns());
    }

    /** Statements that can run now, and bind the tables that these will mean. */
    public String bound(String statements) {
        return names.isEmpty() ? statements : divertPath() + SqlText.renamed(statements, names) + RESTORE_PATH;
    }

    /** The same for a question about a query. */
    <T> T asking(Session session, String query, Function<String, T> question) {
        if (names.isEmpty()) {
            return question.apply(query);
        }
        session.execute(divertPath());
        T answer = question.apply(SqlText.renamed(query, names));
        session.execute(RESTORE_PATH);
        return answer;
    }

    private String divertPath() {
        return "SELECT set_config('search_path', " + Sql.literal(waitingSchema + ", ")
                + " || set_config('switchback.untraded_path', current_setting('search_path'), true), true);\n";
    }
}
