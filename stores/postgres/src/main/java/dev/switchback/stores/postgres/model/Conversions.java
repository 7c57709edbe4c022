package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The casts between a table and its replacement that read the session's settings, as that of {@code timestamp} to
 * {@code timestamptz} does. Our functions pin those settings, so such a cast runs under the ones that the plan's
 * {@code create} sets, in both directions. Fills in conversions.sql.
 */
public record Conversions(List<Replacement> replacements) {
    public static final Conversions NONE = new Conversions(List.of());

    private static final Pattern SET = Pattern.compile(
            "(?i)SET\\s+(?:LOCAL\\s+|SESSION\\s+)?\"?(TIME\\s*ZONE|DateStyle|IntervalStyle|extra_float_digits|bytea_output|lc_monetary)\\b\"?");

    public record Read(String column, String setting) {}

    /** What the casts of one table read. */
    public static List<Read> readBy(Session session, Replacement replacement) {
        return session.records(
                new SqlTemplate().render("model/conversions#settings_read"),
                Read.class,
                replacement.table(),
                replacement.staged());
    }

    public static boolean isSetIn(@Nullable String create, String setting) {
        return setIn(Objects.toString(create, "")).stream().anyMatch(setting::equalsIgnoreCase);
    }

    private static List<String> setIn(String create) {
        return sets(create).stream()
                .map(match -> match.group(1).replaceAll("\\s", ""))
                .distinct()
                .toList();
    }

    private static List<MatchResult> sets(String create) {
        return SqlText.statementStarts(create).stream()
                .map(start -> SET.matcher(create).region(start, create.length()))
                .filter(Matcher::lookingAt)
                .map(Matcher::toMatchResult)
                .toList();
    }

    private static String withLocalSets(String create) {
        StringBuilder local = new StringBuilder(create);
        sets(create).reversed().forEach(set -> local.replace(set.start(), set.end(), "SET LOCAL " + set.group(1)));
        return local.toString();
    }

    /** The plan's SQL, such that its settings stay with the function that converts, and with nothing that comes after. */
    static String keepingSettings(Session session, String schema, String create) {
        List<String> settings = setIn(create);
        return settings.isEmpty()
                ? create
                : withLocalSets(create) + "\n;"
                        + new SqlTemplate()
                                .with("function", function(schema))
                                .with("settings", Sql.join(" ", settings, name -> "SET " + name + " FROM CURRENT"))
                                .render("model/conversions#function")
                        + Sql.lines(
                                settings,
                                name -> "SELECT set_config('%s', %s, true);"
                                        .formatted(
                                                name,
                                                Sql.literal(session.texts("SELECT current_setting(?)", name)
                                                        .getFirst())));
    }

    /** Its function stays in the schema in which the replacements wait. */
    public static String function(String schema) {
        return schema + ".converted";
    }

    /** The replacement, with the columns that need converting under the settings that {@code create} has given. */
    static Replacement noted(Session session, Replacement replacement, @Nullable String create) {
        return replacement.converting(readBy(session, replacement).stream()
                .filter(read -> isSetIn(create, read.setting()))
                .map(Read::column)
                .distinct()
                .toList());
    }

    public static void requireSettings(Session session, List<Replacement> replacements, @Nullable String create) {
        for (Replacement each : replacements) {
            for (Read read : readBy(session, each)) {
                if (!isSetIn(create, read.setting())) {
                    throw ProblemException.refused(
                            "setting_needed",
                            "the new type of " + each.table() + "." + read.column() + " gives other values for each "
                                    + read.setting(),
                            "begin create with SET LOCAL " + read.setting()
                                    + " = '...'; or draft the plan with --alter, which does");
                }
            }
        }
    }

    /** The value of a column of the table, old or new, as one of the type that it has in the other. */
    public String convert(String table, Table.Column target, String value) {
        return replacements.stream()
                .filter(each -> List.of(each.table(), each.staged()).contains(table)
                        && each.converted().contains(target.name()))
                .findFirst()
                .map(each -> "%s(%s, NULL::%s)".formatted(function(each.stagingSchema()), value, target.type()))
                .orElse(value);
    }
}
