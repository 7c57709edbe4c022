package dev.switchback.lab.check;

/** A broken promise, with the evidence. */
public record Violation(Promise promise, String evidence) {
    /** The promises that a history can break. */
    public enum Promise {
        /** Acknowledged writes are saved, in order and in both layouts, and nothing else is. */
        P1,
        /** A read shows every write that was acknowledged before it began. */
        P2,
        /** A read shows nothing older than an earlier read did. */
        P3,
        /** Stale epochs are fenced, and contract waits for its gates. */
        P4,
        /** Control steps are linearizable. */
        P5,
        /** Contract undoes no change of a default, an index or a grant. */
        DEFINITIONS,
        /** Work resumes once the faults end. */
        PROGRESS,
        /** {@code status} names a member that has fallen silent, and nothing once all are well. */
        STATUS
    }

    static Violation ofKey(Promise promise, long key, String evidence) {
        return new Violation(promise, "key " + key + ": " + evidence);
    }

    @Override
    public String toString() {
        return promise + " " + evidence;
    }
}
