package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fills in rewrites.sql, and gives its guard to every generated function that reads a table in its caller's snapshot, so that no
 * template can forget it. A call that the guard turns away is made again by {@code Session}, with the tables locked first.
 */
public record Rewrites(Blueprint blueprint) {
    private static final String QUOTE = "$switchback$";
    private static final Pattern STABLE_HEADER =
            Pattern.compile("CREATE (?:OR REPLACE )?FUNCTION [^;$]*?\\bSTABLE\\b[^;$]*+");
    private static final Pattern FIRST_STATEMENT = Pattern.compile("^BEGIN\\b", Pattern.MULTILINE);
    private static final Pattern COMMENT_OR_LITERAL = Pattern.compile("--.*|'[^']*'|(\"[^\"]*\")");

    public String functions() {
        return blueprint
                .template()
                .with("tables", Sql.list(blueprint.tables(), blueprint.pins()::table))
                .with("rewritten", Sql.literal(Errors.REWRITTEN))
                .with("dataset", Sql.literal(blueprint.keys().names().dataset()))
                .render("codegen/record/rewrites#functions");
    }

    /** The script, with the guards in its functions. A group's name no table, and ask at each read. */
    public String guarding(String script) {
        if (blueprint.isOfAGroup()) {
            return script;
        }
        Map<Mapping, String> queries = Stream.concat(
                        Stream.of(blueprint.old()),
                        Stream.ofNullable(blueprint.migration()).map(Blueprint.Migration::next))
                .collect(Collectors.toMap(mapping -> mapping, blueprint.pins()::records));
        // Java has yet to compile this when a step runs it, and a pattern would then take long over so much text.
        StringBuilder all = new StringBuilder();
        int taken = 0;
        for (int opens = script.indexOf(QUOTE); opens >= 0; opens = script.indexOf(QUOTE, taken)) {
            int closes = script.indexOf(QUOTE, opens + QUOTE.length());
            String before = script.substring(taken, opens);
            String header = before.substring(before.lastIndexOf("\nCREATE ") + 1);
            String body = script.substring(opens, closes);
            boolean stable =
                    header.contains("STABLE") && STABLE_HEADER.matcher(header).matches();
            all.append(before)
                    .append(stable ? guarded(body, readBy(body, queries)) : body)
                    .append(QUOTE);
            taken = closes + QUOTE.length();
        }
        return all.append(script, taken, script.length()).toString();
    }

    private String guarded(String function, List<MappedTable> read) {
        if (read.isEmpty()) {
            return function;
        }
        Matcher begin = FIRST_STATEMENT.matcher(function);
        if (!begin.find()) {
            throw new IllegalStateException("a STABLE function that reads a table must be in PL/pgSQL: " + function);
        }
        List<String> names = read.stream()
                .flatMap(table -> Stream.of(table.name(), blueprint.pins().table(table)))
                .distinct()
                .toList();
        String guard = blueprint
                .template()
                .with("names", Sql.textArray(names))
                .with("scans", Sql.join(" UNION ALL ", read, this::scanOf))
                .render("codegen/record/rewrites#guard");
        return function.substring(0, begin.end()) + "\n" + guard + function.substring(begin.end());
    }

    /** A scan that is planned away still locks its table, but not the partitions. */
    private String scanOf(MappedTable table) {
        PinnedViews pins = blueprint.pins();
        return table.table().partitioned()
                ? pins.scanOfPartitions(table)
                : "SELECT FROM " + pins.table(table) + " WHERE false";
    }

    private List<MappedTable> readBy(String body, Map<Mapping, String> queries) {
        String code = COMMENT_OR_LITERAL.matcher(body).replaceAll("$1");
        List<Mapping> queried = queries.entrySet().stream()
                .filter(query -> body.contains(query.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return blueprint.tables().stream()
                .filter(table -> code.contains(table.name())
                        || code.contains(blueprint.pins().table(table))
                        || queried.stream().anyMatch(mapping -> mapping.has(table.name())))
                .toList();
    }
}
