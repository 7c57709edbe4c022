package dev.switchback.stores.postgres.move.schema;

import dev.switchback.stores.api.Environment;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;

/** The tables that a moving group's authority has gained since the last amendment. move_outsiders.sql has the functions. */
public record NewTables(Session session, Names names) {

    private record Guarded(String name, boolean hidesRows) {}

    /** In the new store: those that came with rows, which a rollback would leave there. */
    public List<Environment.Trait> uncarriedRows() {
        return session.records(names.template().render("move/move_outsiders#guarded"), Guarded.class).stream()
                .filter(table -> table.hidesRows() || hasRows(table.name()))
                .map(table -> uncarried(table.name()))
                .toList();
    }

    private boolean hasRows(String table) {
        return !session.plainQuery("SELECT FROM " + table + " LIMIT 1", _ -> true)
                .isEmpty();
    }

    private static Environment.Trait uncarried(String table) {
        String advice =
                "save those rows, and drop that table; or, if you can do without them, declare so where they are: "
                        + new Declaration("TABLE " + table, "stays").statement();
        return new Environment.Trait(
                "uncarried_table",
                "the rows of " + table + ", which was made past the port after cutover",
                "",
                true,
                List.of(),
                null,
                advice,
                advice,
                false);
    }

    /** Guards and copies what has been made or changed past the port. */
    public void tend(boolean shapeChanged) {
        for (String table :
                session.texts(names.template().fill("SELECT ${code}.untended_newcomers(?)"), shapeChanged)) {
            session.texts(names.template().fill("SELECT ${code}.tend_newcomer(?::oid)"), table);
        }
    }
}
