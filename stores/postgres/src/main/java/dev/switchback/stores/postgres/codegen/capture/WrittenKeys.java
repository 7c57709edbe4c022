package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.KeyBatches;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Fills in written_keys.sql for one table's triggers.
 *
 * @param byRow a row trigger has no transition tables, so its one row stands in for them
 */
record WrittenKeys(Blueprint blueprint, MappedTable table, boolean byRow) {
    /** What to select from, for {@code old_rows} or {@code new_rows}. */
    String rows(String transitionTable) {
        String row = transitionTable.equals(TriggerEvent.OLD_ROWS) ? "(SELECT OLD.*)" : "(SELECT NEW.*)";
        return blueprint.pins().rows(table, byRow ? row : transitionTable);
    }

    /** A query: the key of each row. */
    String of(String transitionTable) {
        return ofRows(transitionTable, "");
    }

    /** A query: each key of the first rows, once. The planner knows the limit, so its plan suits any statement's size. */
    String ofFirst(TriggerEvent event, int rows) {
        return distinct(event.transitionTables(), " LIMIT " + rows, "");
    }

    String all(TriggerEvent event) {
        return distinct(event.transitionTables(), "", "");
    }

    /** A query for arrays of keys, each of a bounded size. */
    String batches(List<String> transitionTables) {
        SqlTemplate template = blueprint.template();
        return template.with(
                        "distinct",
                        distinct(transitionTables, "", template.render("codegen/capture/written_keys#last_age")))
                .with("batchSize", KeyBatches.SIZE)
                .render("codegen/capture/written_keys#batches");
    }

    /**
     * Statements that note the keys for a readmit. A key's first note stands, so those that the statement found come before those
     * that it made.
     */
    String notes(TriggerEvent event, UnaryOperator<String> asLoopQuery) {
        boolean isRoot = table.equals(blueprint.old().root());
        return Sql.lines(
                event.transitionTables(),
                rows -> blueprint
                        .template()
                        .with("batches", asLoopQuery.apply(batches(List.of(rows))))
                        .with("existing", isRoot && rows.equals(TriggerEvent.NEW_ROWS) ? "'{}'" : "_noted")
                        .render("codegen/capture/written_keys#note"));
    }

    private String distinct(List<String> transitionTables, String limit, String more) {
        return blueprint
                .template()
                .with(
                        "aged",
                        Sql.each(
                                " UNION ALL ",
                                transitionTables.size(),
                                age -> "(" + ofRows(transitionTables.get(age), ", " + age + " AS age") + limit + ")"))
                .with("more", more)
                .render("codegen/capture/written_keys#distinct");
    }

    /** A row with a null key is part of no record. In a new table it is refused, by the version row that it cannot have. */
    private String ofRows(String transitionTable, String age) {
        String belongs =
                blueprint.old().has(table.name()) ? "(" + Sql.columns("t.", table.key()) + ") IS NOT NULL" : "true";
        return new SqlTemplate()
                .with("key", blueprint.keys().of("t.", table.key()))
                .with("age", age)
                .with("rows", rows(transitionTable))
                .with("belongs", belongs)
                .render("codegen/capture/written_keys#of_rows");
    }
}
