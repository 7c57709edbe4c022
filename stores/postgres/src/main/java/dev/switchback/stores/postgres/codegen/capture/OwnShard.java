package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in own_shard.sql for one table's triggers. */
record OwnShard(WrittenKeys keys) {
    private static final String TEMPLATES = "codegen/capture/own_shard#";

    static String functions(Blueprint blueprint) {
        Slicing slicing = blueprint.keys().slicing();
        return applies(blueprint)
                ? blueprint
                        .template()
                        .with("shardOfK", Keys.shardOf(slicing, "k.k" + (slicing.column() + 1)))
                        .render(TEMPLATES + "functions")
                : "";
    }

    /** A statement that checks every row, or none. */
    String require(TriggerEvent event) {
        return checks(event) ? "    PERFORM WHERE " + holds(event, "") + ";" : "";
    }

    /** The end of a WHERE clause that checks every row. */
    String andHolds(TriggerEvent event) {
        return checks(event) ? " AND " + holds(event, "") : "";
    }

    /** The same for the first rows, so that the plan suits any statement's size. */
    String andHoldsForFirst(TriggerEvent event, int rows) {
        return checks(event) ? " AND " + holds(event, " LIMIT " + rows) : "";
    }

    private boolean checks(TriggerEvent event) {
        return event != TriggerEvent.DELETE && applies(keys.blueprint());
    }

    private static boolean applies(Blueprint blueprint) {
        return blueprint.move() == null && blueprint.keys().slicing().shards() > 1;
    }

    private String holds(TriggerEvent event, String limit) {
        SqlTemplate template = keys.blueprint().template();
        String gained = Sql.join(
                " EXCEPT ALL ",
                event.transitionTables().reversed(),
                rows -> template.with("keys", keys.of(rows) + limit).render(TEMPLATES + "shards"));
        return template.with("shardsGained", limit.isEmpty() ? "SELECT DISTINCT * FROM (" + gained + ") s" : gained)
                .render(TEMPLATES + "holds");
    }
}
