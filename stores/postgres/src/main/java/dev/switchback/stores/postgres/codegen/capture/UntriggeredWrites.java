package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Remedies;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;

/** Fills in bypasses.sql, which tells which layout was written past our triggers. */
public record UntriggeredWrites(Blueprint blueprint) {
    private record Sides(boolean inOld, boolean inNew) {}

    public String table() {
        SqlTemplate template = blueprint.template();
        return template.render("codegen/capture/bypasses#table")
                + (blueprint.move() == null ? "\n" + template.render("codegen/capture/bypasses#outside_a_move") : "");
    }

    /** Only for two layouts in one database. */
    public String functions() {
        List<String> parts =
                new ArrayList<>(List.of(asking(blueprint.template()).render("codegen/capture/bypasses#functions")));
        for (MappedTable table : blueprint.tables()) {
            for (TriggerEvent event : TriggerEvent.values()) {
                parts.add(vettingFunction(table, event, false));
            }
            if (table.table().partitioned()) {
                MovedRows.EVENTS.forEach(event -> parts.add(vettingFunction(table, event, true)));
            }
        }
        return String.join("\n", parts);
    }

    private String vettingFunction(MappedTable table, TriggerEvent event, boolean byRow) {
        List<String> others = blueprint.old().has(table.name())
                ? blueprint.newTables().stream().map(MappedTable::name).toList()
                : blueprint.old().tableNames();
        return blueprint
                .template()
                .with("function", vetting(table, event, byRow))
                .with("batches", new WrittenKeys(blueprint, table, byRow).batches(event.transitionTables()))
                .with("otherTables", Sql.textArray(others))
                .render("codegen/capture/bypasses#vetting");
    }

    /** The name of a trigger's function. */
    String vetting(MappedTable table, TriggerEvent event, boolean byRow) {
        return (byRow ? "vet_row_" : "vet_") + event.word() + "_" + blueprint.numberOf(table);
    }

    /** Adds the statements that go around a routed write of these keys. They need {@code _bypass} and {@code _ignored}. */
    public SqlTemplate aroundRequest(SqlTemplate template, String keys) {
        boolean splitting = blueprint.migration() != null;
        SqlTemplate filled = asking(template).with("keys", keys).with("tables", Sql.textArray(blueprint.tableNames()));
        return template.with("wasBypassed", splitting ? filled.get("wasBypassed") : "false")
                .with("requireUnloaded", splitting ? filled.render("codegen/capture/bypasses#before_request") : "")
                .with("requireNoLoadSince", splitting ? filled.render("codegen/capture/bypasses#after_request") : "");
    }

    private SqlTemplate asking(SqlTemplate template) {
        List<MappedTable> partitioned = blueprint.tables().stream()
                .filter(each -> each.table().partitioned())
                .toList();
        String ofPartitions = partitioned.isEmpty()
                ? ""
                : " "
                        + template.with(
                                        "scans",
                                        Sql.join(" UNION ALL ", partitioned, blueprint.pins()::scanOfPartitions))
                                .render("codegen/capture/bypasses#or_scans_of_partitions");
        return template.with(
                "wasBypassed",
                template.with("scans", blueprint.pins().scans(blueprint.tables()))
                        .with("orScansOfPartitions", ofPartitions)
                        .render("codegen/capture/bypasses#was_bypassed"));
    }

    /** The statements that create or replace our triggers, between those that tell this change from anyone else's. */
    public String around(String arming) {
        boolean isNewStore = blueprint.move() != null && !blueprint.move().isOld();
        List<String> watched = blueprint.next() != null ? blueprint.tableNames() : List.of();
        SqlTemplate loads = blueprint
                .template()
                .with("hasEvidence", blueprint.template().render("move/move_loads#has_evidence"))
                .with("wasServing", blueprint.template().render("move/move_loads#was_serving"));
        return String.join(
                "\n",
                isNewStore ? loads.render("move/move_loads#before_arming") : "",
                withSides(blueprint.template()).render("codegen/capture/bypasses#before_arming"),
                new Conditions(blueprint).functions(),
                arming,
                blueprint
                        .template()
                        .with("watched", Sql.textArray(watched))
                        .with("wasUnwatched", isNewStore ? loads.render("move/move_loads#was_unwatched") : "false")
                        .render("codegen/capture/bypasses#after_arming"),
                isNewStore ? loads.render("move/move_loads#after_arming") + "\n" : "");
    }

    /** Adds the queries that tell which tables, and which layouts, have changed unmirrored. */
    public static SqlTemplate withSides(SqlTemplate names) {
        SqlTemplate left = names.with("partitionHasLeft", names.render("codegen/capture/bypasses#partition_has_left"));
        SqlTemplate tables = left.with("unmirrored", left.render("codegen/capture/bypasses#unmirrored"));
        return tables.with("sides", tables.render("codegen/capture/bypasses#sides"))
                .with("loaded", tables.render("codegen/capture/bypasses#loaded"));
    }

    /** After a round of verification. */
    public static void forgetOnceEqual(Session session, Names names) {
        session.execute(withSides(names.template()).render("codegen/capture/bypasses#forget_once_equal"));
    }

    /** The fault, with the repair that keeps such writes if it is of differences. */
    public static Blocker advise(Session session, Names names, Blocker fault) {
        if (!fault.code().equals("differences") || !session.hasRelation(names.code() + ".bypassed")) {
            return fault;
        }
        Sides sides = session.records(withSides(names.template()).get("sides"), Sides.class)
                .getFirst();
        String next = sides.inOld()
                ? (sides.inNew() ? Remedies.REPAIR_FROM_EITHER : Remedies.REPAIR_FROM_OLD)
                : (sides.inNew() ? Remedies.REPAIR_FROM_NEW : fault.next());
        return new Blocker(fault.code(), fault.message(), fault.keys(), next);
    }
}
