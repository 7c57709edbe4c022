package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Fills in group_plans.sql: the statements of a moving group whose plans a session keeps. */
public final class GroupPlans {
    /** Up to so many rows are cheaper one by one than with a plan made for them. */
    static final int FEW = 256;

    private static final String FILE = "codegen/record/group_plans#";
    private static final int MOST_TABLES_KEPT = 64;

    /** A trigger's rows go by position, so that a column may be renamed. */
    private record KeyShape(String key, String keyColumns, String places) {}

    private final Blueprint blueprint;
    private final Map<KeyShape, String> functions = new LinkedHashMap<>();
    private final Map<String, String> functionOfTable = new HashMap<>();

    public GroupPlans(Blueprint blueprint) {
        this.blueprint = blueprint;
        boolean applies = blueprint.isOfAGroup() && blueprint.move() != null;
        for (MappedTable table : blueprint.tables()) {
            if (applies && !table.table().partitioned() && !table.key().isEmpty()) {
                String unused = "written_" + (functions.size() + 1);
                functionOfTable.put(table.name(), functions.computeIfAbsent(shapeOf(table), _ -> unused));
            }
        }
    }

    /** The function of the table's statement triggers. */
    public String functionOf(MappedTable table) {
        return functionOfTable.getOrDefault(table.name(), "written");
    }

    String triggerFunctions(SqlTemplate template) {
        return Sql.lines(List.copyOf(functions.entrySet()), each -> {
            SqlTemplate shaped = template.with("function", each.getValue())
                    .with("hasMoreTables", blueprint.tables().size() > MOST_TABLES_KEPT)
                    .with("key", each.getKey().key())
                    .with("keyColumns", each.getKey().keyColumns())
                    .with("places", each.getKey().places());
            return shaped.with("oldKeys", shaped.render(FILE + "old_keys"))
                    .with("newRows", shaped.render(FILE + "new_rows"))
                    .render(FILE + "trigger");
        });
    }

    String reading(SqlTemplate template) {
        Map<String, Integer> branches = new TreeMap<>();
        if (blueprint.move() != null) {
            blueprint.tableNames().forEach(name -> branches.put(name, branches.size() + 1));
        }
        return template.with("branches", Sql.literal(Json.text(branches)))
                        .with("plansKept", blueprint.keys().names().setting("plans_kept"))
                        .with("mostKept", MOST_TABLES_KEPT)
                        .render(FILE + "functions")
                + writtenOut(template, "row_at(k ${code}.key, _branch integer) RETURNS text STABLE", FILE + "reading");
    }

    String storing(SqlTemplate template) {
        return writtenOut(
                template, "store_rows(${code}.record[], text, _branch integer) RETURNS void", FILE + "storing");
    }

    /** A function with a branch for each table. The section gives the branch's text for the member {@code m}. */
    public String writtenOut(SqlTemplate template, String signature, String section) {
        return "\n"
                + template.with("signature", Sql.literal(template.fill(signature + " LANGUAGE plpgsql")))
                        .with("statement", blueprint.move() == null ? "NULL::text" : template.render(section))
                        .render(FILE + "written_out");
    }

    private KeyShape shapeOf(MappedTable table) {
        List<String> columns = PinnedViews.namesOf(table);
        int last = Collections.max(table.key().stream().map(columns::indexOf).toList());
        return new KeyShape(
                new RowKey(blueprint.keys().names(), table).value(),
                Sql.list(table.key(), name -> "r.\" " + columns.indexOf(name) + "\" AS " + Sql.identifier(name)),
                Sql.each(", ", last + 1, place -> "\" " + place + "\""));
    }
}
