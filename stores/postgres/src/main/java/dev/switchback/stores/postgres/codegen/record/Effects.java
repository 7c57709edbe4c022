package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in effects.sql, and the functions of deferred.sql, write_order.sql and shared_commit.sql. */
public record Effects(Blueprint blueprint) {
    String functions() {
        SqlTemplate template = blueprint
                .template()
                .with("isPlain", isPlain())
                .with("oldRoot", MappedTable.asOids(List.of(blueprint.old().root())))
                .with("unshareable", Sql.literal(StoreException.UNSHAREABLE))
                .with("plainOnce", isPlain().replace(".is_plain()", ".is_plain_when_planned()"))
                .with(
                        "tablesAndKeys",
                        Sql.list(
                                blueprint.tables(),
                                table -> "(to_regclass(" + Sql.literal(table.name()) + "), "
                                        + Sql.textArray(table.key()) + ")"));
        return template.render("codegen/record/effects#functions") + "\n"
                + template.render("codegen/record/deferred#functions") + "\n"
                + template.render("codegen/record/write_order#functions") + "\n"
                + template.render("codegen/record/shared_commit#functions") + "\n"
                + new References(blueprint).functions();
    }

    /** Asked before a write, since it also queues the event by which they fire in order. */
    public String deferredTriggers() {
        return blueprint.template().with("isPlain", isPlain()).render("codegen/record/effects#deferred_triggers");
    }

    public String deferredTriggersAfter() {
        return blueprint.template().with("isPlain", isPlain()).render("codegen/record/effects#deferred_triggers_after");
    }

    public String goesAsASet() {
        return blueprint.template().with("isPlain", isPlain()).render("codegen/record/effects#goes_as_a_set");
    }

    /** A condition that the planner turns into a constant. */
    public String isPlain() {
        return blueprint
                .template()
                .with("scans", blueprint.pins().scans(blueprint.tables()))
                .render("codegen/record/effects#is_plain");
    }
}
