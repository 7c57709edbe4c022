package dev.switchback.lab.torture;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.Diary;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * What the controllers have recorded of one subject's suspensions. A layout may lack a write only if that was
 * acknowledged after a suspension which is in the audit log and has not ended.
 */
final class RecordedSuspensions {
    /** For a move, whose entries name links and not layouts. */
    static final String ANY_LAYOUT = "";

    private static final String SUSPEND = "suspend";
    private static final String ATTACH = "attach";
    private static final Set<String> ENDS = Set.of(ATTACH, "readmit", "rollback", "start");

    /** In these the migration's status says nothing of the layout that is left. */
    private static final Set<Phase> OVER = Set.of(Phase.CONTRACT, Phase.CONTRACTED, Phase.ROLLED_BACK, Phase.DETACHED);

    /** Every answer is linearizable. */
    interface Controllers {
        MigrationStatus status(String name);

        List<History.Entry> history(String subject);

        boolean wouldChangeSomething(Command command);
    }

    private final Controllers controllers;
    private final Tally tally;
    private final Diary diary;
    private final Set<Long> counted = new HashSet<>();

    /** The last moment at which no layout is known to have been suspended. */
    private long wholeAt = System.nanoTime();

    RecordedSuspensions(Controllers controllers, Tally tally, Diary diary) {
        this.controllers = controllers;
        this.tally = tally;
        this.diary = diary;
    }

    static boolean isInForce(MigrationStatus status) {
        return status.blockers().stream().anyMatch(blocker -> blocker.code().equals("suspended"));
    }

    MigrationStatus status(String name) {
        long asked = System.nanoTime();
        MigrationStatus status = controllers.status(name);
        if (!isInForce(status) && !OVER.contains(status.phase())) {
            wholeAt = asked;
        }
        return status;
    }

    /**
     * For just before a layout is read. Afterwards the result gives, by the layout's name, the moment up to which it must
     * have held every acknowledged write.
     */
    ToLongFunction<String> beforeReading(String subject) {
        List<History.Entry> before = history(subject);
        long known = lastNumber(before);
        boolean inForce = isInForce(status(subject));
        long whole = wholeAt;
        return layout -> {
            long ended = inForce ? lastAttach(before, layout) : known;
            return history(subject).stream().anyMatch(entry -> suspends(entry, layout) && entry.number() > ended)
                    ? whole
                    : Long.MAX_VALUE;
        };
    }

    /** Of a move it tells nothing, since one link may be attached while another is not. */
    private static long lastAttach(List<History.Entry> entries, String layout) {
        return lastNumber(entries.stream()
                .filter(entry -> entry.action().equals(ATTACH) && !layout.equals(ANY_LAYOUT) && names(entry, layout))
                .toList());
    }

    /** A dry run of a cutover to a layout that is suspended from before until after it must be refused. */
    void tryGate(String migration, String subject, String layout) {
        List<History.Entry> before = history(subject);
        boolean suspended = before.reversed().stream()
                .filter(entry -> suspends(entry, layout) || ENDS.contains(entry.action()))
                .limit(1)
                .anyMatch(entry -> suspends(entry, layout));
        if (suspended
                && isInForce(status(migration))
                && controllers.wouldChangeSomething(new Command.Cutover(migration, 100))
                && lastNumber(history(subject)) == lastNumber(before)) {
            diary.violated(new Violation(Violation.Promise.P4, migration + " would cut over to a suspended layout"));
        }
    }

    private List<History.Entry> history(String subject) {
        List<History.Entry> entries = controllers.history(subject);
        for (History.Entry entry : entries) {
            if (suspends(entry, ANY_LAYOUT) && counted.add(entry.number())) {
                tally.count(SUSPEND);
                diary.note(subject + " was suspended at epoch " + entry.epoch() + ": " + entry.detail());
            }
        }
        return entries;
    }

    private static boolean suspends(History.Entry entry, String layout) {
        return entry.action().equals(SUSPEND) && names(entry, layout);
    }

    /** An index's entries begin with the layout. */
    private static boolean names(History.Entry entry, String layout) {
        return layout.equals(ANY_LAYOUT) || (entry.detail() + " ").startsWith(layout + " ");
    }

    private static long lastNumber(List<History.Entry> entries) {
        return entries.isEmpty() ? 0 : entries.getLast().number();
    }
}
