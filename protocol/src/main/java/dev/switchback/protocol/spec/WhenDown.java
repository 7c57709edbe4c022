package dev.switchback.protocol.spec;

import java.time.Duration;

/** What writes do while a layout that can be recomputed is out of reach: an index, or a new store that has never served. */
public enum WhenDown {
    /**
     * The layout is taken out by a recorded step, and writes go on without it. They then wait about 2 s, and not for
     * the whole outage. An index has this by default, since it holds nothing that the records lack.
     *
     * <p>It is off by default for a move: each write has one copy meanwhile, and is lost if the old store's disk is.
     * Turn it on where the old store has copies of its own, such as a synchronous standby, and failed writes would cost
     * more. See journal/bugs/suspended-write-lost.md.
     */
    SUSPEND,
    /**
     * Writes wait for the layout, and fail if it stays away. A move has this by default.
     *
     * <p>For an index it means that no write is acknowledged without it, so it needs no catching up after an outage; that
     * gain was not measured. It is off there because a dead search cluster would stop every write. Turn it on where a
     * write is of no use until it can be found. See journal/suspending-an-index.md.
     */
    WAIT;

    /** The code of every blocker, trouble and error that a suspension causes. */
    public static final String SUSPENDED = "suspended";

    /** With the step itself, this is how long writers wait. */
    public static final Duration SUSPEND_AFTER = Duration.ofSeconds(2);

    /** What a move with this choice does, for {@code plan} and {@code status}. */
    public String ofMove() {
        return switch (this) {
            case SUSPEND -> "when_down is suspend: if the new store is down before cutover, writes go on with one copy";
            case WAIT -> "when_down is wait: if the new store is down, writes fail until it is back or is detached";
        };
    }
}
