package dev.switchback.controller.decide;

import dev.switchback.core.decision.Input;
import dev.switchback.core.migration.Windows;
import dev.switchback.core.state.State;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The leader's count of the time that has really passed, for {@link Windows}. */
final class WindowClock {
    private @Nullable Mark mark;

    /** A logged time, and the monotonic clock's reading for it. */
    private record Mark(Instant time, long nanos) {}

    /** What must be decided before anything else at this time. Unless it is then committed, {@link #forget} must follow. */
    Optional<Input.CountTime> due(State state, Instant wall, long nanos) {
        Mark last = mark == null ? new Mark(state.at(), nanos) : mark;
        Instant now = Collections.max(List.of(wall, state.at()));
        Instant counted = last.time().plusNanos(nanos - last.nanos());
        boolean isDue = Windows.isCountDue(state, last.time(), counted, now);
        mark = isDue || !Windows.anyIsOpen(state) ? new Mark(now, nanos) : last;
        return isDue ? Optional.of(new Input.CountTime(counted)) : Optional.empty();
    }

    /** It goes on from the logged time. What has passed since then counts for nothing, as nobody can vouch for it. */
    void forget() {
        mark = null;
    }
}
