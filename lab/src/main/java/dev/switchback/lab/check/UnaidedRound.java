package dev.switchback.lab.check;

import dev.switchback.protocol.operator.History;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An index's layout that comes back from a suspension is verified again with no command, so only the audit log shows it. */
public final class UnaidedRound {
    private static final Pattern ROUND = Pattern.compile("round (\\d+) .*");

    private UnaidedRound() {}

    /**
     * Whether the log has, in this order and before the contract: the last cutover's report, the layout's last return, a
     * pass of a round that had not ended before that return, and an approval.
     */
    public static boolean wasApproved(List<History.Entry> ofMigration, List<History.Entry> ofIndex, String layout) {
        List<History.Entry> entries = Stream.concat(
                        ofMigration.stream(),
                        ofIndex.stream()
                                .filter(entry -> List.of("suspend", "attach").contains(entry.action())
                                        && entry.detail().startsWith(layout + " ")))
                .sorted(Comparator.comparingLong(History.Entry::number))
                .toList();
        Stage stage = Stage.NOT_CUT_OVER;
        long lastEnded = 0;
        long endedBeforeReturn = 0;
        for (History.Entry entry : entries) {
            switch (entry.action()) {
                case "cutover", "rollback" -> stage = Stage.NOT_CUT_OVER;
                case "cutover_reported" -> stage = Stage.CUT_OVER;
                case "suspend" -> stage = stage.backTo(Stage.CUT_OVER);
                case "attach" -> {
                    stage = stage == Stage.NOT_CUT_OVER ? stage : Stage.BEGUN;
                    endedBeforeReturn = lastEnded;
                }
                case "verify_failed" -> {
                    stage = stage.backTo(Stage.BEGUN);
                    lastEnded = Math.max(lastEnded, round(entry));
                }
                case "verified" -> {
                    if (stage == Stage.BEGUN && round(entry) > endedBeforeReturn) {
                        stage = Stage.PASSED;
                    }
                    lastEnded = Math.max(lastEnded, round(entry));
                }
                case "approve" -> stage = stage == Stage.PASSED ? Stage.APPROVED : stage;
                case "contract" -> {
                    return stage == Stage.APPROVED;
                }
                default -> {}
            }
        }
        return false;
    }

    private static long round(History.Entry entry) {
        Matcher round = ROUND.matcher(entry.detail());
        return round.matches() ? Long.parseLong(round.group(1)) : 0;
    }

    private enum Stage {
        NOT_CUT_OVER,
        CUT_OVER,
        BEGUN,
        PASSED,
        APPROVED;

        Stage backTo(Stage earlier) {
            return compareTo(earlier) > 0 ? earlier : this;
        }
    }
}
