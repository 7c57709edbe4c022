package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.TakenAlong;
import dev.switchback.stores.postgres.codegen.move.EndingCode;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * Fills in salvage.sql. Each statement copies what has no other copy to a table that stays, and belongs in the transaction that
 * drops the original. A layout's tables must be locked or closed to writes by then.
 */
public record KeptRows(Names names, Installed installed) {

    /** For the tables of a layout that is being removed. Nobody has been told of the writes that are still in its outbox. */
    public String ofTables(List<String> tables) {
        return ofLayout(template(tables), false);
    }

    /** The same for tables whose added columns are copied elsewhere. */
    String ofRowsIn(List<String> tables) {
        return ofLayout(template(tables).with("columnsCount", false), false);
    }

    /** For a store whose outbox may hold acknowledged values: an old store's, or those that an amendment has put there. */
    public String ofTablesAndOutbox(List<String> tables) {
        return ofLayout(template(tables), true);
    }

    /** For the tables among a plan's objects that hold no records. */
    public String ofOtherTables(List<CatalogChange.Added> objects) {
        List<String> made = objects.stream()
                .filter(object -> object.type().equals("table"))
                .map(CatalogChange.Added::identity)
                .toList();
        List<String> others = made.stream()
                .filter(table -> !installed.tables().contains(table))
                .toList();
        return others.isEmpty()
                ? ""
                : save(
                                template(others).with("lockMode", "'SHARE'").with("made", Sql.textArray(made)),
                                "of_other_tables")
                        + save(template(others), "of_half_detached");
    }

    /** Nothing tells which rows a load has written, so all of these tables' are kept. */
    public String ofLoaded(List<String> tables) {
        return tables.isEmpty() ? "" : save(template(tables), "of_loaded");
    }

    /** For a step that drops the dataset's own schema. */
    public String ofRepairs() {
        return save(template(List.of()), "of_repairs");
    }

    private String ofLayout(SqlTemplate ofTables, boolean outboxCounts) {
        return save(ofTables.with("moving", installed.moving()).with("outboxCounts", outboxCounts), "of_layout")
                + save(ofTables, "of_half_detached");
    }

    private SqlTemplate template(List<String> tables) {
        SqlTemplate template = EndingCode.withKeptRows(names)
                .with("halfDetached", new TakenAlong(tables).halfDetached())
                .with("columnsCount", true)
                .with("neverNull", Table.NEVER_NULL)
                .with("lockMode", "'SHARE UPDATE EXCLUSIVE'")
                .with("installed", Sql.textArray(installed.tables()))
                .with("tables", Sql.textArray(tables));
        return template.with("going", template.render("shard/salvage#going"));
    }

    private static String save(SqlTemplate template, String questions) {
        return "\n"
                + template.with("questions", template.render("shard/salvage#" + questions))
                        .render("shard/salvage#save") + "\n";
    }
}
