package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in move_deploys.sql and the functions of move_deploy_*.sql. */
record DeployCode(Blueprint blueprint, Move move) {

    /** Another group's old store has tables that the new one knows nothing of, and that a statement could mean. */
    boolean applies() {
        return WholeDatabase.isHeldBy(blueprint.old().layout());
    }

    String functions(SqlTemplate given) {
        if (!applies()) {
            return "";
        }
        Names names = blueprint.keys().names();
        // A deploy reads whole tables, and plans each statement once.
        SqlTemplate template = given.with(
                        "pinned",
                        given.get("pinned")
                                + " SET enable_seqscan = on SET enable_bitmapscan = on SET plan_cache_mode = auto")
                .with("liftCascadeStop", Sql.literal(PinnedViews.lettingCascadesThrough(names)))
                .with("pins", DeferredDrops.pinsIn(names.code()))
                .with("namePattern", given.render("move/move_deploys#name_pattern"))
                .with("deploySettings", given.render("move/move_deploys#settings"))
                .with("rowIndexPrefix", Sql.literal(RowKey.indexPrefix(names)))
                .with("margin", SequenceCode.MARGIN)
                .with("epochsInAnEra", Epoch.IN_AN_ERA);
        return String.join(
                "\n",
                template.render("move/move_deploy_trust#functions"),
                template.render("move/move_deploy_watch#functions"),
                template.render("move/move_deploy_details#functions"),
                template.render("move/move_deploy_replay#functions"),
                move.isOld() ? "" : template.render("move/move_deploys#functions"));
    }
}
