package dev.switchback.lab.torture;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.faults.Faults;
import dev.switchback.lab.history.Diary;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What a run prints last. docs/internals/torture.md explains the fields. */
record Report(
        long seed,
        long operations,
        long faults,
        long cutovers,
        long rollbacks,
        long contracts,
        long amendments,
        long suspensions,
        long violations,
        List<String> firstViolations,
        List<String> errors,
        Map<String, Long> operationsByClient,
        Map<String, Long> failedRequests,
        Map<String, Long> faultsByKind,
        Map<String, Long> faultsByNode,
        Map<String, Long> faultsByStep,
        Map<String, Long> tombstonesCollected,
        Map<String, Long> namedByStatus,
        List<String> faultsUnavailable,
        @JsonIgnore Map<String, List<?>> histories) {
    private static final int VIOLATIONS_SHOWN = 10;

    static Report of(long seed, Clients clients, Faults faults, Tally tally, Diary diary) {
        Map<String, Long> answered = clients.answered();
        List<Faults.Dealt> dealt = faults.dealt();
        return new Report(
                seed,
                answered.values().stream().mapToLong(Long::longValue).sum(),
                dealt.size(),
                tally.of("cutover"),
                tally.of("rollback"),
                tally.of("contract"),
                tally.of("amend"),
                tally.of("suspend"),
                diary.violations().size(),
                diary.violations().stream()
                        .limit(VIOLATIONS_SHOWN)
                        .map(Violation::toString)
                        .toList(),
                diary.errors(),
                answered,
                clients.failures(),
                count(dealt, fault -> fault.kind().toString()),
                count(dealt, Faults.Dealt::role),
                count(dealt, fault -> fault.step().isEmpty() ? "none" : fault.step()),
                tally.tombstonesCollected(),
                count(faults.namedByStatus(), role -> role),
                faults.unavailable().stream().map(String::valueOf).toList(),
                clients.histories());
    }

    boolean passed() {
        return violations == 0 && errors.isEmpty();
    }

    private static <T> Map<String, Long> count(List<T> items, Function<T, String> by) {
        return items.stream().collect(Collectors.groupingBy(by, TreeMap::new, Collectors.counting()));
    }
}
