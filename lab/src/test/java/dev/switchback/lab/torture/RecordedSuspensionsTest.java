package dev.switchback.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.Diary;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** When a layout that lacks a write is excused, and when it is not. */
class RecordedSuspensionsTest {
    private static final long OWES_ALL = Long.MAX_VALUE;

    private final Log log = new Log();
    private final Diary diary = new Diary();
    private final RecordedSuspensions suspensions = new RecordedSuspensions(log, new Tally(), diary);

    private static final class Log implements RecordedSuspensions.Controllers {
        final List<History.Entry> entries = new ArrayList<>();
        boolean statusSaysSuspended;
        Runnable duringDryRun = () -> {};

        void add(String action, String layout) {
            entries.add(new History.Entry(
                    entries.size() + 1, Instant.EPOCH, "controller", action, "people", new Epoch(1), layout));
            statusSaysSuspended = action.equals("suspend");
        }

        @Override
        public MigrationStatus status(String name) {
            List<Blocker> blockers = statusSaysSuspended ? List.of(Blocker.of("suspended", "", "")) : List.of();
            return Json.read(Json.text(Map.of("phase", "verified", "blockers", blockers)), MigrationStatus.class);
        }

        @Override
        public List<History.Entry> history(String subject) {
            return List.copyOf(entries);
        }

        @Override
        public boolean wouldChangeSomething(Command command) {
            duringDryRun.run();
            return true;
        }
    }

    @Test
    void aSuspendedLayoutOwesWhatWasAcknowledgedWhileItWasLastSeenWhole() {
        long before = System.nanoTime();
        suspensions.status("people");
        long after = System.nanoTime();
        log.add("suspend", "people-2");

        ToLongFunction<String> owedUntil = suspensions.beforeReading("people");

        assertThat(owedUntil.applyAsLong("people-2")).isBetween(before, after);
        assertThat(owedUntil.applyAsLong("people-1")).isEqualTo(OWES_ALL);
    }

    @Test
    void aSuspensionThatBeginsAndEndsDuringTheReadingCounts() {
        ToLongFunction<String> owedUntil = suspensions.beforeReading("people");
        log.add("suspend", "people-2");
        log.add("attach", "people-2");

        assertThat(owedUntil.applyAsLong("people-2")).isLessThan(OWES_ALL);
    }

    @Test
    void aLayoutThatIsAttachedAgainOwesEverything() {
        log.add("suspend", "people-2");
        log.add("attach", "people-2");

        assertThat(suspensions.beforeReading("people").applyAsLong("people-2")).isEqualTo(OWES_ALL);
    }

    @Test
    void oneLayoutsSuspensionExcusesNoOther() {
        log.add("suspend", "people-2");
        log.add("attach", "people-2");
        log.add("suspend", "people-21");

        ToLongFunction<String> owedUntil = suspensions.beforeReading("people");

        assertThat(owedUntil.applyAsLong("people-2")).isEqualTo(OWES_ALL);
        assertThat(owedUntil.applyAsLong("people-21")).isLessThan(OWES_ALL);
    }

    @Test
    void aSuspensionThatIsNotInTheAuditLogExcusesNothing() {
        log.statusSaysSuspended = true;

        assertThat(suspensions.beforeReading("people").applyAsLong("people-2")).isEqualTo(OWES_ALL);
    }

    @Test
    void aCutoverMayBeAcceptedOnlyOnceTheLayoutIsAttached() {
        log.add("suspend", "people-2");
        log.duringDryRun = () -> log.add("attach", "people-2");
        suspensions.tryGate("rebuild", "people", "people-2");
        assertThat(diary.violations()).isEmpty();

        log.add("suspend", "people-2");
        log.duringDryRun = () -> {};
        suspensions.tryGate("rebuild", "people", "people-2");
        assertThat(diary.violations()).extracting(Violation::promise).containsExactly(Violation.Promise.P4);
    }
}
