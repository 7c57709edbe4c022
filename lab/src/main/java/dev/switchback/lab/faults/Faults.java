package dev.switchback.lab.faults;

import dev.switchback.lab.data.DirectShards;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** What a run needs of whoever deals its faults. */
public interface Faults {
    /**
     * A fault that was dealt.
     *
     * @param step that of the protocol at which it was aimed, or empty
     */
    record Dealt(Fault kind, String role, String step) {}

    /** For the faults that cannot be dealt at random, because only a migration knows when they must do no harm. */
    interface Levers {
        void backUp(String server);

        /**
         * Kills the server, which comes back with its last backup or with nothing. If {@code isHarmless} then says no, it
         * comes back with its own disk, and so does this. {@code part} says what it is to its migration.
         */
        boolean replace(String server, Fault kind, String part, BooleanSupplier isHarmless);

        /** Kills these servers, and lets them start again with their own disks once the work is over. */
        void whileDown(List<String> servers, String part, Runnable work);

        /** Sets every agent's clock a day ahead, for good. */
        void skipADay();

        void restartAgents();

        DirectShards asSuperuser(String store);

        /** Counts a fault that the caller has dealt by itself. */
        void count(Fault kind, String victim, String part);
    }

    void begin();

    /** Asks that no fault begin until as many calls of {@link #relent} have undone this. */
    void holdOff();

    void relent();

    /** Whether no fault is in force, and none will begin. */
    boolean isCalm();

    /** When a fault last ended, as by {@link System#nanoTime}. */
    long lastEndedNanos();

    /** Whether a majority of the controllers' clocks are known to be right at all times. */
    boolean keepsMostClocksRight();

    /** Absent if this kind of fault is not dealt, or not now. */
    Optional<Levers> levers(Fault kind);

    /** May cut a router off from the controllers, for about as long as the steps from a cutover to a contract take. */
    void strandRouter();

    /** The name of the controller that was last seen to lead. */
    void sawLeader(String leader);

    List<Dealt> dealt();

    /** The role of each silent member that {@code status} was required to name, and did. */
    List<String> namedByStatus();

    /** The kinds that this run cannot deal. */
    List<Fault> unavailable();
}
