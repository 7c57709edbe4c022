package dev.switchback.stores.postgres.sql;

import java.util.List;
import java.util.Locale;

/** The locks of which a dataset has one each, and which hold others up. guarded_locks.sql keeps strangers from doing so with them. */
public enum DatasetLock {
    FENCE(0x53574200),
    STRUCTURE(0x53574201),
    HOLD(0x53574202),
    CARRIER(0x53574204),
    UNWRAPPED(0x53574205),
    GATE(0x53574220);

    private final int advisoryClass;

    DatasetLock(int advisoryClass) {
        this.advisoryClass = advisoryClass;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The arguments of an advisory lock's function. */
    public String key(Names names) {
        return advisoryClass + ", " + names.lockNumber();
    }

    public String advisoryFunction(boolean shared) {
        return shared ? "pg_advisory_xact_lock_shared" : "pg_advisory_xact_lock";
    }

    public String guardedFunction(boolean shared) {
        return (shared ? "share_" : "lock_") + label();
    }

    /** As a list of literals, the names of the functions that share the locks. Each has its key in its text. */
    public static String sharers() {
        return Sql.list(List.of(values()), lock -> Sql.literal(lock.guardedFunction(true)));
    }

    /** A PL/pgSQL statement for an agent to send, which may meet a shard that still has 0.7's functions, or none. */
    String statement(Names names, boolean shared) {
        String guarded = names.state() + "." + guardedFunction(shared);
        return "IF to_regproc(" + Sql.literal(guarded) + ") IS NULL THEN PERFORM " + advisoryFunction(shared) + "("
                + key(names) + "); ELSE PERFORM " + guarded + "(); END IF;";
    }
}
