package dev.switchback.lab.check;

import dev.switchback.lab.history.ControlCall;
import dev.switchback.lab.history.ControlCall.Audit;
import dev.switchback.lab.history.ControlCall.Outcome;
import dev.switchback.lab.history.ControlCall.Read;
import dev.switchback.lab.history.ControlCall.Write;
import dev.switchback.protocol.operator.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * P5: the setting that concurrent operators write is linearizable, and all of them see one audit log.
 *
 * <p>No two writes have one value, so no search is needed. A value must have been in force from the first end of a call
 * that wrote or read it until the last start of one. The history is linearizable if no other value has to fall within
 * that span (Gibbons and Korach's test of zones).
 */
public final class ControlChecker {
    private record Zone(long value, long firstEnd, long lastStart) {
        Zone with(ControlCall call) {
            return new Zone(value, Math.min(firstEnd, call.done()), Math.max(lastStart, call.sent()));
        }

        boolean mustPrecede(Zone other) {
            return firstEnd < other.lastStart;
        }
    }

    private final List<ControlCall> calls;
    private final List<Violation> violations = new ArrayList<>();

    private ControlChecker(List<ControlCall> calls) {
        this.calls = calls;
    }

    /** The calls include the write of the first value. */
    public static List<Violation> check(List<ControlCall> calls) {
        ControlChecker checker = new ControlChecker(calls);
        checker.checkSetting();
        checker.checkAuditLog();
        return checker.violations;
    }

    private void checkSetting() {
        Map<Long, Write> writes = new HashMap<>();
        Map<Long, Zone> zones = new HashMap<>();
        only(Write.class)
                .filter(write -> write.outcome() != Outcome.NOT_COMMITTED)
                .forEach(write -> {
                    writes.put(write.value(), write);
                    long end = write.outcome() == Outcome.COMMITTED ? write.done() : Long.MAX_VALUE;
                    zones.put(write.value(), new Zone(write.value(), end, write.sent()));
                });
        only(Read.class).forEach(read -> {
            Write write = writes.get(read.value());
            if (write == null || write.sent() > read.done()) {
                report(read + " shows a value that no command can have committed by then");
            } else {
                zones.computeIfPresent(read.value(), (_, zone) -> zone.with(read));
            }
        });
        List<Zone> byEnd = zones.values().stream()
                .sorted(Comparator.comparingLong(Zone::firstEnd))
                .toList();
        for (int i = 0; i < byEnd.size(); i++) {
            Zone zone = byEnd.get(i);
            byEnd.subList(i + 1, byEnd.size()).stream()
                    .takeWhile(later -> later.mustPrecede(zone))
                    .filter(zone::mustPrecede)
                    .findFirst()
                    .ifPresent(other -> report("the value %d was in force before and after %d: %s, %s"
                            .formatted(zone.value(), other.value(), zone, other)));
        }
    }

    private void checkAuditLog() {
        Map<Long, History.Entry> known = new HashMap<>();
        List<Audit> audits = only(Audit.class).toList();
        for (Audit audit : audits) {
            audit.entries().stream()
                    .filter(entry -> !entry.equals(known.computeIfAbsent(entry.number(), _ -> entry)))
                    .findFirst()
                    .ifPresent(entry ->
                            report("the audit log has had both " + entry + " and " + known.get(entry.number())));
            audits.stream()
                    .filter(earlier -> earlier.done() < audit.sent() && length(earlier) > length(audit))
                    .findFirst()
                    .ifPresent(earlier ->
                            report("the audit log went back from " + length(earlier) + " entries to " + length(audit)));
        }
    }

    private static long length(Audit audit) {
        return audit.entries().isEmpty() ? 0 : audit.entries().getLast().number();
    }

    private <T> Stream<T> only(Class<T> kind) {
        return calls.stream().filter(kind::isInstance).map(kind::cast);
    }

    private void report(String evidence) {
        violations.add(new Violation(Violation.Promise.P5, evidence));
    }
}
