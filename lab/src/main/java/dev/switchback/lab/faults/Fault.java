package dev.switchback.lab.faults;

import java.util.Locale;

/** The kinds of fault. */
public enum Fault {
    KILL(false),
    /** A kill of which no peer hears until it next sends, as when a machine loses power. Unsynced writes survive. */
    SILENT_CRASH(true),
    PAUSE(false),
    /** A clean shutdown, and a start. */
    RESTART(false),
    PARTITION(true),
    ONE_WAY_PARTITION(true),
    DELAY(true),
    LOST_REPLIES(true),
    FULL_DISK(true),
    SKEWED_CLOCK(true),
    OLD_DISK(false),
    EMPTY_DISK(false),
    /** A shard is killed, and its synchronous standby takes its address and is promoted. */
    FAILOVER(false);

    final boolean needsSeparateMachines;

    Fault(boolean needsSeparateMachines) {
        this.needsSeparateMachines = needsSeparateMachines;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
