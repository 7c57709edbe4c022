package dev.switchback.protocol.spec;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What writes do while a layout that can be recomputed is out of reach: an index, or a new store that has never served. */
public enum WhenDown {
    /** The layout is taken out by a recorded step, and writes go on without it. */
    SUSPEND,
    /** Writes wait for the layout, and fail if it stays away. */
    WAIT;

    /** The code of every blocker, trouble and error that a suspension causes. */
    public static final String SUSPENDED = "suspended";

    /** With the step itself, this is how long writers wait. */
    public static final Duration SUSPEND_AFTER = Duration.ofSeconds(2);

    /** A stored or posted plan need not name one. */
    public static WhenDown orDefault(@Nullable WhenDown named) {
        return Objects.requireNonNullElse(named, SUSPEND);
    }
}
