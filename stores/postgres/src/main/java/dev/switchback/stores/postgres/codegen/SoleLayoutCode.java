package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;

/** Fills in sole_layout.sql. */
record SoleLayoutCode(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/sole_layout#";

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
        List<String> parts = new ArrayList<>(List.of(blueprint.scope().render(TEMPLATES + "functions")));
        for (MappedTable table : blueprint.old().tables()) {
            for (Event event : Event.values()) {
                parts.add(written(table, event));
            }
        }
        return String.join("\n", parts);
    }

    private String written(MappedTable table, Event event) {
        WrittenKeys keys = new WrittenKeys(blueprint, table, false);
        String rows = event.everyRow();
        Scope base = blueprint.scope();
        Scope scope = base.with("rows", rows)
                .with("unadmitted", base.render("codegen/unfenced#unadmitted"))
                .with("onConflict", base.render(TEMPLATES + "on_conflict"));
        String one = ifAtMost(scope, 1, keys.of(event.transitionTables().getLast()) + " LIMIT 1");
        if (event == Event.UPDATE) {
            one += scope.with("oldKeys", keys.of(Event.OLD_ROWS)).render(TEMPLATES + "and_key_stays");
        }
        String few = ifAtMost(scope, FEW_ROWS, keys.ofFirst(event, FEW_ROWS));
        return scope.with("function", functionOf(table, event))
                .with(
                        "lockRoots",
                        table.equals(blueprint.old().root())
                                ? ""
                                : scope.with("most", FEW_ROWS)
                                        .with("batches", Sql.literal(keys.batches(event.transitionTables())))
                                        .with("first", keys.ofFirst(event, FEW_ROWS))
                                        .render(TEMPLATES + "lock_roots"))
                .with("bumpOne", bump(scope, one, "epoch_of_one"))
                .with("bumpFew", bump(scope, few, "epoch_of_one"))
                .with("bumpMany", Sql.literal(bump(scope, "(" + keys.all(event) + ") k", "epoch_of_many")))
                .with("noting", keys.notes(event, query -> "EXECUTE " + Sql.literal(query)))
                .render(TEMPLATES + "written");
    }

    private static String bump(Scope scope, String source, String epoch) {
        return scope.with("source", source)
                .with("epoch", scope.render(TEMPLATES + epoch))
                .render(TEMPLATES + "bump");
    }

    private static String ifAtMost(Scope scope, int most, String keys) {
        return scope.with("most", most).with("keys", keys).render(TEMPLATES + "if_at_most");
    }
}
