package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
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

    /** Any cast or unqualified name may read these, and so may the application's own SQL. */
    private static final List<String> ALWAYS = List.of("DateStyle", "search_path");

    /** {@code holder} is what ALTER must name to change it. */
    record Value(String name, String value, String holder) {
        String statement(String wanted) {
            return "ALTER " + holder + " SET " + name + " = "
                    + (name.equals("search_path") && !wanted.isEmpty() ? wanted : Sql.literal(wanted));
        }

        /** One value of such a list can be written in several ways. */
        boolean is(String other) {
            return ALWAYS.contains(name)
                    ? value.replaceAll("[ \"]", "").equalsIgnoreCase(other.replaceAll("[ \"]", ""))
                    : value.equals(other);
        }
    }

    /** One shard's. */
    record Held(String shard, Value zone, List<Value> values) {}

    static ReadSettings by(Collection<String> definitions) {
        String sql = String.join(";", definitions);
        return new ReadSettings(Stream.of(
                        ALWAYS.stream(),
                        BY_NAME.matcher(sql).results().map(call -> call.group(1).toLowerCase(Locale.ROOT)),
                        BUILT_IN.entrySet().stream()
                                .filter(each -> each.getValue().matcher(sql).find())
                                .map(Map.Entry::getKey))
                .flatMap(some -> some)
                .distinct()
                .sorted()
                .toList());
    }

    /** The driver names a session's zone, so that is found in another way. */
    Held heldBy(String shard, Session session, Server server, Names dataset) {
        Value zone = new ReadSettings(List.of("timezone")).valuesIn(session).getFirst();
        return new Held(
                shard, new Value(zone.name(), OwnZone.of(session, server, dataset), zone.holder()), valuesIn(session));
    }

    /** Where the old shards differ among themselves, as in a shard's own number, a new one may have any value. */
    static void requireAlike(List<Held> inOld, List<Held> inNew, Refusals refusals) {
        requireSameZone(inOld, inNew, refusals);
        for (int i = 0; i < inOld.getFirst().values().size(); i++) {
            int place = i;
            List<String> wanted = inOld.stream()
                    .map(shard -> shard.values().get(place).value())
                    .distinct()
                    .toList();
            for (Held shard : inNew) {
                Value held = shard.values().get(place);
                if (wanted.size() == 1
                        ? !held.is(wanted.getFirst())
                        : held.value().isEmpty()) {
                    refusals.add(
                            "unfit_server",
                            "the tables' defaults, rules or functions can read " + held.name() + ", which is "
                                    + Sql.literal(held.value()) + " on " + shard.shard() + " and "
                                    + Sql.literal(wanted.getFirst()) + " in the old store",
                            "run there: " + held.statement(wanted.getFirst()));
                }
            }
        }
    }

    private static void requireSameZone(List<Held> inOld, List<Held> inNew, Refusals refusals) {
        List<String> wanted = zonesOf(inOld);
        List<String> held = zonesOf(inNew);
        if (!wanted.containsAll(held)) {
            inNew.stream()
                    .map(shard -> shard.zone().statement(wanted.getFirst()))
                    .distinct()
                    .forEach(statement -> refusals.add(
                            "unfit_server",
                            "the new store's time zone is " + String.join(" or ", held) + " and the old one's "
                                    + String.join(" or ", wanted)
                                    + ", so from cutover current_date, or a time with no offset, would mean another moment",
                            "run in the new store: " + statement));
        }
    }

    private static List<String> zonesOf(List<Held> shards) {
        return shards.stream().map(shard -> shard.zone().value()).distinct().toList();
    }

    private List<Value> valuesIn(Session session) {
        return session.records(
                new SqlTemplate()
                        .with(
                                "givenToRole",
                                new SqlTemplate().with("setting", "name").render("model/conversions#given_to_role"))
                        .with(
                                "holder",
                                new SqlTemplate().with("setting", "name").render("plan/surroundings#holder_of_setting"))
                        .with("names", Sql.textArray(names))
                        .render("plan/surroundings#settings"),
                Value.class);
    }
}
