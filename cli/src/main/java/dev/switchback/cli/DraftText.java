package dev.switchback.cli;

import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A draft as a plan file. */
final class DraftText {
    private static final Pattern WORD = Pattern.compile("[a-z0-9][a-z0-9_]{0,23}");
    private static final Pattern PLAIN = Pattern.compile("(?i)(?!(?:null|true|false)$)[a-z_][a-z0-9_.-]*");
    private static final Set<String> NOT_IN_A_NAME = Set.of(
            "alter",
            "table",
            "only",
            "if",
            "exists",
            "column",
            "set",
            "data",
            "type",
            "add",
            "constraint",
            "create",
            "on",
            "by",
            "range",
            "into",
            "public");
    private static final int WORDS_IN_A_NAME = 4;

    private DraftText() {}

    static String of(Plan plan) {
        StringBuilder text = new StringBuilder()
                .append("migration: " + scalar(plan.migration()) + "\n")
                .append("dataset: " + scalar(plan.dataset()) + "\n")
                .append("reversible_for: " + exactly(plan.reversibleFor()) + "\n")
                .append("to:\n")
                .append("  store: " + scalar(plan.store()) + "\n");
        if (!plan.keep().isEmpty()) {
            text.append("  keep: " + list(plan.keep()) + "\n");
        }
        if (!plan.dropAtContract().isEmpty()) {
            text.append("  drop_at_contract: " + list(plan.dropAtContract()) + "\n");
        }
        text.append(block("create", plan.create()).indent(2)).append("  tables:\n");
        for (TableSpec table : plan.tables()) {
            String key = "record_key: " + list(table.recordKey());
            text.append("    " + scalar(table.name()) + ":")
                    .append(
                            table.rows() == null
                                    ? " {" + key + "}\n"
                                    : "\n" + (key + "\n" + block("rows", table.rows())).indent(6));
        }
        return text.append(block("record", plan.record()).indent(2)).toString().stripTrailing();
    }

    private static String block(String field, @Nullable String sql) {
        return sql == null ? "" : field + ": |\n" + sql.indent(2);
    }

    private static String exactly(Duration window) {
        return window.equals(Duration.ofDays(window.toDays())) ? window.toDays() + "d" : window.toSeconds() + "s";
    }

    /** Such as {@code orders-id-bigint}. */
    static String migrationName(String dataset, String alter) {
        String name = WORD.matcher(alter.toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .filter(word -> !NOT_IN_A_NAME.contains(word))
                .limit(WORDS_IN_A_NAME)
                .collect(Collectors.joining("-"));
        return name.isEmpty() ? "alter-" + dataset : name;
    }

    static String list(List<String> names) {
        return names.stream().map(DraftText::scalar).collect(Collectors.joining(", ", "[", "]"));
    }

    static String scalar(String text) {
        return PLAIN.matcher(text).matches() ? text : "'" + text.replace("'", "''") + "'";
    }
}
