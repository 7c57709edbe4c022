package dev.switchback.lab.faults;

import java.util.List;
import java.util.Optional;

/** What a run needs of whoever deals its faults. */
public interface Faults {
    /**
     * A fault that was dealt.
     *
     * @param step that of the protocol at which it was aimed, or empty
     */
    record Dealt(Fault kind, String role, String step) {}

    /** A store's disk is no fault to deal at random: only a migration knows when another store has all that is on it. */
    interface Disks {
        void backUp(String server);

        /** The server comes back with its last backup, or with nothing. {@code part} says what it is to its move. */
        void replace(String server, Fault oldOrEmpty, String part);
    }

    void begin();

    /** Asks that no fault begin until as many calls of {@link #relent} have undone this. */
    void holdOff();

    void relent();

    /** Whether no fault is in force, and none will begin. */
    boolean isCalm();

    /** How many times a controller's clock has been wrong, counting one that still is as a new time at each call. */
    long controllerClockChanges();

    /** Absent if this kind of fault is not dealt. */
    Optional<Disks> disks(Fault oldOrEmpty);

    /** May cut a router off from the controllers, for about as long as the steps from a cutover to a contract take. */
    void strandRouter();

    /** The name of the controller that was last seen to lead. */
    void sawLeader(String leader);

    List<Dealt> dealt();

    /** The role of each silent member that {@code status} was required to name, and did. */
    List<String> namedByStatus();

    /** The kinds that this machine cannot deal. */
    List<Fault> unavailable();
}
