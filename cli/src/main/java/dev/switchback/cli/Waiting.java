package dev.switchback.cli;

import dev.switchback.protocol.DurationText;
import dev.switchback.protocol.ProblemException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Watches the stores follow a command that has been committed. */
record Waiting(Verb verb, @Nullable Duration timeout) {
    private static final Duration FIRST_POLL = Duration.ofMillis(10);
    private static final Duration SLOWEST_POLL = Duration.ofMillis(100);

    /** One look at the work. {@code line} is shown while it is {@code busy}. */
    record Sighting<T>(T status, boolean busy, String stage, String line) {}

    /** Polls until the work is no longer busy, through any loss of the controllers that passes. */
    <T> T untilAtRest(Supplier<Sighting<T>> look) {
        Duration outageLimit = verb.root().surroundings.patience().watching();
        Deadline giveUp = Deadline.after(outageLimit);
        Optional<Deadline> stop = Optional.ofNullable(timeout).map(Deadline::after);
        Duration pause = FIRST_POLL;
        while (true) {
            String line;
            try {
                Sighting<T> seen = look.get();
                if (!seen.busy()) {
                    return seen.status();
                }
                line = seen.line();
                verb.output().progress(seen.stage(), line);
                giveUp = Deadline.after(outageLimit);
            } catch (ProblemException failure) {
                if (failure.problem().status() != 503) {
                    throw failure;
                }
                line = failure.problem().detail();
                if (giveUp.hasPassed()) {
                    throw stoppedWatching(
                            "controllers_lost", "lost the controllers for " + DurationText.brief(outageLimit), line);
                }
                verb.output().progress("unreachable", "waiting for the controllers: " + line);
            }
            if (stop.filter(Deadline::hasPassed).isPresent()) {
                throw stoppedWatching("timed_out", "the work has not ended in time", line);
            }
            Controllers.pause(pause);
            pause = Collections.min(List.of(pause.multipliedBy(3).dividedBy(2), SLOWEST_POLL));
        }
    }

    static ProblemException stoppedWatching(String code, String why, String lastSeen) {
        return new ProblemException(
                504, code, "the command is committed, but " + why + " (" + lastSeen + "); see 'switchback status'");
    }
}
