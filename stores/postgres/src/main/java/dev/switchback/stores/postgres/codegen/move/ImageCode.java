package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.LatePosts;
import dev.switchback.stores.postgres.codegen.record.GroupPlans;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Fills in move_images.sql, the short way of a group's writes. */
record ImageCode(Blueprint blueprint, Move move) {
    private static final String FILE = "move/move_images#";

    String functions(SqlTemplate given) {
        SqlTemplate template = LatePosts.added(given, given.get("code"), given.get("move"), "v")
                .with("bumped", given.render(FILE + "bumped"))
                .with("packSince", packing(given, "entries_since"))
                .with("packBetween", packing(given, "entries_between"))
                .with("ranks", Sql.literal(Json.text(ranks())));
        GroupPlans plans = new GroupPlans(blueprint);
        return template.with("keepImages", template.render(FILE + (move.isOld() ? "in_the_outbox" : "in_the_steps")))
                        .render(FILE + "functions")
                + plans.writtenOut(
                        template, "images_at(jsonb[], _branch integer) RETURNS text[] STABLE", FILE + "reading")
                + plans.writtenOut(
                        template,
                        "store_images_at(jsonb[], text[], text, _branch integer, OUT _stored bigint)",
                        FILE + "storing");
    }

    private static String packing(SqlTemplate template, String entries) {
        return template.with("entries", template.render(FILE + entries)).render(FILE + "packing");
    }

    /** Numbers the tables from 1, each after those that it refers to, as far as cycles allow. */
    private Map<String, Integer> ranks() {
        Map<String, MappedTable> tables =
                blueprint.tables().stream().collect(Collectors.toMap(MappedTable::name, Function.identity()));
        Map<String, Integer> ranks = new TreeMap<>();
        Set<String> met = new HashSet<>();
        blueprint.tableNames().forEach(name -> rank(name, tables, met, ranks));
        return ranks;
    }

    private static void rank(
            String name, Map<String, MappedTable> tables, Set<String> met, Map<String, Integer> ranks) {
        MappedTable table = tables.get(name);
        if (table != null && met.add(name)) {
            table.table().foreignKeys().forEach(key -> rank(key.parent(), tables, met, ranks));
            ranks.put(name, ranks.size() + 1);
        }
    }
}
