package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Reversible;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A window for rollback runs only for time that a leader has counted on its monotonic clock. Wherever the logged time goes
 * further than that, or less far, the window moves with it. So what is left of it stays the same whatever the clocks say.
 */
public final class Windows {
    private static final Duration TOLERANCE = Duration.ofSeconds(1);
    /** The most of a window that a leader can have counted, and its successor not know of. */
    private static final Duration BETWEEN_ENTRIES = Duration.ofMinutes(1);

    private Windows() {}

    public static boolean anyIsOpen(State state) {
        return !open(state).isEmpty();
    }

    /** Whether to log the count, which has gone from {@code since} to {@code counted} while the clocks have come to {@code now}. */
    public static boolean isCountDue(State state, Instant since, Instant counted, Instant now) {
        return open(state).stream()
                .anyMatch(migration -> now.isAfter(counted.plus(TOLERANCE))
                        || counted.isAfter(since.plus(BETWEEN_ENTRIES))
                        || !counted.isBefore(Objects.requireNonNull(migration.windowEnd())));
    }

    /** Must come before the draft's first event, which would bring the logged time up to the clocks'. */
    public static void count(Draft draft, Instant counted) {
        Duration gap = Duration.between(counted, draft.now());
        List<Reversible> open = open(draft.state());
        draft.emit(new Event.Began(draft.now()));
        if (gap.abs().compareTo(TOLERANCE) > 0) {
            open.forEach(migration -> move(draft, migration, gap));
        }
    }

    private static void move(Draft draft, Reversible migration, Duration gap) {
        Migration.Handoff handoff = Objects.requireNonNull(migration.handoff());
        Migration.Handoff moved =
                handoff.reported(Objects.requireNonNull(handoff.reportedAt()).plus(gap), handoff.roundBefore());
        if (migration instanceof Migration ofTables) {
            draft.emit(new Event.MigrationSet(ofTables.withHandoff(moved)));
        } else {
            Index index = draft.state().search().migrating(migration.name()).orElseThrow();
            draft.emit(new Event.IndexSet(index.withMigration(index.running().withHandoff(moved))));
        }
        if (gap.compareTo(BETWEEN_ENTRIES.multipliedBy(2)) > 0) {
            draft.audit(
                    Draft.CONTROLLER,
                    "window_moved",
                    migration.name(),
                    Epoch.NONE,
                    "the clocks have gone " + gap.toMinutes() + " minutes further than any leader has counted");
        }
    }

    private static List<Reversible> open(State state) {
        return Stream.<Reversible>concat(
                        state.datasets().values().stream().flatMap(dataset -> Stream.ofNullable(dataset.migration())),
                        state.search().indexes().values().stream()
                                .flatMap(index -> Stream.ofNullable(index.migration())))
                .filter(migration -> Stream.ofNullable(migration.windowEnd()).anyMatch(state.at()::isBefore))
                .toList();
    }
}
