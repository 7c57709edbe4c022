package dev.switchback.stores.postgres.plan;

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
}
