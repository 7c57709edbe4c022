package dev.switchback.cli;

import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.spec.TableSpec;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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
            "public");
    private static final int WORDS_IN_A_NAME = 4;

    private DraftText() {}

    static String of(PlanDraft.Request request, PlanDraft draft) {
        StringBuilder text = new StringBuilder()
                .append("migration: " + scalar(migrationName(request)) + "\n")
                .append("dataset: " + scalar(request.dataset()) + "\n")
                .append("reversible_for: 14d\n")
                .append("to:\n")
                .append("  store: " + scalar(draft.store()) + "\n");
        if (!draft.keep().isEmpty()) {
            text.append("  keep: " + list(draft.keep()) + "\n");
        }
        text.append("  create: |\n").append(draft.create().indent(4)).append("  tables:");
        for (TableSpec table : draft.tables()) {
            text.append("\n    " + scalar(table.name()) + ": {record_key: " + list(table.recordKey()) + "}");
        }
        return text.toString();
    }

    /** Such as {@code orders-id-bigint}. */
    private static String migrationName(PlanDraft.Request request) {
        String name = WORD.matcher(request.alter().toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .filter(word -> !NOT_IN_A_NAME.contains(word))
                .limit(WORDS_IN_A_NAME)
                .collect(Collectors.joining("-"));
        return name.isEmpty() ? "alter-" + request.dataset() : name;
    }

    static String list(List<String> names) {
        return names.stream().map(DraftText::scalar).collect(Collectors.joining(", ", "[", "]"));
    }

    static String scalar(String text) {
        return PLAIN.matcher(text).matches() ? text : "'" + text.replace("'", "''") + "'";
    }
}
