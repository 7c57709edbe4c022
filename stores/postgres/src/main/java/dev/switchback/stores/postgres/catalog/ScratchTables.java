package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** Empty copies of a layout's tables, which stand before them in the search path until the transaction is rolled back. */
public final class ScratchTables {
    private ScratchTables() {}

    public static String freshSchema() {
        return "rehearsal_" + UUID.randomUUID().toString().substring(0, 8);
    }

    /** Creates nothing, and returns false, if the SQL names a table with its schema and so would pass the copy by. */
    public static boolean create(Session session, Layout layout, Plan plan, String schema) {
        List<Table> tables = layout.tables().stream()
                .map(spec -> Table.require(session, spec.name()))
                .toList();
        String sql = (plan + " " + layout).replace("\"", "").toLowerCase(Locale.ROOT);
        if (tables.stream()
                .anyMatch(table -> sql.contains((table.schema() + "." + table.shortName()).toLowerCase(Locale.ROOT)))) {
            return false;
        }
        // Nobody else ever sees the schema, and a plan can hand a table only to a role that may create in it.
        session.execute("CREATE SCHEMA %1$s; GRANT ALL ON SCHEMA %1$s TO PUBLIC;".formatted(schema)
                + Sql.lines(
                        tables,
                        table -> "CREATE TABLE " + nameOf(table, schema) + " (LIKE " + table.name()
                                + " INCLUDING ALL);"));
        session.texts("SELECT set_config('search_path', ? || ', ' || current_setting('search_path'), true)", schema);
        return true;
    }

    public static String nameOf(Table table, String schema) {
        return schema + "." + Sql.identifier(table.shortName());
    }
}
