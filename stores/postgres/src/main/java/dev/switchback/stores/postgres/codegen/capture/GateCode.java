package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in gate.sql and writers.sql: how SQL enters a store, and what is done about each kind of writer. */
public record GateCode(Blueprint blueprint) {
    public String functions() {
        Names names = blueprint.keys().names();
        Move move = blueprint.move();
        boolean isOld = move != null && move.isOld();
        boolean isOldOfGroup = isOld && blueprint.isOfAGroup();
        SqlTemplate base = blueprint.template();
        SqlTemplate aroundProcedure = base.with(
                        "formsOfOutsiders", isOldOfGroup ? base.render("move/move_outsiders#before_commits") : "''")
                .with("keepOutsiders", isOldOfGroup ? base.render("move/move_outsiders#after_commits") : "");
        SqlTemplate template = base.with("dataset", Sql.literal(names.dataset()))
                .with("isOldStore", isOld)
                .with("isOldOfGroup", isOldOfGroup)
                .with("requireOnlyMembers", isOldOfGroup ? base.render("move/move_outsiders#before_commit") : "")
                .with(
                        "packAhead",
                        isOld
                                ? base.render("move/move_untriggered#before_commit") + "\n"
                                        + base.render("move/move_packed#before_commit") + "\n"
                                        + base.render("move/move_ceilings#before_commit")
                                : "")
                .with("formsOfOutsiders", isOld ? aroundProcedure.render("move/move_untriggered#before_commits") : "''")
                .with("keepOutsiders", isOld ? aroundProcedure.render("move/move_untriggered#after_commits") : "")
                .with("eventTriggers", DeferredDrops.eventTriggers())
                .with("unadmitted", base.render("codegen/capture/unfenced#unadmitted"))
                .with("isOurs", new TrustCode(names).isOurs())
                .with("recorded", names.setting("recorded"))
                .with("toldOfIndex", names.setting("told_of_index"));
        return String.join(
                "\n",
                template.render("codegen/capture/gate#functions"),
                isOldOfGroup ? template.render("move/move_named_rows#functions") : "",
                template.render("codegen/capture/guarded_gate#functions"),
                template.render("codegen/capture/told_types#functions"),
                template.render("codegen/capture/writers#functions"),
                move == null
                        ? template.render("codegen/capture/gate#in_one_database")
                        : template.render("codegen/capture/gate#in_a_move") + "\n"
                                + template.with("portOnly", move.design().portOnly())
                                        .render("codegen/capture/writers#in_a_move"));
    }
}
