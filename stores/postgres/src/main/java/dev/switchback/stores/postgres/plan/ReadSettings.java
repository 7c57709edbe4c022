package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The settings on which the results of a move's defaults, rules and functions depend. They belong to the database, and do not move. */
record ReadSettings(List<String> names) {
    private static final Pattern BY_NAME =
            Pattern.compile("(?i)current_setting\\s*\\(\\s*'(?!switchback\\.)(\\w+\\.[\\w.]+)'");
    private static final Map<String, Pattern> BUILT_IN = Map.of(
            "default_text_search_config",
                    Pattern.compile("(?i)(tsvector|tsquery|ts_headline)\\s*\\((?!\\s*'[\\w.]+'(::regconfig)?\\s*,)"),
            "lc_monetary", Pattern.compile("(?i)\\bmoney\\b|\\bto_(char|number)\\s*\\([^;]*'[^']*L[^']*9"),
            "lc_numeric", Pattern.compile("(?i)\\bto_(char|number)\\s*\\([^;]*'[^']*[09][GD][09]"),
            "lc_time", Pattern.compile("(?i)\\bto_(char|date|timestamp)\\s*\\([^;]*'[^']*TM"));

    private record Value(String name, String value, String database) {}

    static ReadSettings by(Collection<String> definitions) {
        String sql = String.join(";", definitions);
        return new ReadSettings(Stream.concat(
                        BY_NAME.matcher(sql).results().map(call -> call.group(1).toLowerCase(Locale.ROOT)),
                        BUILT_IN.entrySet().stream()
                                .filter(each -> each.getValue().matcher(sql).find())
                                .map(Map.Entry::getKey))
                .distinct()
                .sorted()
                .toList());
    }

    /** Where the old shards differ among themselves, as in a shard's own number, a new one may have any value. */
    void requireAlike(Inspector inspector, StoreSpec old, StoreSpec next, Refusals refusals) {
        if (names.isEmpty()) {
            return;
        }
        List<List<Value>> inOld = inspector.onEveryShard(old, (session, _) -> valuesIn(session));
        List<List<Value>> inNew = inspector.onEveryShard(next, (session, _) -> valuesIn(session));
        for (int i = 0; i < names.size(); i++) {
            int place = i;
            List<String> wanted = inOld.stream()
                    .map(shard -> shard.get(place).value())
                    .distinct()
                    .toList();
            for (int shard = 0; shard < inNew.size(); shard++) {
                Value held = inNew.get(shard).get(place);
                if (wanted.size() == 1
                        ? !wanted.contains(held.value())
                        : held.value().isEmpty()) {
                    refusals.add(
                            "unfit_server",
                            "the tables' defaults, rules or functions read " + held.name() + ", which is "
                                    + Sql.literal(held.value()) + " on " + next.shardName(shard) + " and "
                                    + Sql.literal(wanted.getFirst()) + " in the old store",
                            "run there: ALTER DATABASE " + held.database() + " SET " + held.name() + " = "
                                    + Sql.literal(wanted.getFirst()));
                }
            }
        }
    }

    private List<Value> valuesIn(Session session) {
        return session.records(
                new Scope()
                        .with(
                                "givenToRole",
                                new Scope().with("setting", "name").render("model/conversions#given_to_role"))
                        .with("names", Sql.textArray(names))
                        .render("plan/survey#settings"),
                Value.class);
    }
}
