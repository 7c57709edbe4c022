package dev.switchback.cli;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanPreview;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Misfits as a table, as CSV, and as part of a plan's preview. */
final class MisfitText {
    private static final String CODE = "misfits";
    private static final int KEYS_IN_A_WARNING = 20;
    private static final int REASONS_IN_A_WARNING = 4;

    /** What a spreadsheet would run, quoted or not. A negative number is none. */
    private static final Pattern FORMULA = Pattern.compile("(?!-\\d+(\\.\\d+)?\\z)\\s*[=+@-]");

    private MisfitText() {}

    static String table(Misfits found) {
        TextTable table = new TextTable("KEY", "SHARD", "REASON");
        found.misfits().forEach(each -> table.row(each.key(), each.shard(), each.reason()));
        return table.toString();
    }

    static String csv(Misfits found) {
        return found.misfits().stream()
                .map(each -> Stream.of(each.key(), each.shard(), each.reason())
                        .map(cell -> FORMULA.matcher(cell).lookingAt() ? "'" + cell : cell)
                        .map(cell -> '"' + cell.replace("\"", "\"\"") + '"')
                        .collect(Collectors.joining(",", "", "\n")))
                .collect(Collectors.joining("", "key,shard,reason\n", ""));
    }

    static String summary(Misfits found) {
        return counted(found) + (found.incomplete() == null ? "" : ". There may be more: " + found.incomplete());
    }

    /** The preview, with what the look ahead found in the place of what the sample showed. */
    static PlanPreview within(PlanPreview preview, Misfits found, Path planFile) {
        Long tried = found.triedRecords();
        if (tried == null || tried < preview.sampledRecords()) {
            return preview;
        }
        Stream<Blocker> warning = found.misfits().isEmpty() ? Stream.of() : Stream.of(warning(found, planFile));
        List<String> note = found.incomplete() == null
                ? List.of()
                : List.of("Not every record was tried, because " + found.incomplete() + ". start finds every misfit.");
        return new PlanPreview(
                preview.migration(),
                preview.steps(),
                found.incomplete() == null ? tried : Math.max(tried, preview.records()),
                tried,
                preview.estimatedBytes(),
                preview.estimatedSeconds(),
                Stream.concat(
                                warning,
                                preview.warnings().stream()
                                        .filter(each -> found.misfits().isEmpty()
                                                || !each.code().equals(CODE)))
                        .toList(),
                Stream.concat(preview.notes().stream(), note.stream()).toList(),
                null);
    }

    private static Blocker warning(Misfits found, Path planFile) {
        String reasons = found.misfits().stream()
                .map(Misfits.Entry::reason)
                .distinct()
                .limit(REASONS_IN_A_WARNING)
                .collect(Collectors.joining("; "));
        return new Blocker(
                CODE,
                counted(found) + ": " + reasons,
                found.misfits().stream()
                        .map(Misfits.Entry::key)
                        .limit(KEYS_IN_A_WARNING)
                        .toList(),
                "correct them before cutover; switchback misfits --plan " + planFile + " lists them");
    }

    private static String counted(Misfits found) {
        int count = found.misfits().size();
        Long tried = found.triedRecords();
        return count + (count == 1 ? " misfit" : " misfits") + (tried == null ? "" : " among " + tried + " records");
    }
}
