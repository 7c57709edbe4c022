package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** Fills in references.sql. */
record References(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/references#";

    String functions() {
        return blueprint
                .scope()
                .with("tables", Sql.textArray(blueprint.tableNames()))
                .with("splitting", blueprint.migration() != null)
                .render(TEMPLATES + "functions");
    }

    /** Statements for a block of store.sql, before it writes the table. {@code mirrored} are the tables whose rows it decides as a mirror. */
    String beforeStoring(Scope ofTable, MappedTable table, List<MappedTable> mirrored) {
        Scope scope = ofTable.with("isPlain", new Effects(blueprint).isPlain())
                .with("splitting", blueprint.migration() != null)
                .with("identityNames", Sql.textArray(table.identity()))
                .with(
                        "addedToItsRecord",
                        "(" + Sql.columns("a.", table.key()) + ") = (" + Sql.columns("r.", table.key()) + ")")
                .with(
                        "ownTables",
                        Sql.textArray(mirrored.stream().map(MappedTable::name).toList()))
                .with(
                        "sameRecordText",
                        Sql.literal(
                                "(" + Sql.columns("t.", table.key()) + ") = (" + Sql.columns("r.", table.key()) + ")"));
        return (hasList(table) ? scope.render(TEMPLATES + "values_stay") : "") + "\n"
                + (mirrored.contains(table) ? scope.render(TEMPLATES + "unreferred") : "");
    }

    /** A statement for the trigger of a split's table. A column with the name of a key's in the other layout is taken for that. */
    String noteUpdate(Scope ofTrigger, MappedTable table) {
        boolean isOld = blueprint.old().has(table.name());
        if (blueprint.migration() == null || (isOld && !blueprint.isDropped(table))) {
            return "";
        }
        List<MappedTable> others = isOld ? blueprint.newTables() : blueprint.droppedTables();
        List<String> columns = table.storedNames().stream()
                .filter(name -> table.identity().contains(name)
                        || (hasList(table)
                                && others.stream()
                                        .anyMatch(other -> other.identity().contains(name))))
                .toList();
        return ofTrigger
                .with("keyColumns", "ROW(" + Sql.columns("t.", columns) + ")::text")
                .with("hasList", hasList(table))
                .render(TEMPLATES + "note_update");
    }

    private static boolean hasList(MappedTable table) {
        return !table.key().containsAll(table.identity());
    }
}
