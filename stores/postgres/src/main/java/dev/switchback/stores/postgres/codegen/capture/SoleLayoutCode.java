package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;

/** Fills in sole_layout.sql. */
record SoleLayoutCode(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/capture/sole_layout#";

    /** Up to this many rows, planning a statement would cost more than its plan could save. */
    private static final int FEW_ROWS = 100;

    /** A key with several spellings is compared by operators that only a pinned search path finds. */
    boolean applies() {
        return blueprint.next() == null && blueprint.keys().haveOneSpelling();
    }

    String functionOf(MappedTable table, TriggerEvent event) {
        return event.word() + "_" + blueprint.numberOf(table);
    }

    String functions() {
        List<String> parts = new ArrayList<>(List.of(blueprint.template().render(TEMPLATES + "functions")));
        for (MappedTable table : blueprint.old().tables()) {
            for (TriggerEvent event : TriggerEvent.values()) {
                parts.add(written(table, event));
            }
        }
        return String.join("\n", parts);
    }

    private String written(MappedTable table, TriggerEvent event) {
        WrittenKeys keys = new WrittenKeys(blueprint, table, false);
        String rows = event.everyRow();
        SqlTemplate base = blueprint.template();
        SqlTemplate template = base.with("rows", rows)
                .with("unadmitted", base.render("codegen/capture/unfenced#unadmitted"))
                .with("onConflict", base.render(TEMPLATES + "on_conflict"));
        String one = ifAtMost(template, 1, keys.of(event.transitionTables().getLast()) + " LIMIT 1");
        OwnShard ownShard = new OwnShard(keys);
        one += event == TriggerEvent.UPDATE
                ? template.with("oldKeys", keys.of(TriggerEvent.OLD_ROWS)).render(TEMPLATES + "and_key_stays")
                : ownShard.andHoldsForFirst(event, 1);
        String few = ifAtMost(template, FEW_ROWS, keys.ofFirst(event, FEW_ROWS))
                + ownShard.andHoldsForFirst(event, FEW_ROWS);
        String many = "(" + keys.all(event) + ") k WHERE true" + ownShard.andHolds(event);
        return template.with("function", functionOf(table, event))
                .with(
                        "lockRoots",
                        table.equals(blueprint.old().root())
                                ? ""
                                : template.with("most", FEW_ROWS)
                                        .with("batches", Sql.literal(keys.batches(event.transitionTables())))
                                        .with("first", keys.ofFirst(event, FEW_ROWS))
                                        .render(TEMPLATES + "lock_roots"))
                .with("bumpOne", bump(template, one, "epoch_of_one"))
                .with("bumpFew", bump(template, few, "epoch_of_one"))
                .with("bumpMany", Sql.literal(bump(template, many, "epoch_of_many")))
                .with("noting", keys.notes(event, query -> "EXECUTE " + Sql.literal(query)))
                .render(TEMPLATES + "written");
    }

    private static String bump(SqlTemplate template, String source, String epoch) {
        return template.with("source", source)
                .with("epoch", template.render(TEMPLATES + epoch))
                .render(TEMPLATES + "bump");
    }

    private static String ifAtMost(SqlTemplate template, int most, String keys) {
        return template.with("most", most).with("keys", keys).render(TEMPLATES + "if_at_most");
    }
}
