package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;

/** Fills in sole_layout.sql. */
record SoleLayoutCode(Blueprint blueprint) {
    /** Up to this many rows, planning a statement would cost more than its plan could save. */
    private static final int FEW_ROWS = 100;

    /** A key with several spellings is compared by operators that only a pinned search path finds. */
    boolean applies() {
        return blueprint.next() == null && blueprint.keys().haveOneSpelling();
    }

    String functionOf(MappedTable table, Event event) {
        return event.word() + "_" + blueprint.numberOf(table);
    }

    String functions() {
        List<String> parts = new ArrayList<>(List.of(blueprint.scope().render("codegen/sole_layout#functions")));
        for (MappedTable table : blueprint.old().tables()) {
            for (Event event : Event.values()) {
                parts.add(written(table, event));
            }
        }
        return String.join("\n", parts);
    }

    private String written(MappedTable table, Event event) {
        Scope scope = blueprint
                .scope()
                .with("rows", event.transitionTables().getLast())
                .with("unadmitted", blueprint.scope().render("codegen/unfenced#unadmitted"));
        String few = ifAtMost(scope, FEW_ROWS, allKeys(table, event, " LIMIT " + FEW_ROWS));
        return scope.with("function", functionOf(table, event))
                .with("bumpOne", bump(scope, oneKey(scope, table, event), "codegen/sole_layout#epoch_of_one"))
                .with("bumpFew", bump(scope, few, "codegen/sole_layout#epoch_of_one"))
                .with(
                        "bumpMany",
                        Sql.literal(bump(
                                scope, "(" + allKeys(table, event, "") + ") k", "codegen/sole_layout#epoch_of_many")))
                .with("noting", Sql.lines(event.transitionTables(), rows -> note(scope, table, rows)))
                .render("codegen/sole_layout#written");
    }

    private static String bump(Scope scope, String source, String epoch) {
        return scope.with("source", source).with("epoch", scope.render(epoch)).render("codegen/sole_layout#bump");
    }

    private static String ifAtMost(Scope scope, int most, String keys) {
        return scope.with("most", most).with("keys", keys).render("codegen/sole_layout#if_at_most");
    }

    /** It has no row unless the statement wrote one row, and left its key alone. */
    private String oneKey(Scope scope, MappedTable table, Event event) {
        String source =
                ifAtMost(scope, 1, keysOf(table, event.transitionTables().getLast()) + " LIMIT 1");
        return event != Event.UPDATE
                ? source
                : source + scope.fill(" AND (${keyOfK}) OPERATOR(pg_catalog.=) (") + keysOf(table, "old_rows")
                        + " LIMIT 1)";
    }

    /** A query: each key once, in the order in which every writer takes version rows. */
    private String allKeys(MappedTable table, Event event, String limit) {
        return "SELECT DISTINCT * FROM (%s) written ORDER BY %s"
                .formatted(
                        Sql.join(
                                " UNION ALL ",
                                event.transitionTables(),
                                rows -> "(" + keysOf(table, rows) + limit + ")"),
                        Keys.partList(blueprint.keys().slicing()));
    }

    /** A row with a null key is part of no record. */
    private String keysOf(MappedTable table, String rows) {
        return "SELECT (%s).* FROM %s t WHERE (%s) IS NOT NULL"
                .formatted(blueprint.keys().of("t.", table.key()), rows, Sql.columns("t.", table.key()));
    }

    /** The first note of a key stands, so the keys that the statement found come before those that it made. */
    private String note(Scope scope, MappedTable table, String rows) {
        boolean made = rows.equals("new_rows") && table.equals(blueprint.old().root());
        return scope.with(
                        "batches",
                        Sql.literal(scope.with("keys", keysOf(table, rows)).render("codegen/sole_layout#batches")))
                .with("existing", made ? "'{}'" : "_keys")
                .render("codegen/sole_layout#note");
    }
}
