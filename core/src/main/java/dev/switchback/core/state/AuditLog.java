package dev.switchback.core.state;

import dev.switchback.protocol.operator.History;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest audit entries. Routine ones (refusals, and nodes that come and go) have a limit of their own, so that a
 * script which retries a refused command cannot push out the record of what was done.
 *
 * @param count how many entries there have ever been
 */
public record AuditLog(long count, List<History.Entry> changes, List<History.Entry> routine) {
    public static final int CHANGES_KEPT = 10_000;
    public static final int ROUTINE_KEPT = 1_000;
    static final AuditLog EMPTY = new AuditLog(0, List.of(), List.of());

    AuditLog with(History.Entry entry, boolean isRoutine) {
        return isRoutine
                ? new AuditLog(entry.number(), changes, Replay.append(routine, entry, ROUTINE_KEPT))
                : new AuditLog(entry.number(), Replay.append(changes, entry, CHANGES_KEPT), routine);
    }

    /** Whether this was done to the subject, as far back as the log goes. */
    public boolean has(String subject, String action) {
        return history(subject).entries().stream()
                .anyMatch(entry -> entry.action().equals(action));
    }

    /** Of the changes alone. */
    public Optional<History.Entry> latest(String subject, Set<String> actions) {
        return changes.reversed().stream()
                .filter(entry -> entry.subject().equals(subject) && actions.contains(entry.action()))
                .findFirst();
    }

    /** When one of these changes was last made to the subject, or the earliest time if the log has none. */
    public Instant lastAt(String subject, Set<String> actions) {
        return latest(subject, actions).map(History.Entry::at).orElse(Instant.MIN);
    }

    /** The entries about one subject, or all of them. */
    public History history(@Nullable String subject) {
        return about(each -> subject == null || each.equals(subject));
    }

    public History about(Predicate<String> subjects) {
        return new History(Stream.concat(changes.stream(), routine.stream())
                .filter(entry -> subjects.test(entry.subject()))
                .sorted(Comparator.comparingLong(History.Entry::number))
                .toList());
    }
}
